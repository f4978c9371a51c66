package braid.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableTest {
    private final Random random = new Random(1);

    @Test
    void keyHasTheSameStreamInAllTablesWithAsManyStreams() {
        for (int round = 0; round < 500; round++) {
            int shards = random.nextInt(1, 100);
            int streams = random.nextInt(1, random.nextBoolean() ? 20 : Limits.STREAMS + 1);
            Table one = tableOf(shards, streams + random.nextInt(3), streams);
            Table other = tableOf(shards, streams + random.nextInt(1 << random.nextInt(19)), streams);
            assertSameStreams(one, other, Layout.even(streams, shards));
        }
    }

    @Test
    void keyHasTheSameStreamInFeedsOfWholeShardsWhateverStreamsTheirTablesHave() {
        for (int round = 0; round < 500; round++) {
            int shards = random.nextInt(1, 100);
            int streams = random.nextInt(1, 300);
            int leastMultiple = IntStream.iterate(streams, n -> n + streams)
                    .filter(n -> n % shards == 0)
                    .findFirst()
                    .orElseThrow();
            Table one = tableOf(shards, leastMultiple + random.nextInt(3), streams);
            Table other = tableOf(shards, random.nextInt(shards, 30_000), 1);
            assertSameStreams(one, other, Layout.first(random.nextInt(1, shards + 1), shards));
        }
    }

    @Test
    void partitionsInSomeSlotsAreThoseWhoseSlotIsThere() {
        for (int round = 0; round < 500; round++) {
            int shards = random.nextInt(1, 30);
            Table table = tableOf(shards, random.nextInt(1, random.nextBoolean() ? 12 : 900), random.nextInt(1, 70));
            Feed feed = Feed.create(table.id(), 1, "t", List.of(table), List.of(), random.nextInt(1, 70));
            for (int stream = 0; stream < feed.streams(); stream++) {
                var byShard = feed.partitionsOf(stream, feed.layout(), SlotShards.FOUNDING);
                for (int partition = 0; partition < table.partitions(); partition++) {
                    long id = PartitionIds.of(table.id(), partition);
                    boolean belongs = feed.streamOf(id, 1) == stream;
                    List<Integer> found = byShard.keySet().stream()
                            .filter(shard -> byShard.get(shard).contains(id))
                            .toList();
                    if (belongs || !found.isEmpty()) {
                        assertThat(found).isEqualTo(belongs ? List.of(table.foundingShardOf(partition)) : List.of());
                    }
                }
            }
        }
    }

    @Test
    void changesWithoutAKeyStayInTheirStream() {
        for (int round = 0; round < 500; round++) {
            int shards = random.nextInt(1, 30);
            int streams = random.nextInt(1, 70);
            Table earlier = new Table(round, "t" + round, random.nextInt(200, 900), "", shards);
            for (Table table : List.of(earlier, tableOf(shards, streams + random.nextInt(40), streams))) {
                Layout layout = Feed.create(table.id(), 1, "t", List.of(table), List.of(), streams)
                        .layout();
                assertThat(IntStream.range(0, streams))
                        .allMatch(s -> layout.streamOf(table.slotOf(table.partitionWithoutKey(layout, s))) == s);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "2, 2", "3, 3", "4, 4", "6, 4"})
    void smallTablesSpreadOverAllShards(int partitions, int streams) {
        int[] byShard = new int[12];
        for (int id = 1; id <= 120; id++) {
            Table table = Table.create(id, "t", partitions, "", 12, streams);
            IntStream.range(0, partitions).forEach(partition -> byShard[table.foundingShardOf(partition)]++);
        }
        IntSummaryStatistics spread = Arrays.stream(byShard).summaryStatistics();
        assertThat(spread.getMin()).isPositive();
        assertThat(spread.getMax()).isLessThanOrEqualTo(2 * spread.getMin());
    }

    @ParameterizedTest
    @CsvSource({"1024, 4", "1000, 7", "1000, 13", "1024, 50"})
    void keysAndPartitionsOfALargeTableLieEvenly(int partitions, int streams) {
        Table table = Table.create(5, "t", partitions, "", 12, streams);
        int[] keys = new int[partitions];
        IntStream.range(0, 1000 * partitions).forEach(i -> keys[table.partitionOf(Bytes.utf8("key" + i))]++);
        assertThat(Arrays.stream(keys)).allMatch(count -> count > 700 && count < 1400);
        int[] byShard = new int[12];
        IntStream.range(0, partitions).forEach(partition -> byShard[table.foundingShardOf(partition)]++);
        assertThat(Arrays.stream(byShard)).allMatch(count -> Math.abs(count - partitions / 12) <= 1);
    }

    @ParameterizedTest
    @CsvSource({"12, 1024, 7", "12, 1024, 8", "12, 1024, 10", "12, 13, 13", "96, 1024, 50", "96, 1024, 100"})
    void keysSpreadEvenlyOverTheStreamsOfANewTable(int shards, int partitions, int streams) {
        Table table = tableOf(shards, partitions, streams);
        Feed feed = Feed.create(table.id(), 1, "t", List.of(table), List.of(), streams);
        int[] keys = new int[streams];
        for (int i = 0; i < 5000 * streams; i++) {
            keys[feed.streamOf(PartitionIds.of(table.id(), table.partitionOf(Bytes.utf8("key" + i))), 1)]++;
        }
        assertThat(Arrays.stream(keys)).allMatch(count -> count > 4700 && count < 5300);
    }

    @Test
    void eachStreamOfAPinnedTableIsThePartitionOfItsNumberAndNeedsOneShard() {
        for (int round = 0; round < 500; round++) {
            int partitions = random.nextInt(1, random.nextBoolean() ? 20 : 300);
            Table table = Table.createPinned(random.nextInt(1, 1000), "t", partitions, random.nextInt(1, 100));
            Feed feed = Feed.create(table.id(), 1, "t", List.of(table), List.of(), partitions);
            int stream = random.nextInt(partitions);
            assertThat(IntStream.range(0, partitions))
                    .allMatch(each -> feed.streamOf(PartitionIds.of(table.id(), each), 1) == each);
            assertThat(feed.partitionsOf(stream, feed.layout(), SlotShards.FOUNDING))
                    .containsOnlyKeys(feed.homes().get(stream));
        }
    }

    @Test
    void pinnedTableTakesOnlyChangesThatNameOneOfItsPartitions() {
        Table table = Table.createPinned(1, "t", 4, 12);
        assertThat(table.partitionOf(recordFor(3))).isEqualTo(3);
        assertThatThrownBy(() -> table.partitionOf(recordFor(4))).hasMessageContaining("partitions 0 to 3");
        assertThatThrownBy(() -> table.partitionOf(Bytes.utf8("key"))).hasMessageContaining("names no partition");
    }

    private static ChangeFormat recordFor(int partition) {
        ByteWriter out = new ByteWriter();
        ChangeFormat.writeRecord(out, Bytes.utf8("key"), 0, Bytes.EMPTY, Bytes.EMPTY, Bytes.EMPTY, 1);
        ChangeFormat.pinRecord(out, 0, partition);
        ChangeFormat change = new ChangeFormat();
        change.read(out.view().reader());
        return change;
    }

    /** The expected places are those that release 0.3.0 computes. */
    @Test
    void storedTableWithoutRangesKeepsItsPlaces() {
        record Stored(int id, String name, int partitions, String delimiter, int shards) {}
        Table table = Records.decode(Table.class, Records.encode(Stored.class, new Stored(5, "t", 1000, "", 12)));
        int partition = table.partitionOf(Bytes.utf8("order-17"));
        assertThat(List.of((long) partition, table.slotOf(partition))).containsExactly(255L, 8451522L);
        assertThat(table.fits(Layout.first(4, 12))).isFalse();
    }

    private Table tableOf(int shards, int partitions, int streams) {
        return Table.create(random.nextInt(1, 1000), "t", partitions, "", shards, streams);
    }

    private void assertSameStreams(Table one, Table other, Layout layout) {
        assertThat(List.of(one, other)).allMatch(table -> table.fits(layout));
        List<Bytes> keys = random.longs(500).mapToObj(n -> Bytes.utf8("k" + n)).toList();
        assertThat(keys)
                .as("%s and %s in %d streams", one, other, layout.streams())
                .allMatch(key -> layout.streamOf(one.slotOf(one.partitionOf(key)))
                        == layout.streamOf(other.slotOf(other.partitionOf(key))));
    }
}
