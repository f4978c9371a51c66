package braid.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.config.NodeConfig.Policy;
import braid.model.ChangeFormat;
import braid.model.Table;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.NewProducer;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.KafkaProtocol.Produce;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.WriteProtocol;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.World;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What nodes do for the Kafka frontend: intakes and offsets. */
class TopicsTest {
    private static final int KEYS = 12;

    private World world;
    private SimCluster cluster;
    private Table orders;
    private BraidClient client;

    /** Keeps five batches in flight, each through any node, and sends each again until it is saved. */
    private final class Producer {
        final long id = world.await(client.call(new NewProducer())).id();
        final TreeSet<Integer> unsaved = new TreeSet<>();
        final int section;
        int made;

        Producer(int section) {
            this.section = section;
        }

        void sendMore() {
            while (unsaved.isEmpty() || made < unsaved.first() + 5) {
                unsaved.add(made);
                send(made++);
            }
        }

        private void send(int number) {
            var unused = produce(section, batch(id, number * KEYS, number)).whenComplete((saved, failure) -> {
                if (failure == null && saved) {
                    unsaved.remove(number);
                } else {
                    world.schedule(world.random().nextInt(50_000), () -> send(number));
                }
            });
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void batchesAreSavedOnceAndInOrderThroughCrashesAndCuts(long seed) {
        start(seed);
        List<Producer> producers = List.of(new Producer(0), new Producer(0), new Producer(3));
        for (int fault = 0; fault < 8; fault++) {
            SimNode victim = cluster.leaderOf(cluster.pick(List.of(0, 0, 5, 9))).orElseThrow();
            keepSending(producers, world.random().nextInt(100));
            switch (world.random().nextInt(3)) {
                case 0 -> victim.host.kill();
                case 1 -> victim.host.crash();
                default -> world.network().isolate(victim.name());
            }
            keepSending(producers, 1500);
            world.network().heal();
            victim.startIfDown();
            cluster.await("health", cluster::isHealthy, cluster::toString);
        }
        world.runUntil(() -> producers.stream().allMatch(producer -> producer.unsaved.isEmpty()));

        List<Change> changes = read(ReadOptions.feed("orders"));
        for (Producer producer : producers) {
            assertThat(producer.made).isGreaterThan(20);
            for (int key = 0; key < KEYS; key++) {
                String name = producer.id + "-" + key;
                assertThat(changes.stream().filter(change -> change.keyText().equals(name)))
                        .map(change -> Integer.valueOf(change.valueText()))
                        .isEqualTo(IntStream.range(0, producer.made).boxed().toList());
            }
        }
    }

    @Test
    void batchIsFinishedThoughItsProducerAndItsIntakesLeaderDieHalfway() {
        start(1);
        SimNode intake = cluster.leaderOf(0).orElseThrow();
        List<String> caught = new ArrayList<>();
        world.network().intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof WriteProtocol.Write) {
                caught.add(to);
            } else {
                forward.accept(envelope, 0);
            }
        });
        CompletableFuture<Boolean> answer = produce(0, batch(1, 0, 0));
        world.runUntil(() -> !caught.isEmpty());
        world.runFor(20_000);
        assertThat(answer).isNotDone();
        client.abort();
        intake.host.crash();
        world.network().intercept(null);

        world.runFor(Duration.ofSeconds(5));
        client = cluster.client(cluster.newHost("reader"));
        assertThat(read(ReadOptions.feed("orders")))
                .map(Change::keyText)
                .hasSize(KEYS)
                .doesNotHaveDuplicates();
    }

    @Test
    void latestOffsetMissesNoLaterWriteWhateverTheClocks() {
        start(1);
        cluster.replicasOf(0).forEach(node -> node.setClockOffset(Duration.ofHours(1)));
        world.runFor(Duration.ofSeconds(1));
        int feed = cluster.createFeed("one", List.of("orders"), List.of(), 1).id();
        world.await(produce(0, batch(1, 0, 0)));
        Offset latest = world.await(client.call(new FindOffset(feed, 0, Goal.LATEST, 0)));
        world.await(produce(0, batch(1, KEYS, 1)));

        assertThat(latest.changes()).isEqualTo(KEYS);
        List<Change> changes = read(ReadOptions.feed("one").streams(0).firstLayout());
        assertThat(changes).map(Change::valueText).hasSize(2 * KEYS).isSorted();
        assertThat(Duration.between(changes.get(0).time(), changes.get(KEYS - 1).time()))
                .as("how far the first batch's shards were apart")
                .isGreaterThan(Duration.ofMinutes(59));
    }

    @Test
    void earliestOffsetCanStillBeReadSecondsLaterAndYetHistoryIsTrimmed() {
        start(1, Story.keeping(Duration.ofSeconds(8)));
        int feed = cluster.createFeed("one", List.of("orders"), List.of(), 1).id();
        List<Long> answers = new ArrayList<>();
        for (int second = 0; second < 60; second++) {
            world.await(produce(0, batch(1, second * KEYS, second)));
            answers.add(world.await(client.call(new FindOffset(feed, 0, Goal.EARLIEST, 0)))
                    .changes());
            world.runFor(Duration.ofSeconds(1));
            long earlier = answers.get(Math.max(0, second - 2));
            assertThat(world.await(client.call(new FindOffset(feed, 0, Goal.OFFSET, earlier)))
                            .changes())
                    .isLessThanOrEqualTo(earlier);
        }
        assertThat(read(ReadOptions.feed("one")).size()).isBetween(7 * KEYS, 25 * KEYS);
    }

    private void start(long seed) {
        start(seed, Policy.DEFAULT);
    }

    private void start(long seed, Policy policy) {
        world = new World(seed);
        cluster = new SimCluster(world, new Plan(6, 12, policy, Story.SMALL));
        orders = cluster.createTable("orders", 100, "");
        cluster.await("health", cluster::isHealthy, cluster::toString);
        client = cluster.client(cluster.newHost("door"));
    }

    private void keepSending(List<Producer> producers, int millis) {
        for (int passed = 0; passed <= millis; passed += 23) {
            producers.forEach(Producer::sendMore);
            world.runFor(world.random().nextInt(23_000, 30_000));
        }
    }

    /** Returns a batch that gives each of a producer's keys, which lie in many shards, one value. */
    private ProducerBatch batch(long producer, int sequence, int value) {
        ByteWriter changes = new ByteWriter();
        for (int key = 0; key < KEYS; key++) {
            ChangeFormat.write(changes, Bytes.utf8(producer + "-" + key), Bytes.utf8("" + value), List.of());
        }
        return new ProducerBatch(orders.id(), 0, producer, 0, sequence, KEYS, changes.view());
    }

    private CompletableFuture<Boolean> produce(int section, ProducerBatch batch) {
        return client.call(new Produce(section, List.of(batch)))
                .thenApply(produced -> produced.outcomes().get(0).refusal() == null);
    }

    private List<Change> read(ReadOptions options) {
        Reader reader = world.await(client.openReader(options.untilNow()));
        List<Change> changes = new ArrayList<>();
        world.runUntil(() -> {
            for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                changes.addAll(batch.changes());
            }
            return reader.isFinished();
        });
        return changes;
    }
}
