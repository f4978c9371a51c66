package braid.history;

import braid.host.Disk;
import braid.index.IndexDamageException;
import braid.index.IndexReader;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.readiness.Visits;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One shard's history files in the folder of a stopped node. Reading them changes nothing, and blocks. */
public record StoredHistory(Disk disk, int shard, Manifest manifest) {
    /** Hands over, in stream order, some partitions' retained changes after a stamp. It holds one window at a time. */
    public void read(PartitionSet partitions, long after, Consumer<Piece> use) throws IOException {
        long[] starts = Stream.concat(
                        new HistoryWriter(disk, shard).list().stream().filter(start -> start < manifest.openStart()),
                        Stream.of(manifest.openStart()))
                .mapToLong(start -> start)
                .sorted()
                .toArray();
        HistoryView view = new HistoryView(shard, 0, starts, manifest.trims(), manifest, index());
        HistoryReader reader = new HistoryReader(disk, new Visits(), new LongAdder(), 0);
        try {
            long at = after < manifest.trimmedThrough() ? Math.max(after, view.firstStart()) : after;
            NavigableMap<Long, PartitionSet> byTrim =
                    manifest.trims().atLeast(at).split(partitions);
            at = byTrim.firstKey() > manifest.trimmedThrough() ? byTrim.firstKey() : at;
            while (at < manifest.through()) {
                long reached = Math.max(at, byTrim.firstKey());
                long until = Objects.requireNonNullElse(byTrim.higherKey(reached), manifest.through());
                at = reader.survey(
                        view, PartitionSet.union(byTrim.headMap(reached, true).values()), at, until, use);
            }
        } catch (DamageException | IndexDamageException damage) {
            throw refusal(damage);
        }
    }

    /** Returns where some partitions ended at the manifest's last flush. */
    public List<Position> flushedEndsOf(long[] partitions) throws IOException {
        try (IndexReader reader = index().open(manifest.flushed().version())) {
            return reader.find(partitions);
        } catch (IndexDamageException damage) {
            throw refusal(damage);
        }
    }

    private IndexReader.Source index() throws IOException {
        return IndexReader.stored(disk, shard, manifest.flushed().unsaved());
    }

    private BraidException refusal(RuntimeException damage) {
        return new BraidException(
                ErrorCode.CONFLICT,
                "This folder's history of shard %d is damaged (%s). Take that shard from another node's folder, and name the others with --shards."
                        .formatted(shard, damage.getMessage()));
    }
}
