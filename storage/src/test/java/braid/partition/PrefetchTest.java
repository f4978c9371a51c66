package braid.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PrefetchTest {
    private static final long PARTITION = PartitionIds.of(0, 0);
    private static final int WINDOWS = 40;

    private final TestingShard shard = new TestingShard(1, 8);

    @BeforeEach
    void writeHistory() {
        shard.writeWindows(WINDOWS, PARTITION);
        shard.restart();
    }

    @Test
    void onlyAReaderThatGoesOnGetsWindowsLoadedAheadAndOnlyAFew() {
        long first = readAfter(0, 1).through();
        shard.world.runFor(100_000);
        long alone = shard.storage.partitionReads();

        long second = readAfter(first, 1).through();
        shard.world.runFor(100_000);
        readAfter(second, 1);
        shard.world.runFor(100_000);

        assertThat(alone).isOne();
        assertThat(shard.storage.partitionReads()).isBetween(4L, 3L + shard.host.cores());
    }

    @Test
    void aReaderThatTakesOnlyPartOfEachAnswerMissesNothing() {
        for (long at = 0; at < shard.stamp; at++) {
            Slice slice = readAfter(at, 300);
            assertThat(Piece.runsOf(slice.pieces()))
                    .isEqualTo(shard.twin.read(PartitionSet.ALL, Position.endOf(at), slice.through()));
        }
    }

    @Test
    void whatWasLoadedAheadDoesNotHideATrim() {
        long at = readAfter(readAfter(0, 1).through(), 1).through();
        shard.trim(shard.stamp);
        shard.world.runFor(200_000);

        assertThatThrownBy(() -> readAfter(at, 1))
                .isInstanceOfSatisfying(
                        BraidException.class, why -> assertThat(why.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED));
    }

    private Slice readAfter(long stamp, int maxBytes) {
        return shard.world.await(shard.logs.read(PartitionSet.ALL, Position.endOf(stamp), shard.stamp, maxBytes));
    }
}
