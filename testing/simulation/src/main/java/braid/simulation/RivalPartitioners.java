package braid.simulation;

import static braid.model.Invariants.check;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.config.NodeConfig.Policy;
import braid.link.Futures;
import braid.model.Feed;
import braid.model.KeyRule;
import braid.model.Partitioner;
import braid.simulation.SimCluster.Plan;
import braid.testing.SimHost;
import braid.testing.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;

/**
 * A run in which Kafka producers with different partitioners write the same keys to pinned tables, through any node and under faults.
 *
 * <p>Unless a table ends up taking any partitioner, none of its keys lies in two partitions. Nor may a table end so if it has only
 * had one stock partitioner, or had enough keys of one before the faults began.
 */
final class RivalPartitioners {
    private static final long STORM_MICROS = 4_000_000;
    private static final int KEYS = 3 * KeyRule.FIRST_KEYS;

    private final World world;
    private final RandomGenerator random;
    private final SimCluster cluster;
    private final Faults faults;
    private final List<SimHost> clients = new ArrayList<>();
    private int unanswered;

    private RivalPartitioners(long seed, Consumer<String> story) {
        world = new World(seed);
        random = world.random();
        cluster = new SimCluster(
                world, new Plan(random.nextInt(3, 6), 2, Policy.DEFAULT, Simulation.tuning(600, 3, 500, 20_000, 0, 0)));
        faults = new Faults(
                cluster, false, clients, line -> story.accept("%6d ms  %s".formatted(world.nowMicros() / 1000, line)));
    }

    /** Throws an {@link AssertionError} if a promise is broken. */
    static void run(long seed, Consumer<String> story) {
        new RivalPartitioners(seed, story).run();
    }

    private void run() {
        List<Topic> topics = IntStream.range(0, 6).mapToObj(Topic::new).toList();
        cluster.await("the cluster to form", cluster::isHealthy, cluster::toString);
        topics.stream().filter(topic -> topic.hasHeadStart).forEach(Topic::writeFirstKeys);
        world.runFor(1_000_000);

        for (Topic topic : topics) {
            for (int writes = random.nextInt(5, 60); writes > 0; writes--) {
                world.schedule(random.nextLong(STORM_MICROS), topic::writeAnyKey);
            }
        }
        for (int strikes = random.nextInt(3, 12); strikes > 0; strikes--) {
            world.schedule(random.nextLong(STORM_MICROS), faults::strike);
        }
        world.runFor(STORM_MICROS);
        faults.heal();
        cluster.await("every replica to catch up", cluster::isHealthy, cluster::toString);
        cluster.await("every write to be answered", () -> unanswered == 0, cluster::toString);
        BraidClient client = cluster.client(cluster.newHost("reader"));
        topics.forEach(topic -> topic.verify(client));
    }

    private final class Topic {
        final boolean hasHeadStart = random.nextBoolean();
        private final int partitions = random.nextInt(2, 6);
        private final StockHash first = cluster.pick(List.of(StockHash.JAVA, StockHash.LIBRDKAFKA, StockHash.SARAMA));
        private final StockHash second = cluster.pick(List.of(StockHash.values()));
        private final SimKafkaClient producers = new SimKafkaClient(cluster, cluster.newHost("producers"));
        private final Set<String> acknowledged = new HashSet<>();
        private final String name;

        Topic(int number) {
            name = "events" + number;
            clients.add(producers.host);
            world.await(cluster.operator.admin().createPinnedTable(name, partitions));
        }

        void writeFirstKeys() {
            IntStream.range(0, KeyRule.FIRST_KEYS).forEach(key -> write(first, "key" + key));
            cluster.await("the first keys to be saved", () -> unanswered == 0, cluster::toString);
        }

        /** The second producer writes seldom, so that it meets the rule in every state. */
        void writeAnyKey() {
            write(random.nextInt(12) == 0 ? second : first, "key" + random.nextInt(KEYS));
        }

        private void write(StockHash hash, String key) {
            unanswered++;
            producers.host.loop().execute(() -> attempt(hash, key));
        }

        private void attempt(StockHash hash, String key) {
            Futures.whenDone(
                    producers.host.loop(),
                    producers
                            .producePlainly(producers.anyNode(), name, hash.partitionOf(key, partitions), List.of(key))
                            .thenApply(answer -> SimKafkaClient.unlessRetriable(answer.errorCode())),
                    error -> {
                        unanswered--;
                        if (error == Errors.NONE) {
                            acknowledged.add(key);
                        } else {
                            check(
                                    error == Errors.INVALID_RECORD && hash != first,
                                    "A good key was refused",
                                    name,
                                    key,
                                    error);
                        }
                    },
                    refusal -> producers.host.loop().schedule(SimKafkaClient.BACKOFF_MICROS, () -> attempt(hash, key)));
        }

        void verify(BraidClient client) {
            Map<String, Set<Integer>> places = new HashMap<>();
            try (Reader reader =
                    world.await(client.openReader(ReadOptions.feed(name).untilNow()))) {
                cluster.await("a reader to reach the end", () -> take(reader, places), cluster::toString);
            }
            check(places.keySet().containsAll(acknowledged), "An acknowledged key is missing", name);
            Feed table = world.await(client.describe(name));
            if (table.partitioner() == Partitioner.ANY) {
                check(!hasHeadStart && first != second, "A table gave up its partitioner", name);
            } else {
                places.forEach(
                        (key, found) -> check(found.size() == 1, "A key lies in two partitions", name, key, found));
            }
        }

        private boolean take(Reader reader, Map<String, Set<Integer>> places) {
            for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
                batch.changes()
                        .forEach(change -> places.computeIfAbsent(change.keyText(), key -> new HashSet<>())
                                .add(change.partition()));
            }
            return reader.isFinished();
        }
    }
}
