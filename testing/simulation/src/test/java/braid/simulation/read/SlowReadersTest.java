package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.shard.ShardProtocol.OpenWatch;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.simulation.check.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many readers, each on a feed of its own, that take pages too often to count as stalled, or wait for a shard. */
class SlowReadersTest extends Story {
    private static final long HEAP = 64 << 20;
    private static final long RINGS = 16 << 20;

    private final Map<Reader, List<String>> read = new LinkedHashMap<>();
    private final List<Write> writes = new ArrayList<>();
    private long mostHeld;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void readersThatStartBehindKeepWithinTheHeapAndEachGetsEverything(int nodes) {
        startWithSmallHeaps(nodes);
        writeHistory(200, 20_000);
        openReaders(80);

        readEverythingSlowly();

        assertThat(mostHeld).isBetween(1L << 20, HEAP / 2);
    }

    @Test
    void readsThatHaveEndedTakeNoCreditFromLaterOnes() {
        startWithSmallHeaps(6);
        writeHistory(400, 20_000);
        BraidClient client = cluster.client(cluster.newHost("teams"));
        List<Integer> credits = new ArrayList<>();
        network.intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof OpenWatch watch) {
                credits.add(watch.credit());
            }
            forward.accept(envelope, 0);
        });

        for (int reads = 0; reads < 60; reads++) {
            String feed = cluster.createFeed("short" + reads, List.of("orders"), List.of(), 1)
                    .name();
            try (Reader reader = world.await(client.openReader(
                    ReadOptions.feed(feed).from(Start.earliest()).bufferBytes(64 << 10)))) {
                await(() -> reader.poll() != null);
            }
            pass(30);
        }

        assertThat(credits).hasSizeGreaterThanOrEqualTo(60).containsOnly(credits.get(0));
    }

    @Test
    void aBurstOnQuietFeedsKeepsWithinTheHeapThoughAShardHasJustStalled() {
        burstBesideAStalledShard();

        assertThat(mostHeld).isBetween(1L << 20, HEAP / 2);
        readEverythingSlowly();
    }

    @Test
    void slowReadersThatCatchUpOnABurstKeepWithinTheHeap() {
        burstBesideAStalledShard();

        readEverythingSlowly();

        assertThat(mostHeld).isBetween(1L << 20, HEAP / 2);
    }

    private void burstBesideAStalledShard() {
        startWithSmallHeaps(6);
        openReaders(300);
        String key = keyIn(0);
        for (int i = 0; i < 60; i++) { // A trickle earns each merger its full credit.
            writes.add(save(key));
            pass(1);
            poll();
        }
        List<SimNode> stalled = List.of(leaderOf(1), followerOf(1));

        stalled.forEach(node -> node.host.pause());
        for (int i = 0; i < 12; i++) {
            writes.add(writer.write(orders, key, world.noise(100_000)));
            watchUntil(writer::isDone);
        }
        stalled.forEach(node -> node.host.resume());
    }

    @Test
    void readersOfOverAThousandFeedsKeepWithinTheHeap() {
        startWithSmallHeaps(1);
        writeHistory(20, 30_000);
        openReaders(1_500);

        readEverythingSlowly();

        assertThat(mostHeld).isLessThan(HEAP / 2);
    }

    @Test
    void aLiveReaderOfLargeValuesDoesNotWaitForThem() {
        startWithSmallHeaps(1);
        writeHistory(20, 900_000);
        pass(2);
        var scans = cluster.createTable("scans", 20, "");
        Reader live = world.await(cluster.client(cluster.newHost("live")).openReader(ReadOptions.feed("scans")));
        openReaders(30);

        for (int round = 0; round < 20; round++) {
            poll();
            writer.write(scans, "key", world.noise(900_000));
            world.runUntil(writer::isDone);
            watchFor(300);
            int changes = 0;
            for (Batch batch = live.poll(); batch != null; batch = live.poll()) {
                changes += batch.page().changes();
            }
            assertThat(changes).isEqualTo(1);
        }
    }

    private void writeHistory(int changes, int bytes) {
        for (int i = 0; i < changes; i++) {
            writes.add(writer.write(orders, "key" + i, world.noise(bytes)));
            world.runUntil(writer::isDone);
        }
    }

    private void startWithSmallHeaps(int nodes) {
        start(new Plan(nodes, 2, Policy.DEFAULT, tuning(1 << 20, 4, 64 << 10, RINGS)), 20, 1);
        for (SimNode node : cluster.nodes) {
            node.host.kill();
            node.host.setHeapBytes(HEAP);
            node.restart();
        }
        awaitHealth();
    }

    private void openReaders(int teams) {
        for (int team = 0; team < teams; team++) {
            cluster.createFeed("team" + team, List.of("orders"), List.of(), 1);
        }
        BraidClient client = cluster.client(cluster.newHost("teams"));
        for (int team = 0; team < teams; team++) {
            ReadOptions options =
                    ReadOptions.feed("team" + team).from(Start.earliest()).bufferBytes(64 << 10);
            var opening = client.openReader(options);
            watchUntil(opening::isDone);
            read.put(world.await(opening), new ArrayList<>());
        }
    }

    private void readEverythingSlowly() {
        List<String> keys = writes.stream()
                .sorted(Comparator.comparing(Write::position))
                .map(write -> write.key().text())
                .toList();
        for (int round = 0;
                round < 2 * keys.size() && read.values().stream().anyMatch(got -> got.size() < keys.size());
                round++) {
            poll();
            watchFor(300);
        }
        assertThat(read.values()).allSatisfy(got -> assertThat(got).isEqualTo(keys));
    }

    private void poll() {
        read.forEach((reader, got) -> {
            Batch batch = reader.poll();
            if (batch != null) {
                batch.forEach(change -> got.add(change.keyText()));
            }
        });
    }

    private void watchUntil(BooleanSupplier condition) {
        for (int millis = 0; !condition.getAsBoolean(); millis++) {
            assertThat(millis).isLessThan(60_000);
            watchFor(1);
        }
    }

    /** Peaks last only a few milliseconds. */
    private void watchFor(int millis) {
        for (int i = 0; i < millis; i++) {
            world.runFor(1_000);
            for (SimNode node : cluster.nodes) {
                mostHeld = Math.max(mostHeld, node.counter("merger_bytes") + node.counter("ring_bytes"));
            }
        }
    }
}
