package braid.shard;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.ChangeFormat;
import braid.model.PartitionIds;
import braid.model.Piece;
import braid.partition.PartitionLogs;
import braid.partition.Storage;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Command.Block;
import braid.shard.session.ProducerStates;
import braid.shard.write.BlockEncoder;
import braid.testing.World;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SequencerTest {
    private final ProducerStates sessions = new ProducerStates(ProducerStates.Saved.NONE);
    private final PartitionLogs logs = new Storage(new World(1).host("db"), 4).open(0, null);
    private final Sequencer sequencer = new Sequencer();

    @Test
    void changesAreNumberedInEachPartitionInTheOrderOfTheEntry() {
        Block block =
                BlockEncoder.encode(List.of(batch(1, 1, 7, 5, 7), batch(2, 1, 5, 7)), batch -> true, new long[0], 1);
        sequencer.apply(
                10,
                (Block) Records.decode(Command.class, Records.encode(Command.class, block)),
                sessions,
                logs::append);

        assertThat(sequencer.sequencesOf(0)).containsExactly(1, 1, 2);
        assertThat(sequencer.sequencesOf(1)).containsExactly(2, 3);
        assertThat(sessions.answerWithoutSaving(batch(2, 1, 5, 7)).sequences()).containsExactly(2, 3);
    }

    @Test
    void aRepeatOfALargeBatchGetsTheSameAnswerAfterManyOthersAndACheckpoint() {
        long[] partitions = new SplittableRandom(1).longs(50_000, 0, 80).toArray();
        List<Batch> first = List.of(batch(1, 1, 7, 5, 7), batch(2, 1, partitions));
        sequencer.apply(1, BlockEncoder.encode(first, batch -> true, new long[0], 1), sessions, logs::append);
        long[] answer = sequencer.sequencesOf(1);
        for (int other = 3; other < 30; other++) {
            Block block = BlockEncoder.encode(List.of(batch(other, 1, partitions)), batch -> true, new long[0], 1);
            new Sequencer().apply(other, block, sessions, logs::append);
            sessions.limitReceipts();
        }

        ProducerStates restored = new ProducerStates(Records.decode(
                ProducerStates.Saved.class, Records.encode(ProducerStates.Saved.class, sessions.toCheckpoint())));

        assertThat(restored.answerWithoutSaving(first.get(0)).sequences()).containsExactly(1, 1, 2);
        assertThat(restored.answerWithoutSaving(first.get(1)).sequences()).isEqualTo(answer);
    }

    @Test
    void aBlockIsCutWhereATableOrAReadersShareEnds() {
        long other = PartitionIds.of(1, 0);
        Block block = BlockEncoder.encode(List.of(batch(1, 1, other, 9, 7, 5, 8)), batch -> true, new long[] {0, 8}, 1);

        assertThat(block.pieces()).extracting(Piece::partition).containsExactly(5L, 8L, other);
        assertThat(block.pieces()).extracting(Piece::changes).containsExactly(2, 2, 1);
    }

    @Test
    void aLargeRunSharesItsPieceWithNoNeighbour() {
        ByteWriter large = new ByteWriter();
        large.writeVarint(6);
        ChangeFormat.write(large, Bytes.utf8("key"), Bytes.of(new byte[100_000]), List.of());
        List<Batch> batches = List.of(batch(1, 1, 4, 5, 7), new Batch(0, 2, 0, 1, 0, large.view(), false));

        assertThat(BlockEncoder.encode(batches, batch -> true, new long[0], 1_000)
                        .pieces())
                .extracting(Piece::partition)
                .containsExactly(4L, 6L, 7L);
    }

    @Test
    void anEntryOfWholeBatchesSavesARepeatOnceInTheSameEntryAndInALaterOne() {
        sequencer.apply(
                10,
                List.of(batch(2, 1, 7), batch(1, 1, 7, 5), batch(1, 2, 7), batch(1, 1, 7, 5)),
                sessions,
                logs::append);
        sequencer.apply(11, List.of(batch(1, 1, 7, 5), batch(1, 3, 7)), sessions, logs::append);

        Ack repeat = sessions.answerWithoutSaving(batch(1, 1, 7, 5));
        assertThat(repeat.sequences()).containsExactly(2, 1);
        assertThat(repeat.stamp()).isEqualTo(10);
        assertThat(sessions.answerWithoutSaving(batch(1, 3, 7)).sequences()).containsExactly(4);
    }

    private static Batch batch(long session, long number, long... partitions) {
        ByteWriter changes = new ByteWriter();
        for (long partition : partitions) {
            changes.writeVarint(partition);
            ChangeFormat.write(changes, Bytes.utf8("key"), Bytes.utf8("value"), List.of());
        }
        return new Batch(0, session, 0, number, 0, changes.view(), false);
    }
}
