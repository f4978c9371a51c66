package braid.model;

import static org.assertj.core.api.Assertions.assertThat;

import braid.wire.Bytes;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FeedTest {
    @Test
    void everyPartitionIsInExactlyTheStreamAndShardThatItsSlotSays() {
        SplittableRandom random = new SplittableRandom(2);
        for (int round = 0; round < 200; round++) {
            int shards = random.nextInt(1, 40);
            List<Table> tables = List.of(
                    new Table(random.nextInt(1, 50), "a", random.nextInt(1, 8), "", shards),
                    new Table(random.nextInt(50, 99), "b", random.nextInt(1, 900), "", shards));
            Feed feed = Feed.create(100, 1, "f", tables, List.of(), random.nextInt(1, 70));
            for (int stream = 0; stream < feed.streams(); stream++) {
                SortedMap<Integer, PartitionSet> owned = feed.partitionsOf(stream, feed.layout(), SlotShards.FOUNDING);
                for (Table table : tables) {
                    for (int partition = 0; partition <= table.partitions(); partition++) {
                        long id = PartitionIds.of(table.id(), partition);
                        boolean belongs = partition < table.partitions() && feed.streamOf(id, 1) == stream;
                        assertThat(owned.keySet().stream()
                                        .filter(shard -> owned.get(shard).contains(id))
                                        .toList())
                                .isEqualTo(belongs ? List.of(table.foundingShardOf(partition)) : List.of());
                    }
                }
            }
        }
    }

    /** A stream stalls with its home. */
    @Test
    void aStreamThatHasPartitionsIsAtHomeWithOneOfThem() {
        SplittableRandom random = new SplittableRandom(3);
        for (int round = 0; round < 200; round++) {
            Table table = new Table(random.nextInt(1, 50), "a", random.nextInt(1, 30), "/", random.nextInt(1, 40));
            List<String> prefixes = random.nextBoolean() ? List.of() : List.of("one/", "other/");
            Feed feed = Feed.create(100, 1, "f", List.of(table), prefixes, random.nextInt(1, 8));
            for (int stream = 0; stream < feed.streams(); stream++) {
                SortedMap<Integer, PartitionSet> owned = feed.partitionsOf(stream, feed.layout(), SlotShards.FOUNDING);
                if (!owned.isEmpty()) {
                    assertThat(owned).containsKey(feed.homes().get(stream));
                }
                assertThat(feed.partitionsOf(View.WHOLE_FEED, feed.layout(), SlotShards.FOUNDING))
                        .containsKey(feed.homes().get(stream));
            }
        }
    }

    @Test
    void atTidewellAStreamDrawsOnThreeShardsWithItsHomeInTheMiddle() {
        Feed feed = Feed.create(2, 1, "f", List.of(new Table(1, "orders", 30_000, "", 96)), List.of(), 32);
        assertThat(feed.partitionsOf(5, feed.layout(), SlotShards.FOUNDING).keySet())
                .containsExactly(15, 16, 17);
        assertThat(feed.homes().get(5)).isEqualTo(16);
    }

    @Test
    void keysWithOnePrefixShareAPartition() {
        Table table = new Table(1, "stock", 10_000, "/", 12);
        assertThat(table.partitionOf(Bytes.utf8("wh7/apples/red")))
                .isEqualTo(table.partitionOf(Bytes.utf8("wh7/")))
                .isNotEqualTo(table.partitionOf(Bytes.utf8("wh8/apples/red")));
    }

    @Test
    void aHandOffNamesTheGiversAndMarksRetiredStreams() {
        Layout before = new Layout(0, 0, 4, new long[] {0, 10, 20, 30}, new int[] {0, 1, 2, 3});
        Layout after = new Layout(1, 99, 3, new long[] {0, 15, 20, 30}, new int[] {0, 1, 2, 0});
        assertThat(after.handOffFrom(before, 0)).isEqualTo(new HandOff(1, 99, List.of(1, 3), 3, false));
        assertThat(after.handOffFrom(before, 1)).isEqualTo(new HandOff(1, 99, List.of(), 3, false));
        assertThat(after.handOffFrom(before, 2)).isNull();
        assertThat(after.handOffFrom(before, 3)).isEqualTo(new HandOff(1, 99, List.of(), 3, true));
    }
}
