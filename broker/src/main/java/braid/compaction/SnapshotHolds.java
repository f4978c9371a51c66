package braid.compaction;

import braid.host.Loop;
import braid.latest.SnapshotPoints;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.shard.Shard;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The snapshots whose stamps are being chosen, in the shards that this node leads. Meanwhile rewrites keep every value that is replaced.
 * That takes moments, so it is not in the log: a snapshot whose hold is lost begins anew.
 */
final class SnapshotHolds {
    private static final long LIFE_MICROS = 10_000_000;

    private record Key(Shard shard, long term, long snapshot) {
        static Key of(Shard shard, long snapshot) {
            return new Key(shard, shard.replica().term(), snapshot);
        }
    }

    private record Hold(List<Integer> tables, long from, Loop.Timer expiry) {}

    private final Loop loop;
    private final Map<Key, Hold> holds = new LinkedHashMap<>();

    SnapshotHolds(Loop loop) {
        this.loop = loop;
    }

    /** Returns the stamp from which a snapshot can now be taken. */
    long hold(Shard shard, long snapshot, List<Integer> tables) {
        return holds.computeIfAbsent(
                        Key.of(shard, snapshot),
                        key -> new Hold(
                                tables, shard.closedStamp(), loop.schedule(LIFE_MICROS, () -> holds.remove(key))))
                .from;
    }

    /** Ends a hold once a job has put the snapshot's stamp in the log, or refuses if it has ended already. */
    CompletableFuture<Long> replace(Shard shard, long snapshot, long stamp, Supplier<CompletableFuture<Long>> job) {
        Key key = Key.of(shard, snapshot);
        Hold hold = holds.get(key);
        if (hold == null || stamp < hold.from) {
            return Futures.refused(
                    ErrorCode.CONFLICT, "Shard " + shard.id() + " has given up the moment of the snapshot.");
        }
        hold.expiry.cancel();
        return job.get().whenComplete((logged, failure) -> holds.remove(key));
    }

    /** Returns the stamps as of which a rewrite that begins now must keep a table's values. */
    SnapshotPoints pointsOf(TableValues values) {
        long from = holds.entrySet().stream()
                .filter(each -> each.getKey().shard == values.shard()
                        && each.getValue().tables.contains(values.table()))
                .mapToLong(each -> each.getValue().from)
                .reduce(Long.MAX_VALUE, Math::min);
        return from == Long.MAX_VALUE ? values.points() : values.points().with(from, Long.MAX_VALUE);
    }
}
