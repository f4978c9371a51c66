package braid.simulation;

import static braid.model.Invariants.check;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Source;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.group.GroupRouter;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Table;
import braid.model.View;
import braid.simulation.SimCluster.Plan;
import braid.testing.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A run in which a forced recovery takes back the records of groups, while their feed lies on other nodes and loses nothing. It loses
 * commits, seeks back, drops and whole groups, of every kind of start, and one node's clock may be wrong.
 *
 * <p>Each group must get every change that it is owed, or an error. After the error its operator repeats any rewind and
 * resumes it, and then it must get them all.
 */
public final class GroupSetbacks {
    private static final int FEED_SHARD = 0;
    private static final int GROUP_SHARD = 1;
    private static final Start EARLIEST = Start.earliest();
    private static final Start AGE = Start.ago(Duration.ofSeconds(1));

    private enum Progress {
        CHECKPOINTS,
        WHOLE_FEED,
        OWN_CURSORS
    }

    private final World world;
    private final RandomGenerator random;
    private final Consumer<String> log;
    private final SimCluster cluster;
    private final BraidClient client;
    private final String feed;
    private final List<Team> teams;
    private final List<String> written = new ArrayList<>();

    private GroupSetbacks(long seed, Consumer<String> story) {
        world = new World(seed);
        random = world.random();
        log = line -> story.accept("%6d ms  %s".formatted(world.nowMicros() / 1000, line));
        cluster = new SimCluster(world, new Plan(6, 2, Policy.DEFAULT, Simulation.tuning(600, 3, 500, 20_000, 0, 0)));
        feed = tableIn(cluster, FEED_SHARD);
        client = cluster.client(cluster.newHost("application"));
        teams = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "team" + i)
                .filter(name -> GroupRouter.shardOf(name, 2) == GROUP_SHARD)
                .limit(12)
                .map(Team::new)
                .toList();
    }

    /** Throws an {@link AssertionError} if a promise is broken. */
    public static void run(long seed, Consumer<String> story) {
        new GroupSetbacks(seed, story).run();
    }

    /** Makes a table that lies in one shard, and returns its name. */
    public static String tableIn(SimCluster cluster, int shard) {
        for (int i = 0; ; i++) {
            Table table = cluster.createTable("single" + i, 1, "");
            if (table.foundingShardOf(0) == shard) {
                return table.name();
            }
        }
    }

    private void run() {
        log.accept("setbacks of groups");
        cluster.await("the cluster to form", cluster::isHealthy, cluster::toString);
        SimNode wrong = cluster.leaderOf(random.nextInt(2)).orElseThrow();
        Duration offset = Duration.ofMillis(cluster.pick(List.of(0, -60_000, -900, 900, 60_000)));
        log.accept("the clock of " + wrong.name() + " is off by " + offset);
        wrong.setClockOffset(offset);
        world.runFor(Duration.ofSeconds(2));
        live(random.nextInt(15));
        teams.forEach(team -> team.mayLoseARewind = false);

        SimNode survivor = cluster.pick(cluster.replicasOf(GROUP_SHARD));
        world.runFor(Duration.ofSeconds(1));
        log.accept("cutting off " + survivor.name());
        world.network().isolate(survivor.name());
        live(random.nextInt(10, 40));
        cluster.replicasOf(GROUP_SHARD).stream()
                .filter(node -> node != survivor)
                .forEach(node -> node.host.crash());
        world.network().blackHoleConnections(survivor.name());
        world.network().heal();
        write();
        world.runFor(Duration.ofSeconds(random.nextInt(3, 10)));
        log.accept("recovering");
        world.await(ForcedRecovery.ofShard(cluster.operator.admin(), GROUP_SHARD));
        write();
        teams.stream().filter(team -> team.exists).forEach(Team::comeBack);
    }

    private void live(int steps) {
        for (int i = 0; i < steps; i++) {
            Team team = cluster.pick(teams);
            if (team.exists && random.nextInt(3) == 0) {
                team.rewind(random.nextBoolean());
            } else {
                team.work();
            }
            write();
            world.runFor(random.nextLong(300_000));
        }
    }

    private void write() {
        String key = "key" + written.size();
        world.await(client.writer().put(feed, key, "value"));
        written.add(key);
        teams.stream().filter(team -> team.exists).forEach(team -> team.owed.add(key));
    }

    /** A program that always starts in the same way, and its operator. */
    private final class Team {
        private final String name;
        private final Progress progress = cluster.pick(List.of(Progress.values()));
        private final Set<String> owed = new TreeSet<>();
        private Start start = cluster.pick(List.of(EARLIEST, Start.latest(), AGE));
        private boolean exists;
        private boolean mayLoseARewind;

        Team(String name) {
            this.name = name;
        }

        void rewind(boolean prefersASeek) {
            log.accept("rewinding " + name);
            if (progress != Progress.OWN_CURSORS && prefersASeek) {
                world.await(client.groups().seek(name, Start.earliest()));
            } else {
                world.await(client.groups().drop(name));
                start = EARLIEST;
                if (progress == Progress.WHOLE_FEED) {
                    checkpoint();
                } else {
                    world.await(join().leave());
                }
            }
            owed.addAll(written);
            mayLoseARewind = true;
        }

        void comeBack() {
            try {
                work();
            } catch (BraidException refusal) {
                check(refusal.code() == ErrorCode.CURSOR_UNSAFE, "A group got the wrong error", name, refusal);
                if (mayLoseARewind) {
                    rewind(true);
                } else {
                    check(
                            progress != Progress.OWN_CURSORS || !start.equals(EARLIEST),
                            "A fixed start was doubted",
                            name);
                    world.await(client.groups().resume(name));
                }
                work();
            }
        }

        /** Processes all there is. With its own cursors it has yet to save one, and so depends on the group's start. */
        void work() {
            log.accept(name + " works, with " + progress);
            if (progress == Progress.WHOLE_FEED) {
                Cursor from = checkpoint();
                try (Reader reader = world.await(client.openReader(
                        ReadOptions.feed(feed).from(Start.after(from)).untilNow()))) {
                    List<Cursor> done = drain(reader);
                    world.await(client.groups().commit(name, feed, done.isEmpty() ? List.of(from) : done));
                }
            } else {
                GroupWorker worker = join();
                try {
                    drain(worker);
                } finally {
                    world.await(worker.leave());
                }
            }
            exists = true;
            check(owed.isEmpty(), "A group skipped changes", name, progress, owed);
        }

        private Cursor checkpoint() {
            return world.await(client.groups().checkpoint(name, feed, View.WHOLE_FEED, start));
        }

        private GroupWorker join() {
            GroupOptions options = GroupOptions.of(name, feed).startingAt(start).untilNow();
            return world.await(client.joinAsync(
                    progress == Progress.OWN_CURSORS ? options.ownCursors((stream, epoch) -> null) : options));
        }

        private List<Cursor> drain(Source source) {
            List<Cursor> done = new ArrayList<>();
            cluster.await(
                    name + " to reach the end",
                    () -> {
                        for (Batch batch = source.poll(); batch != null; batch = source.poll()) {
                            batch.forEach(change -> owed.remove(change.keyText()));
                            done.add(batch.cursor());
                        }
                        return source.isFinished();
                    },
                    cluster::toString);
            return done;
        }
    }
}
