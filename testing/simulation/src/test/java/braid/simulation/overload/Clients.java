package braid.simulation.overload;

import static braid.model.Invariants.check;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.link.Futures;
import braid.model.Feed;
import braid.model.Position;
import braid.model.Table;
import braid.simulation.SimCluster;
import braid.simulation.WorkPrices;
import braid.simulation.check.Write;
import braid.testing.SimHost;
import braid.testing.World;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writers that keep to a rate whatever the cluster does, and two teams of readers. Each write must be acknowledged, and must
 * come to each team once, intact, at its acknowledged position and in its stream's order.
 */
final class Clients {
    private static final int TEAMS = 2;
    private static final long STEP_MICROS = 5_000;
    private static final int VALUE_BYTES = 200;
    private static final int KEYS = 1_000_000;

    private static final class Pending {
        final long sentAt;
        final Second second;

        /** A bit for each team, and one above them for the acknowledgement. */
        int owed = (2 << TEAMS) - 1;

        Pending(long sentAt, Second second) {
            this.sentAt = sentAt;
            this.second = second;
        }
    }

    final List<SimHost> hosts = new ArrayList<>();
    private final SimCluster cluster;
    private final World world;
    private final Table table;
    private final Feed feed;
    private final Supplier<Second> present;
    private final List<String> fillers;
    private final Map<Write, Pending> pending = new HashMap<>();
    private final Map<SimHost, BraidClient> writers = new LinkedHashMap<>();
    private double writesInAStep;

    Clients(SimCluster cluster, Table table, Feed feed, Setting setting, Supplier<Second> present) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.table = table;
        this.feed = feed;
        this.present = present;
        this.fillers =
                Stream.generate(() -> world.noise(VALUE_BYTES)).limit(997).toList();
        for (int i = 0; i < setting.writers; i++) {
            SimHost host = newHost("writer");
            BraidClient client = cluster.client(host);
            writers.put(host, client);
            world.schedule(world.random().nextLong(STEP_MICROS), () -> keepWriting(host, client));
        }
        for (int team = 0; team < TEAMS; team++) {
            for (int worker = 0; worker < setting.workers; worker++) {
                int first = worker * feed.streams() / setting.workers;
                read(team, IntStream.range(first, (worker + 1) * feed.streams() / setting.workers));
            }
        }
    }

    void setRate(double writesASecond) {
        writesInAStep = writesASecond * STEP_MICROS / 1e6 / writers.size();
    }

    /** Has each writer write once to each shard, within some time. */
    void openAllSessions(long withinMicros) {
        Map<Integer, String> keys = new HashMap<>();
        for (int i = 0; keys.size() < table.shards(); i++) {
            keys.putIfAbsent(table.foundingShardOf(table.partitionOf(Bytes.utf8("key" + i))), "key" + i);
        }
        writers.forEach((host, client) -> world.schedule(
                world.random().nextLong(withinMicros),
                () -> keys.values().forEach(key -> write(host, client, key, ""))));
    }

    int unfinished() {
        return pending.size();
    }

    /** Clients have machines to spare. */
    private SimHost newHost(String role) {
        SimHost host = cluster.newHost(role);
        host.charge(WorkPrices.USUAL, 1);
        hosts.add(host);
        return host;
    }

    /** A few keys are far busier than the rest. */
    private void keepWriting(SimHost host, BraidClient client) {
        for (int i = (int) (writesInAStep + world.random().nextDouble()); i > 0; i--) {
            String key = "key" + (int) (KEYS * Math.pow(world.random().nextDouble(), 3));
            write(host, client, key, cluster.pick(fillers));
        }
        world.schedule(STEP_MICROS, () -> keepWriting(host, client));
    }

    private void write(SimHost host, BraidClient client, String key, String filler) {
        Write write = cluster.history.send(host.name(), table, key, filler);
        pending.put(write, new Pending(world.nowMicros(), present.get()));
        present.get().made++;
        present.get().unfinished++;
        Futures.whenDone(
                host.loop(),
                client.writer().write(table.name(), write.key(), write.value(), write.headers()),
                saved -> {
                    cluster.history.acknowledged(write, saved.partition(), saved.sequence(), saved.stamp());
                    onStep(write, TEAMS);
                },
                host.loop()::fail);
    }

    private void read(int team, IntStream streams) {
        SimHost host = newHost("reader");
        Map<Integer, Position> reached = new HashMap<>();
        Futures.whenDone(
                host.loop(),
                cluster.client(host).openReader(ReadOptions.feed(feed.name()).streams(streams.toArray())),
                reader -> reader.onReady(world.watched(host.name(), () -> drain(reader, team, reached))),
                host.loop()::fail);
    }

    private void drain(Reader reader, int team, Map<Integer, Position> reached) {
        for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
            for (Change change : batch) {
                Position position = change.cursor().position();
                Write write = cluster.history.identify(position, change.key(), change.value(), change.headers());
                Position before = reached.put(batch.stream(), position);
                check(before == null || before.compareTo(position) < 0, "A stream went back", write);
                check(
                        feed.streamOf(position.partition(), 0) == batch.stream(),
                        "A change is in the wrong stream",
                        write);
                onStep(write, team);
            }
        }
    }

    private void onStep(Write write, int step) {
        Pending waiting = pending.get(write);
        if (waiting == null || (waiting.owed & 1 << step) == 0) {
            throw new AssertionError("A change came twice: " + write);
        }
        waiting.owed &= ~(1 << step);
        if (step < TEAMS && waiting.owed % (1 << TEAMS) == 0) {
            waiting.second.onDelivered(world.nowMicros() - waiting.sentAt);
        }
        if (waiting.owed == 0) {
            pending.remove(write);
            waiting.second.onFinished(world.nowMicros() - waiting.sentAt);
            present.get().finished++;
        }
    }
}
