package braid.upkeep;

import braid.config.NodeConfig;
import braid.history.History;
import braid.history.Manifest;
import braid.history.StoredFile;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.partition.PartitionLogs;
import braid.peer.NodeContext;
import braid.replication.Replica;
import braid.shard.Command;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Earliest;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.Shards;
import braid.upkeep.UpkeepProtocol.Wish;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/**
 * Trims history by age and by size. Each replica tells its leader what it would drop, and the leader proposes it.
 *
 * <p>Stamps say nothing of age: a slow leader's are old when written, and after a fast one they run ahead for good. So
 * a replica measures a file's age on its own clock alone, from when it saw the file end, and the leader goes by the
 * majority. One wrong clock then neither deletes fresh changes nor keeps old ones.
 *
 * <p>A reader that starts at the earliest change gets a head start in two ways. Its start passes over the files that are
 * past retention, though those stay for a grace period. And no trim, not even by size, overtakes it for a few seconds.
 */
final class Retention {
    /** Files go whole, so one takes changes for at most this part of the retention, and of a shard's share of the size. */
    private static final int FILES_PER_RETENTION = 8;

    private static final long WISH_LIFE_MICROS = 5 * Upkeep.ROUND_MICROS / 2;

    /** The grace is this part of the retention. */
    private static final int GRACES_PER_RETENTION = 100;

    private record Heard(Wish wish, long atMicros) {}

    private final NodeContext context;
    private final Shards shards;
    private final NodeConfig.Policy policy;
    private final Map<Integer, Ledger> ledgers = new TreeMap<>();

    Retention(NodeContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
        this.policy = context.config().policy();
    }

    void round() {
        ledgers.keySet().removeIf(id -> shards.get(id) == null);
        List<Shard> all = shards.all();
        long[] excess = policy.retentionBytes() == 0
                ? new long[all.size()]
                : SizeLimit.excessThrough(
                        all.stream()
                                .map(shard -> SizeLimit.Holding.of(shard.logs().history()))
                                .toList(),
                        policy.retentionBytes());
        for (int i = 0; i < all.size(); i++) {
            Shard shard = all.get(i);
            ledgerOf(shard).watchOpenFile(shard);
            Wish wish = wishFor(shard, excess[i], all.size());
            if (shard.replica().isLeader()) {
                onWish(context.self(), wish);
                continue;
            }
            ledgerOf(shard).follow();
            if (!wish.isEmpty() && shard.replica().leader() != Replica.NO_LEADER) {
                context.peers().send(shard.replica().leader(), wish);
            }
        }
    }

    void onWish(int node, Wish wish) {
        Shard shard = shards.get(wish.shard());
        if (shard != null && shard.replica().isLeader()) {
            ledgerOf(shard).onWish(shard, node, wish);
        }
    }

