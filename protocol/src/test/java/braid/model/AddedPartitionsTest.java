package braid.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AddedPartitionsTest {
    @ParameterizedTest
    @CsvSource({"1, 12", "3, 12", "12, 12", "50, 7", "2000, 1", "4095, 3", "4096, 3"})
    void aReaderFromBeforeTheGrowthWatchesEveryPartitionInItsSlotAndNoOldOneMoves(int first, int shards) {
        Table before = Table.createPinned(5, "events", first, shards);
        Table grown = before.grownTo(Limits.STREAMS);
        long previous = 0;
        for (int partition = 0; partition < Limits.STREAMS; partition++) {
            long slot = grown.slotOf(partition);
            long id = PartitionIds.of(5, partition);
            assertThat(slot).isEqualTo(before.slotOf(partition)).isGreaterThanOrEqualTo(previous);
            assertThat(before.partitionsIn(slot, slot + 1).contains(id)).isTrue();
            assertThat(before.partitionsIn(0, slot).contains(id)).isFalse();
            assertThat(before.partitionsIn(slot + 1, shards * Table.SLOTS_PER_SHARD)
                            .contains(id))
                    .isFalse();
            assertThat(grown.foundingShardOf(partition))
                    .isEqualTo(before.foundingShardOf(Math.min(partition, first - 1)));
            previous = slot;
        }
        assertThat(before.countIn(0, shards * Table.SLOTS_PER_SHARD)).isEqualTo(first);
    }
}
