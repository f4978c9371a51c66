package braid.simulation;

import static braid.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.CursorStore;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.group.GroupRouter;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Position;
import braid.model.Stamps;
import braid.simulation.check.TeamLog;
import braid.simulation.check.TeamLosses;
import braid.simulation.check.Write;
import braid.testing.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A group whose workers read a feed from its start. With a database of its own it must get each change only once. */
public final class SimTeam {
    private static final Duration SESSION = Duration.ofSeconds(2);

    public final List<Worker> workers = new ArrayList<>();
    private final SimCluster cluster;
    private final String name;
    private final Feed feed;
    private final @Nullable Database database;
    private final Set<Write> processed = new HashSet<>();
    private final TeamLosses losses;

    /** By stream, the highest epoch in which any worker has processed it. */
    private final Map<Integer, Long> epochs = new HashMap<>();

    private TeamLog log;

    public SimTeam(SimCluster cluster, String name, Feed feed, boolean ownCursors) {
        this.cluster = cluster;
        this.name = name;
        this.feed = feed;
        this.database = ownCursors ? new Database() : null;
        this.losses = new TeamLosses(cluster.history, GroupRouter.shardOf(name, cluster.plan.shards()));
        this.log = cluster.history.team(name, feed.id()).with(losses);
    }

    public Worker addWorker(UnaryOperator<GroupOptions> choice) {
        // The earliest change would pass over what is trimmed before the first worker has joined.
        Start start = cluster.plan.trims() ? Start.afterStamp(Stamps.NONE) : Start.earliest();
        GroupOptions options =
                GroupOptions.of(name, feed.name()).startingAt(start).sessionTimeout(SESSION);
        Worker worker = new Worker(choice.apply(
                database == null
                        ? options
                        : options.ownCursors(database)
                                .minEpoch(cluster.history.loss() == null ? 0 : database.highestEpoch() + 1)));
        workers.add(worker);
        return worker;
    }

    /** Empties the database, as if restored from before the first change. The workers must have stopped. */
    public void rewind() {
        check(database != null && workers.isEmpty(), "Only a stopped team with its own cursors can rewind");
        processed.clear();
        requireNonNull(database)
                .cursors
                .replaceAll((stream, cursor) -> new Cursor(feed.identity(), stream, Position.START, 0));
        log = cluster.history.team(name + " rewound", feed.id());
    }

    public boolean hasProcessed(Write write) {
        return processed.contains(write);
    }

    public boolean isCaughtUp() {
        return !losses.isOwedANotice() && (log.hasStopped() || firstMissing() == null);
    }

    @Override
    public String toString() {
        return name + " with " + workers + " lacks " + (losses.isOwedANotice() ? "notice of a loss" : firstMissing());
    }

    private @Nullable Write firstMissing() {
        return cluster.history.writes().stream()
                .filter(write ->
                        TeamLog.isDue(write) && feed.tables().contains(write.table()) && !processed.contains(write))
                .findFirst()
                .orElse(null);
    }

    public final class Worker {
        public final SimHost host = cluster.newHost(name + "-worker");
        private final BraidClient client = cluster.client(host);
        private final GroupOptions options;
        private @Nullable GroupWorker member;
        private boolean stalled;

        /** By stream, the epoch of the last batch, for as long as the worker has the stream. */
        private final Map<Integer, Long> held = new HashMap<>();

        /** The changes that lie behind every cursor which the database can give this worker. */
        private final Set<Write> saved = new HashSet<>(database == null ? Set.of() : processed);

        private Worker(GroupOptions options) {
            this.options = options.onLost(held::remove);
            join();
        }

        /** Stops polling, or starts again. The worker stays in its group. */
        public void setStalled(boolean value) {
            stalled = value;
            host.loop().execute(this::drain);
        }

        public void crash() {
            workers.remove(this);
            host.crash();
        }

        public void leave() {
            if (member == null || host.isPaused()) {
                crash();
                return;
            }
            workers.remove(this);
            stalled = true;
            Futures.whenDone(host.loop(), member.leave(), left -> host.kill(), refusal -> host.kill());
        }

        @Override
        public String toString() {
            return host.name() + (member == null ? " joining" : " on " + member.streams());
        }

        private void join() {
            Futures.whenDone(
                    host.loop(),
                    client.joinAsync(options),
                    joined -> {
                        member = joined;
                        joined.onReady(cluster.world.watched(host.name(), this::drain));
                    },
                    refusal -> {
                        if (refusal.isRetryable()) {
                            join();
                        } else {
                            onEnded(refusal);
                        }
                    });
        }

        private void drain() {
            while (member != null && !stalled) {
                Batch batch = poll(member);
                if (batch == null) {
                    return;
                }
                if (database == null) {
                    process(batch);
                } else if (database.save(batch)) {
                    process(batch);
                    batch.forEach(change -> saved.add(cluster.identify(change)));
                    reportDone(member, batch.cursor());
                }
            }
        }

        private @Nullable Batch poll(GroupWorker from) {
            try {
                return from.poll();
            } catch (BraidException refusal) {
                onEnded(refusal);
                return null;
            }
        }

        private void onEnded(BraidException why) {
            if (why.code() == ErrorCode.CURSOR_UNSAFE) {
                losses.onTold();
            } else {
                check(
                        why.code() == ErrorCode.CURSOR_EXPIRED && mayHaveExpired(),
                        "A worker was refused for good",
                        why.code(),
                        why);
            }
            member = null;
            log.onStopped();
        }

        private boolean mayHaveExpired() {
            return cluster.history.writes().stream()
                    .limit(cluster.trimmableWrites())
                    .anyMatch(write -> !saved.contains(write) || cluster.prunedThrough(feed.id()) > 0);
        }

        /** A database keeps its cursors, whatever becomes of the worker. */
        private void process(Batch batch) {
            int stream = batch.stream();
            long epoch = batch.epoch();
            held.put(stream, epoch);
            check(
                    epochs.merge(stream, epoch, Math::max) == epoch || cluster.history.loss() != null,
                    "A worker was given a batch after its successor was",
                    name,
                    stream);
            for (Change change : batch) {
                Write write = cluster.identify(change);
                check(processed.add(write) || database == null, "A fenced database got a change twice", name, write);
                log.onProcessed(write, change.cursor().position());
                losses.onProcessed(
                        write,
                        change.cursor().position(),
                        () -> database == null && (!workers.contains(this) || held.getOrDefault(stream, 0L) != epoch));
            }
        }

        private void reportDone(GroupWorker to, Cursor cursor) {
            try {
                to.done(cursor);
            } catch (BraidException refusal) {
                check(refusal.code() == ErrorCode.FENCED, "Progress was refused", refusal);
            }
        }
    }

    private static final class Database implements CursorStore {
        private final Map<Integer, Long> epochs = new HashMap<>();
        private final Map<Integer, Cursor> cursors = new HashMap<>();

        @Override
        public @Nullable Cursor gained(int stream, long epoch) {
            epochs.merge(stream, epoch, Math::max);
            return cursors.get(stream);
        }

        long highestEpoch() {
            return epochs.values().stream().max(Long::compare).orElse(0L);
        }

        /** Saves a batch's cursor, unless another worker has taken its stream. */
        boolean save(Batch batch) {
            boolean held = epochs.getOrDefault(batch.stream(), 0L) == batch.epoch();
            if (held) {
                cursors.put(batch.stream(), batch.cursor());
            }
            return held;
        }
    }
}
