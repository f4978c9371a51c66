package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.protocol.ReadProtocol.Deliver;
import braid.protocol.ReadProtocol.Shortcut;
import braid.protocol.WriteProtocol;
import braid.shard.ShardProtocol.Raise;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimReader;
import braid.simulation.SimWriter;
import braid.simulation.Story;
import braid.simulation.check.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Who carries changes for whom, which is what keeps a node's work and links the same in a larger cluster. */
class RoutingTest extends Story {
    private static final int SHARDS = 288;

    /** With this, the twelve leaders of 36 nodes are in three branches. */
    private static final Tuning DEEP = SMALL.withFanOut(4);

    private record Watch(Class<?> kind, Map<String, Set<String>> receivers) {}

    private final List<Watch> watches = new ArrayList<>();

    enum Stop {
        UPPER_PROXY,
        LOWER_PROXY,
        LEADER
    }

    @Test
    void aWriterSendsToOneProxyAndThatToEveryLeaderHoweverManyShardsTheyHave() {
        start(36, SHARDS, 5_000, 12);
        Map<String, Set<String>> writes = watch(WriteProtocol.Write.class);
        Map<String, Set<String>> passes = watch(WriteProtocol.Pass.class);
        save(2_000, i -> "key" + i);

        assertThat(writes).hasSize(2);
        assertThat(writes.get(only(writes, writer.host.name()))).hasSize(12);
        assertThat(passes).isEmpty();
    }

    @Test
    void withMoreLeadersThanAProxyMaySendToABatchMakesOneMoreStop() {
        startDeep();
        Map<String, Set<String>> writes = watch(WriteProtocol.Write.class);
        Map<String, Set<String>> passes = watch(WriteProtocol.Pass.class);
        save(2_000, i -> "key" + i);

        String upper = only(writes, writer.host.name());
        writes.remove(writer.host.name());
        Set<String> lower = new TreeSet<>(writes.keySet());
        lower.remove(upper); // In so small a branch it may be the next stop itself.
        assertThat(passes).isEqualTo(Map.of(upper, lower));
        assertThat(writes.values()).map(Set::size).containsExactly(4, 4, 4);
    }

    @Test
    void writersGatherOnOneProxyWhileTheyAreFewAndSpreadWhenTheyAreMany() {
        start(new Plan(12, 12, Policy.DEFAULT, Tuning.DEFAULT), 12, 1);
        List<SimWriter> writers =
                IntStream.range(0, 400).mapToObj(i -> new SimWriter(cluster)).toList();
        assertThat(proxiesUsedBy(writers.subList(0, 12), 15)).hasSize(1);
        assertThat(proxiesUsedBy(writers, 4).size()).isGreaterThan(3);
    }

    @Test
    void theUpperProxiesAreDealtEvenlyToTheLowerOnes() {
        start(
                new Plan(
                                72,
                                24,
                                Policy.DEFAULT,
                                withTickOf(20_000, Tuning.DEFAULT).withFanOut(12))
                        .inZones(3),
                240,
                1);
        List<SimWriter> writers =
                IntStream.range(0, 700).mapToObj(i -> new SimWriter(cluster)).toList();
        proxiesUsedBy(writers, 4);
        Map<String, Set<String>> passes = watch(WriteProtocol.Pass.class);
        proxiesUsedBy(writers, 1);

        List<String> lower = passes.values().stream().flatMap(Set::stream).toList();
        assertThat(lower).hasSizeGreaterThanOrEqualTo(6);
        assertThat(lower).allMatch(proxy -> Collections.frequency(lower, proxy) <= 2);
    }

    @Test
    void aWriterWithMuchForEachLeaderSendsToThemUntilItHasLittle() {
        start(new Plan(12, 12, Policy.DEFAULT, withTickOf(20_000, Tuning.DEFAULT)), 100, 1);
        pass(5);
        Set<String> leaders = new TreeSet<>(
                IntStream.range(0, 12).mapToObj(shard -> leaderOf(shard).name()).toList());

        assertThat(receiversOfWritesOf(8_000)).isEqualTo(leaders);
        assertThat(receiversOfWritesOf(10)).hasSize(1).doesNotContainAnyElementsOf(leaders);
    }