    /** A lasting answer passes over what is about to be trimmed, and delays the trim after that. None waits for ever. */
    CompletableFuture<Stamped> earliest(Shard shard, Earliest request) {
        PartitionLogs logs = shard.logs();
        PartitionSet partitions = request.partitions();
        long doomed = request.lasting() ? ledgerOf(shard).promise() : 0;
        return logs.earliest(partitions)
                .thenCompose(trimmed -> doomed <= trimmed
                        ? CompletableFuture.completedFuture(trimmed)
                        : logs.countThrough(partitions, trimmed)
                                .thenCombine(
                                        logs.countThrough(partitions, doomed),
                                        (gone, going) -> gone.equals(going) ? trimmed : doomed)
                                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED)
                                        ? Futures.refused(
                                                ErrorCode.BUSY, "History was trimmed while its start was looked for.")
                                        : CompletableFuture.failedFuture(error)))
                .thenApply(Stamped::new);
    }

    private Wish wishFor(Shard shard, long excessThrough, int shardCount) {
        History history = shard.logs().history();
        boolean tooLarge = policy.retentionBytes() > 0
                && history.openFileBytes() > policy.retentionBytes() / shardCount / FILES_PER_RETENTION;
        long retention = policy.retention().toMillis();
        return new Wish(
                shard.id(),
                olderThan(retention + retention / GRACES_PER_RETENTION, history),
                excessThrough,
                tooLarge,
                history.latest().openStart(),
                olderThan(retention, history));
    }

    /** Returns the end of the last file that was ended so long ago, or 0. */
    private long olderThan(long millis, History history) {
        long through = 0;
        for (StoredFile file : history.endedFiles()) {
            if (file.isEnded()) {
                if (wallMillis() - file.endedAtMillis() < millis) {
                    break;
                }
                through = file.end();
            }
        }
        return through;
    }

    private long wallMillis() {
        return context.loop().wallMicros() / 1000;
    }

    private Ledger ledgerOf(Shard shard) {
        return ledgers.computeIfAbsent(shard.id(), id -> new Ledger());
    }

    /** What a shard's leader goes by. */
    private final class Ledger {
        private final Map<Integer, Heard> heard = new TreeMap<>();
        private long watchedStart = -1;
        private long watchedSinceMicros;
        private boolean proposing;

        /** The last trim that was decided on, which waits for the promises made before that. */
        private long doomedThrough;

        private long trimAtMicros;
        private long promisedUntilMicros = Long.MIN_VALUE;

        /** What a majority call past retention. */
        private long lapsedThrough;

        /** Forgets what it decided as leader. */
        void follow() {
            doomedThrough = 0;
            lapsedThrough = 0;
        }

        /** Returns the stamp after which nothing will be trimmed for a while. */
        long promise() {
            promisedUntilMicros =
                    context.loop().nowMicros() + context.config().tuning().headStartMicros();
            return Math.max(doomedThrough, lapsedThrough);
        }

        /** Notes when the open file got its first change. Followers do too, since they may lead next. */
        void watchOpenFile(Shard shard) {
            long openStart = shard.logs().history().latest().openStart();
            if (shard.logs().lastStamp() > openStart && watchedStart != openStart) {
                watchedStart = openStart;
                watchedSinceMicros = context.loop().nowMicros();
            }
        }

        void onWish(Shard shard, int node, Wish wish) {
            long now = context.loop().nowMicros();
            heard.put(node, new Heard(wish, now));
            heard.values().removeIf(each -> now - each.atMicros > WISH_LIFE_MICROS);
            Manifest manifest = shard.logs().history().latest();
            lapsedThrough = Math.min(manifest.openStart(), agreed(shard, Wish::lapsedThrough));
            long through =
                    Math.min(manifest.openStart(), Math.max(agreed(shard, Wish::oldThrough), wish.excessThrough()));
            if (doomedThrough <= manifest.trimmedThrough()) {
                doomedThrough = through > manifest.trimmedThrough() ? through : 0;
                trimAtMicros = promisedUntilMicros;
            }
            if (doomedThrough > 0 && now >= trimAtMicros) {
                propose(shard, new Command.Trim(doomedThrough));
            } else if (shard.logs().lastStamp() > manifest.openStart()
                    && ((wish.endFile() && wish.openStart() == manifest.openStart())
                            || isOpenFileOld(shard, manifest))) {
                propose(shard, new Command.Seal(true));
            }
        }

        /** Returns the highest stamp that a majority of the voters have reached in their wishes. */
        private long agreed(Shard shard, ToLongFunction<Wish> stamp) {
            long[] votes = shard.replica().members().voters().stream()
                    .map(heard::get)
                    .mapToLong(each -> each == null ? 0 : stamp.applyAsLong(each.wish))
                    .sorted()
                    .toArray();
            return votes[(votes.length - 1) / 2];
        }

        /** Ending a file early loses nothing, so either sign will do. Only the stamp outlasts a restart. */
        private boolean isOpenFileOld(Shard shard, Manifest manifest) {
            long spanMillis = policy.retention().toMillis() / FILES_PER_RETENTION;
            long stamp = manifest.openWindows() > 0
                    ? manifest.openFirstStamp()
                    : shard.logs().lastStamp();
            return wallMillis() - Stamps.toMillis(stamp) > spanMillis
                    || (watchedStart == manifest.openStart()
                            && (context.loop().nowMicros() - watchedSinceMicros) / 1000 > spanMillis);
        }

        private void propose(Shard shard, Command command) {
            if (!proposing) {
                proposing = true;
                Futures.whenDone(
                        context.loop(), shard.submit(command), stamp -> proposing = false, lost -> proposing = false);
            }
        }
    }
}
