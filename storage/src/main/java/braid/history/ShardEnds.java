package braid.history;

import braid.index.IndexReader;
import braid.index.IndexVersion;
import braid.index.PartitionEnd;
import braid.model.PartitionSet;
import braid.model.Position;
import java.util.function.Consumer;

/** Where all of a shard's partitions ended at one moment: a version of the index, and the ends that had moved since. It blocks. */
record ShardEnds(IndexReader.Source index, IndexVersion version, EndPositions unflushed) {
    /** Returns some partitions' last change, or {@link Position#START}. */
    Position latest(PartitionSet partitions) {
        Position[] latest = {Position.START};
        totals(
                partitions,
                new long[0],
                end -> latest[0] = latest[0].isBefore(end.position()) ? end.position() : latest[0]);
        return latest[0];
    }

    /** See {@link IndexReader#totals}. */
    void totals(PartitionSet partitions, long[] cuts, Consumer<PartitionEnd> use) {
        try (IndexReader reader = index.open(version)) {
            reader.totals(partitions, cuts, use);
        }
        unflushed.forEachOf(partitions, use);
    }

    /** Hands over the ends after a stamp, in any order. At the start of a file, that is one for each partition. */
    void forEachAfter(long stamp, PartitionSet partitions, Consumer<Position> use) {
        try (IndexReader reader = index.open(version)) {
            reader.changedAfter(stamp, partitions).forEach(end -> use.accept(end.position()));
        }
        unflushed.forEachOf(partitions, end -> {
            if (end.stamp() > stamp) {
                use.accept(end.position());
            }
        });
    }
}
