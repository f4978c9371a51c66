package braid.model;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import braid.wire.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AddedPartitionsTest {
    @Test
    void piecesWhosePartitionsInterleaveAreMergedInOrder() {
        List<Piece> sorted = List.of(piece(1, 0, 3, 7), piece(1, 1), piece(1, 2, 5), piece(1, 8, 9), piece(2, 0, 3));

        List<Piece> merged = Piece.disentangle(sorted);

        assertThat(Piece.runsOf(merged))
                .extracting(Run::partition)
                .containsExactly(0L, 1L, 2L, 3L, 5L, 7L, 8L, 9L, 0L, 3L);
        assertThat(merged).endsWith(sorted.get(3), sorted.get(4));
    }

    private static Piece piece(long stamp, long... partitions) {
        return Piece.of(Arrays.stream(partitions)
                        .mapToObj(partition -> new Run(stamp, partition, 1, 1, Bytes.utf8("x")))
                        .toList())
                .get(0);
    }

    @ParameterizedTest
    @CsvSource({"1,1", "1,12", "3,12", "5,12", "7,96", "100,12", "2049,3"})
    void aReaderFromBeforeTheGrowthWatchesEachAddedPartitionOnceAndInItsShard(int first, int shards) {
        Table before = Table.createPinned(11, "t", first, shards);
        Feed known = Feed.create(11, 1, "t", List.of(before), List.of(), first);
        Feed grown = known.withTable(before.grownTo(Limits.STREAMS));
        Table after = grown.tables().get(0);

        long watched = 0;
        for (int stream = 0; stream < first; stream++) {
            var byShard = known.partitionsOf(stream, known.layout());
            assertThat(byShard)
                    .containsOnlyKeys(before.shardOf(stream))
                    .isEqualTo(grown.partitionsOf(stream, grown.layout()));
            assertThat(after.slotOf(stream)).isEqualTo(before.slotOf(stream));
            watched += PartitionSet.union(byShard.values()).size();
        }
        assertThat(watched).isEqualTo(Limits.STREAMS);
        for (int partition = 0; partition < Limits.STREAMS; partition++) {
            long id = PartitionIds.of(11, partition);
            var ofStream = known.partitionsOf(known.streamOf(id, 1), known.layout());
            assertThat(requireNonNull(ofStream.get(after.shardOf(partition))).contains(id))
                    .isTrue();
            assertThat(grown.partitionsOf(partition, grown.topicLayout()))
                    .isEqualTo(Map.of(after.shardOf(partition), PartitionSet.of(id)));
        }
    }
}