    @Test
    void aReaderGetsOnePageATickHoweverBatchesStraggleIn() {
        start(new Plan(36, SHARDS, Policy.DEFAULT, withTickOf(20_000, SMALL).withFanOut(4)), 5_000, 12);
        List<SimWriter> writers =
                IntStream.range(0, 20).mapToObj(i -> new SimWriter(cluster)).toList();
        String key = keyOfStream(4);
        SimReader reader = reader(4).open();
        Runnable aSecondOfWrites = () -> {
            for (int round = 0; round < 200; round++) {
                writers.forEach(each -> each.write(orders, key, "value"));
                world.runFor(5_000);
            }
        };
        network.setLatency(500, 6_000);
        aSecondOfWrites.run();
        AtomicInteger pages = new AtomicInteger();
        network.intercept((from, to, envelope, forward) -> {
            if (to.equals(reader.host.name()) && envelope.message() instanceof Deliver) {
                pages.incrementAndGet();
            }
            forward.accept(envelope, 0);
        });
        aSecondOfWrites.run();

        assertThat(pages).hasValueBetween(45, 55);
    }

    @Test
    void aMergerAsksAShardToCloseNoFasterThanItAnswers() {
        startDeep();
        SimReader whole = reader().open();
        String key = keyIn(0);
        startLoad(i -> key);
        pass(1);
        String slow = leaderOf(30).name();
        AtomicInteger raises = new AtomicInteger();
        network.intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof Raise raise && raise.shard() == 30) {
                raises.incrementAndGet();
            }
            forward.accept(envelope, from.equals(slow) ? 200_000 : 0);
        });
        pass(2);
        stopLoad();

        assertThat(raises).hasValueBetween(5, 12);
        awaitCaughtUp(whole);
    }

    @Test
    void wholeFeedsAreMergedOnSeveralNodesThatLeadNothing() {
        startDeep();
        Map<String, Set<String>> raises = watch(Raise.class);
        for (int i = 0; i < 6; i++) {
            changes = cluster.createFeed("feed" + i, List.of("orders"), List.of(), 1);
            reader().open();
        }
        save(200, i -> "key" + i);
        pass(2);

        assertThat(raises.keySet())
                .hasSizeGreaterThan(2)
                .doesNotContainAnyElementsOf(IntStream.range(0, SHARDS)
                        .mapToObj(shard -> leaderOf(shard).name())
                        .toList());
    }

    @Test
    void aMergerOfEveryShardKeepsUpOnASlowNetwork() {
        startDeep();
        SimReader whole = reader().open();
        network.setLatency(20_000, 20_000);
        startLoad(i -> "key" + i);
        pass(5);

        Write last = writer.write(orders, "key", "value");
        await(last::isAcknowledged);
        assertThat(await(() -> whole.changes.contains(last))).isLessThan(Duration.ofMillis(500));
        stopLoad();
    }

    @Test
    void aBusyWriterKeepsToItsProxyWhileALeaderIsReplaced() {
        startDeep();
        List<String> keys = List.of(keyIn(0), keyIn(100));
        keys.forEach(this::save);
        Map<String, Set<String>> writes = watch(WriteProtocol.Write.class);
        network.isolate(leaderOf(100).name());
        for (int tenth = 0; tenth < 30; tenth++) {
            keys.forEach(key -> writer.write(orders, key, "value"));
            world.runFor(100_000);
        }

        assertThat(await(writer::isDone)).isLessThan(Duration.ofMillis(200));
        assertThat(writes.get(writer.host.name())).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource
    void writesGoOnWhenAStopOnTheirWayFallsSilent(Stop stop) {
        startDeep();
        SimReader team = team().open();
        Map<String, Set<String>> writes = watch(WriteProtocol.Write.class);
        Map<String, Set<String>> passes = watch(WriteProtocol.Pass.class);
        String key = keyIn(100);
        save(key);
        String upper = only(writes, writer.host.name());
        String lower = only(passes, upper);
        network.isolate(
                switch (stop) {
                    case UPPER_PROXY -> upper;
                    case LOWER_PROXY -> lower;
                    case LEADER -> only(writes, lower);
                });

        Write late = writer.write(orders, key, "value");
        assertThat(await(() -> team.changes.contains(late))).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void aWriterThatLosesAZoneTriesAnotherNext() {
        start(new Plan(36, SHARDS, Policy.DEFAULT, Tuning.DEFAULT.withFanOut(4)).inZones(3), 5_000, 12);
        String key = keyIn(100);
        List<SimWriter> writers =
                IntStream.range(0, 60).mapToObj(i -> new SimWriter(cluster)).toList();
        for (int second = 0; second < 20; second++) { // Until each has no link but that to its proxy.
            writers.forEach(each -> each.write(orders, key, "value"));
            pass(1);
        }
        cluster.nodes.stream().filter(node -> node.id() % 3 == 1).forEach(node -> network.isolate(node.name()));

        writers.forEach(each -> each.write(orders, key, "value"));
        assertThat(await(() -> writers.stream().allMatch(SimWriter::isDone))).isLessThan(Duration.ofMillis(1_200));
    }

    @Test
    void aWriterSettlesWhenEveryProxyIsSlowToGreet() {
        startDeep();
        String key = keyIn(100);
        SimWriter fresh = new SimWriter(cluster);
        AtomicReference<String> seed = new AtomicReference<>();
        network.intercept((from, to, envelope, forward) -> {
            boolean slow = to.equals(fresh.host.name())
                    && !from.equals(seed.updateAndGet(first -> first == null ? from : first));
            forward.accept(envelope, slow ? 350_000 : 0);
        });

        fresh.write(orders, key, "value");
        assertThat(await(fresh::isDone)).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void aSessionThatWasIdleThroughTheLossOfItsProxyDoesNotWaitForIt() {
        startDeep();
        Map<String, Set<String>> writes = watch(WriteProtocol.Write.class);
        save(keyIn(0));
        network.isolate(only(writes, writer.host.name()));
        save(keyIn(1));
        pass(8);

        writer.write(orders, keyIn(0), "value");
        assertThat(await(writer::isDone)).isLessThan(Duration.ofMillis(200));
    }

    @Test
    void readersAtASilentMergerWaitForItOnlyOnce() {
        start(24, 48, 1_000, 8);
        List<SimReader> readers =
                IntStream.range(0, 8).mapToObj(stream -> reader(stream).open()).toList();
        save(200, i -> "key" + i);
        pass(1);
        network.isolate(leaderOf(6).name());

        Write late = writer.write(orders, keyOfStream(1), "value");
        assertThat(await(() -> readers.get(1).changes.contains(late))).isLessThan(Duration.ofMillis(1_300));
    }

    @Test
    void everyShardServesAndFailsOverWhileTheCatalogHasNoMajority() {
        startDeep();
        SimReader team = team().open();
        List.of(node(0), node(1), leaderOf(100)).forEach(node -> node.host.crash());

        List<Write> writes = save(2_000, i -> "key" + i);
        awaitCaughtUp(team);
        assertThat(team.changes).hasSameSizeAs(writes);
        assertThat(cluster.leaderOf(Catalog.SHARD)).isEmpty();
    }

    @Test
    void aBranchTakesWritesWithAllItsProxiesDead() {
        startDeep();
        Map<String, Set<String>> writes = watch(WriteProtocol.Write.class);
        Map<String, Set<String>> passes = watch(WriteProtocol.Pass.class);
        String key = keyIn(100);
        for (int dead = 0; dead < 4; dead++) {
            save(key);
            writes.clear();
            passes.clear();
            save(key);
            Set<String> lower = passes.getOrDefault(only(writes, writer.host.name()), Set.of());
            cluster.nodes.stream().filter(node -> lower.contains(node.name())).forEach(node -> node.host.kill());
        }
        Write late = writer.write(orders, key, "value");
        assertThat(await(writer::isDone)).isLessThan(Duration.ofSeconds(1));
        passes.clear();
        Write last = save(key);
        assertThat(passes).isEmpty();
        assertThat(readToEnd(team()).changes).endsWith(late, last);
    }

    @Test
    void manyReadersAreSpreadEvenlyOverFollowersAndFewShareOneRelay() {
        start(24, 48, 1_000, 16);
        Map<String, Set<String>> pages = watch(Deliver.class);
        openTeams(4);
        assertThat(readersByRelay(pages).values()).containsExactly(4L);

        openTeams(412);
        Map<String, Long> readers = readersByRelay(pages);
        assertThat(readers.values())
                .hasSize(13)
                .allSatisfy(count -> assertThat(count).isBetween(31L, 33L));
        assertThat(readers)
                .doesNotContainKeys(IntStream.range(0, 48)
                        .mapToObj(shard -> leaderOf(shard).name())
                        .toArray(String[]::new));
    }

    @Test
    void writersAndReadersLeaveASlowNode() {
        start(new Plan(12, 24, Policy.DEFAULT, Tuning.DEFAULT), 2_000, 8);
        ShortcutsTest.keepReadersAtTheirRelays(network);
        SimReader team = team().open();
        startLoad(i -> "key" + i);
        pass(15);
        for (Class<?> kind : List.of(WriteProtocol.Write.class, Deliver.class)) {
            Set<String> before = nodesThatServe(kind, team);
            assertThat(before).hasSize(1);
            network.delay(before.iterator().next(), Duration.ofMillis(50));
            pass(4);
            assertThat(nodesThatServe(kind, team)).hasSize(1).doesNotContainAnyElementsOf(before);
            network.heal();
            pass(25);
        }
        stopLoad();
    }

    /** Returns the nodes that, for a second, take the writer's batches or send a reader its pages. */
    private Set<String> nodesThatServe(Class<?> kind, SimReader reader) {
        Set<String> nodes = new TreeSet<>();
        network.intercept((from, to, envelope, forward) -> {
            if (kind.isInstance(envelope.message())
                    && (from.equals(writer.host.name()) || to.equals(reader.host.name()))) {
                nodes.add(to.equals(reader.host.name()) ? from : to);
            }
            if (!(envelope.message() instanceof Shortcut)) {
                forward.accept(envelope, 0);
            }
        });
        pass(1);
        return Set.copyOf(nodes);
    }

    @Test
    void aThirdLevelOfProxiesKeepsToTheFanOutToo() {
        start(new Plan(48, 16, Policy.DEFAULT, SMALL.withFanOut(3)), 1_000, 4);
        Map<String, Set<String>> writes = watch(WriteProtocol.Write.class);
        Map<String, Set<String>> passes = watch(WriteProtocol.Pass.class);
        save(1_000, i -> "key" + i);

        Set<String> middle = passes.get(only(writes, writer.host.name()));
        assertThat(middle).hasSize(2).isSubsetOf(passes.keySet());
        assertThat(passes.values()).allSatisfy(proxies -> assertThat(proxies).hasSizeLessThanOrEqualTo(3));
        assertThat(writes.values()).allSatisfy(leaders -> assertThat(leaders).hasSizeLessThanOrEqualTo(3));
    }

    private void startDeep() {
        start(new Plan(36, SHARDS, Policy.DEFAULT, DEEP), 5_000, 12);
    }

    static Tuning withTickOf(long micros, Tuning other) {
        return new Tuning(
                micros,
                other.windowBytes(),
                other.windowsPerFile(),
                other.pageBytes(),
                other.ringBytes(),
                other.historyBytesPerSecond(),
                other.readersTogether(),
                other.headStartMicros(),
                other.catalogBytesBeforePruning());
    }

    /** Has each writer write every 20 ms for so many seconds, and returns where they sent in the last tenth. */
    private Set<String> proxiesUsedBy(List<SimWriter> writers, int seconds) {
        Map<String, Set<String>> writes = watch(WriteProtocol.Write.class);
        for (int left = 50 * seconds; left > 0; left--) {
            if (left == 5) {
                writes.clear();
            }
            writers.forEach(each -> each.write(orders, "key", "value"));
            world.runFor(20_000);
        }
        Set<String> proxies = new TreeSet<>();
        writers.forEach(each -> proxies.addAll(writes.get(each.host.name())));
        return proxies;
    }

    /** Writes 20 values of a size in each tick for 3 s, and returns where the last were sent. */
    private Set<String> receiversOfWritesOf(int valueBytes) {
        Map<String, Set<String>> writes = watch(WriteProtocol.Write.class);
        String value = "v".repeat(valueBytes);
        for (int left = 150; left > 0; left--) {
            if (left == 10) {
                writes.clear();
            }
            IntStream.range(0, 20).forEach(i -> writer.write(orders, "key" + i, value));
            world.runFor(20_000);
        }
        return writes.get(writer.host.name());
    }

    private void openTeams(int count) {
        IntStream.range(0, count).forEach(i -> team().open());
        save("key");
        pass(1);
    }

    private static Map<String, Long> readersByRelay(Map<String, Set<String>> pages) {
        Map<String, Long> readers = new TreeMap<>();
        pages.forEach((from, to) -> to.stream()
                .filter(host -> host.startsWith("team"))
                .forEach(host -> readers.merge(from, 1L, Long::sum)));
        return readers;
    }

    private static String only(Map<String, Set<String>> receivers, String sender) {
        assertThat(receivers.get(sender)).hasSize(1);
        return receivers.getOrDefault(sender, Set.of()).iterator().next();
    }

    /** Returns a map that collects, from now on, to whom each host sends a kind of message. */
    private Map<String, Set<String>> watch(Class<?> kind) {
        Map<String, Set<String>> receivers = new TreeMap<>();
        watches.add(new Watch(kind, receivers));
        network.intercept((from, to, envelope, forward) -> {
            for (Watch watch : watches) {
                if (watch.kind.isInstance(envelope.message())) {
                    watch.receivers
                            .computeIfAbsent(from, key -> new TreeSet<>())
                            .add(to);
                }
            }
            forward.accept(envelope, 0);
        });
        return receivers;
    }
}
