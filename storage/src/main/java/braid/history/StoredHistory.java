package braid.history;

import braid.host.Disk;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.readiness.Visits;
import java.io.IOException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One shard's history files as a checkpoint has them. Reading them changes nothing, and blocks. */
public record StoredHistory(Disk disk, int shard, Manifest manifest) {
    /** Hands over, in stream order, some partitions' retained changes after a stamp. It holds one window at a time. */
    public void read(PartitionSet partitions, long after, Consumer<Piece> use) throws IOException {
        long[] starts = Stream.concat(
                        new HistoryWriter(disk, shard).list().stream().filter(start -> start < manifest.openStart()),
                        Stream.of(manifest.openStart()))
                .mapToLong(start -> start)
                .sorted()
                .toArray();
        HistoryView view = new HistoryView(shard, 0, starts, manifest.trimmedThrough(), manifest);
        HistoryReader reader = new HistoryReader(disk, new Visits(), new LongAdder(), () -> 0, () -> 0);
        try {
            long at = after < manifest.trimmedThrough() ? Math.max(after, view.firstStart()) : after;
            while (at < manifest.through()) {
                at = reader.survey(view, partitions, at, manifest.through(), use);
            }
        } catch (DamageException damage) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "This folder's history of shard %d is damaged (%s). Take that shard from another node's folder, and name the others with --shards."
                            .formatted(shard, damage.getMessage()));
        }
    }
}
