package braid.history;

import braid.host.Disk;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.readiness.Visits;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One shard's history files as a checkpoint has them. Reading them changes nothing, and blocks. */
public record StoredHistory(Disk disk, int shard, Manifest manifest) {
    /** Hands over, in stream order, a table's retained changes after a stamp. It holds one window at a time. */
    public void read(int table, long after, Consumer<Piece> use) throws IOException {
        PartitionSet partitions = PartitionSet.ofTables(table);
        long[] starts = Stream.concat(
                        new HistoryWriter(disk, shard).list().stream().filter(start -> start < manifest.openStart()),
                        Stream.of(manifest.openStart()))
                .mapToLong(start -> start)
                .sorted()
                .toArray();
        HistoryView view = new HistoryView(shard, 0, starts, manifest.trims(), manifest);
        HistoryReader reader = new HistoryReader(disk, new Visits(), new LongAdder(), () -> 0, () -> 0);
        try {
            long at = after < manifest.trimmedThrough() ? Math.max(after, view.firstStart()) : after;
            long ownTrim = manifest.trims().of(table);
            at = ownTrim > manifest.trimmedThrough() ? Math.max(at, ownTrim) : at;
            while (at < manifest.through()) {
                try {
                    at = reader.survey(view, partitions, at, manifest.through(), use);
                } catch (RemovedException trimmed) {
                    // The file came from a replica that had applied a later trim of this table.
                    long inFile = at;
                    at = Arrays.stream(starts)
                            .filter(start -> start > inFile)
                            .findFirst()
                            .orElse(manifest.through());
                }
            }
        } catch (DamageException damage) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "This folder's history of shard %d is damaged (%s). Take that shard from another node's folder, and name the others with --shards."
                            .formatted(shard, damage.getMessage()));
        }
    }
}
