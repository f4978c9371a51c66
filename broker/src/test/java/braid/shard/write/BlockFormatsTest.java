package braid.shard.write;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Tuning;
import braid.model.ChangeFormat;
import braid.model.Piece;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Command.Block;
import braid.testing.World;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BlockFormatsTest {
    private static final long[] CUTS = {100, 200};

    private final World world = new World(1);
    private long tickMicros = 2_000;
    private final BlockFormats formats = new BlockFormats(world.host("db").loop(), Tuning.DEFAULT, () -> tickMicros);
    private final List<Batch> batches = List.of(batchOf(500));

    @Test
    void theSameBlockIsCompressedOnlyWhileTheRateIsHigh() {
        assertThat(encode(afterBlocksEvery(4_000)).pieces()).noneMatch(Piece::isCompressed);
        assertThat(encode(afterBlocksEvery(1_000)).pieces()).allMatch(Piece::isCompressed);
        assertThat(encode(afterBlocksEvery(4_000)).pieces()).noneMatch(Piece::isCompressed);
    }

    @Test
    void itIsCompressedAtALowRateTooWhileTheTickIsLong() {
        tickMicros = 8_000;
        assertThat(encode(afterBlocksEvery(8_000)).pieces()).allMatch(Piece::isCompressed);
    }

    @Test
    void aFullEntryIsCompressedBeforeTheRateShowsIt() {
        assertThat(formats.next(CUTS, 1 << 20, 64).forStorage()).isTrue();
    }

    @Test
    void largeBatchesAreCompressedAtAnyRate() {
        assertThat(formats.next(CUTS, 200_000, 2).forStorage()).isTrue();
        assertThat(formats.next(CUTS, 200_000, 64).forStorage()).isFalse();
    }

    @Test
    void manyThreadsMakeTheSameBlockAsOne() {
        BlockFormat format = afterBlocksEvery(1_000);

        Block shared = BlockEncoder.encode(
                batches, format, jobs -> jobs.parallelStream().forEach(Runnable::run));

        assertThat(shared).isEqualTo(encode(format));
        assertThat(shared.pieces()).hasSizeGreaterThan(CUTS.length + 1);
    }

    private BlockFormat afterBlocksEvery(long micros) {
        int bytes = batches.get(0).changes().length();
        for (long passed = 0; passed < 3_000_000; passed += micros) {
            formats.next(CUTS, bytes, 64);
            world.runFor(micros);
        }
        return formats.next(CUTS, bytes, 64);
    }

    private Block encode(BlockFormat format) {
        return BlockEncoder.encode(batches, format, jobs -> jobs.forEach(Runnable::run));
    }

    private static Batch batchOf(int count) {
        SplittableRandom random = new SplittableRandom(1);
        ByteWriter changes = new ByteWriter();
        for (int i = 0; i < count; i++) {
            changes.writeVarint(random.nextInt(300));
            ChangeFormat.write(changes, Bytes.utf8("key" + i), Bytes.of(new byte[200]), List.of());
        }
        return new Batch(0, 1, 0, 1, 0, changes.view(), false);
    }
}
