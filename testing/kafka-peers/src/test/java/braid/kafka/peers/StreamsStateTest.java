package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.Program;
import braid.model.Feed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** Runs the {@link ShopApplication} on Braid and on Apache Kafka, with the same records and the same fate. */
class StreamsStateTest extends Peers {
    private static final int PRODUCTS = 40;
    private static final int ORDERS_A_ROUND = 10_000;

    /** So many payments come only in the next round, and need the state that the join had. */
    private static final int UNPAID = 500;

    private final long firstMillis =
            System.currentTimeMillis() - Duration.ofHours(6).toMillis();
    private final List<Program> instances = new ArrayList<>();
    private List<String> clusters;

    @Test
    void countsJoinsWindowsAndAGlobalTableAreAsOnKafkaAfterABackfillACrashAndAMoveOfTasks() throws Exception {
        String kafka = startKafka().address();
        clusters = List.of(kafkaServers(), kafka);
        for (String servers : clusters) {
            createTopics(servers);
        }
        order(0);
        startInstances("first");
        awaitCommits();

        // Without transactions, a crash between commits would count some orders twice, on Kafka too.
        for (Program instance : instances) {
            instance.kill();
        }
        instances.clear();
        expireEverything();
        for (String servers : clusters) {
            try (Admin admin = adminOf(servers)) {
                admin.removeMembersFromConsumerGroup(ShopApplication.ID, new RemoveMembersFromConsumerGroupOptions())
                        .all()
                        .get();
            }
        }
        startInstances("second");
        nodes.kill(0);
        order(1);
        awaitCommits();

        nodes.start(0);
        startInstances("third");
        order(2);
        awaitCommits();

        try (Admin admin = adminOf(kafkaServers())) {
            assertThat(admin.describeConsumerGroups(List.of(ShopApplication.ID))
                            .all()
                            .get()
                            .get(ShopApplication.ID)
                            .members())
                    .hasSize(2)
                    .noneMatch(member -> member.assignment().topicPartitions().isEmpty());
        }
        try (var purged = consumerOf(kafkaServers(), repartitionTopic())) {
            await(
                    "the deletion of repartitioned records",
                    () -> purged.beginningOffsets(purged.assignment()).values().stream()
                            .allMatch(start -> start > 0));
        }
        Map<String, Map<String, String>> results = new HashMap<>();
        for (String topic : ShopApplication.RESULTS) {
            results.put(topic, stateOf(kafkaServers(), topic));
            assertThat(results.get(topic)).as(topic).isEqualTo(stateOf(kafka, topic));
        }
        int orders = 3 * ORDERS_A_ROUND;
        assertThat(results.get("counts").values()).hasSize(PRODUCTS).containsOnly(Integer.toString(orders / PRODUCTS));
        assertThat(results.get("windows").values().stream()
                        .mapToInt(Integer::parseInt)
                        .sum())
                .isEqualTo(orders);
        assertThat(results.get("revenues")).hasSize(PRODUCTS - 1);
        assertThat(results.get("labels").keySet())
                .hasSize(orders)
                .filteredOn(label -> label.endsWith("null"))
                .hasSize(orders / PRODUCTS);
        assertThat(results.get("paid")).hasSize(orders - UNPAID);
    }

    /** Each product gets three names and prices, and the first product's are then deleted. */
    private static void createTopics(String servers) throws Exception {
        createTopic(servers, "orders", 3, Map.of());
        createTopic(servers, "payments", 3, Map.of());
        for (String topic : Stream.concat(Stream.of("names", "prices"), ShopApplication.RESULTS.stream())
                .toList()) {
            createTopic(servers, topic, 3, Map.of("cleanup.policy", "compact"));
        }
        try (var producer = producerOf(servers)) {
            for (String topic : List.of("names", "prices")) {
                for (int i = 0; i <= 3 * PRODUCTS; i++) {
                    var unused = producer.send(new ProducerRecord<>(
                            topic, "product" + i % PRODUCTS, i == 3 * PRODUCTS ? null : topic + i));
                }
            }
        }
    }

    private String repartitionTopic() {
        return braid.await(braid.admin().list()).stream()
                .map(Feed::name)
                .filter(name -> name.endsWith("-repartition"))
                .findFirst()
                .orElseThrow();
    }

    private void order(int round) {
        for (String servers : clusters) {
            try (var producer = producerOf(servers)) {
                for (int i = round * ORDERS_A_ROUND; i < (round + 1) * ORDERS_A_ROUND; i++) {
                    var unused = producer.send(recordOf("orders", i));
                    if (i >= UNPAID) {
                        var unusedToo = producer.send(recordOf("payments", i - UNPAID));
                    }
                }
            }
        }
    }

    private ProducerRecord<String, String> recordOf(String topic, int order) {
        return new ProducerRecord<>(
                topic,
                null,
                firstMillis + order * 500L,
                "customer" + order % 61,
                "product" + order % PRODUCTS + "#" + order);
    }

    /** Starts one on each cluster, with no state on its disk. */
    private void startInstances(String name) throws Exception {
        for (String servers : clusters) {
            instances.add(start(java(
                    "-Djava.io.tmpdir=" + folder,
                    ShopApplication.class.getName(),
                    servers,
                    folder.resolve(name + instances.size()).toString())));
        }
        for (Program instance : instances) {
            await("the " + name + " instance", () -> {
                instance.requireUp();
                return instance.output().contains("The application is RUNNING");
            });
        }
    }

    /** The ends are asked for last, since a commit follows the records that it has led to. */
    private void awaitCommits() throws Exception {
        for (String servers : clusters) {
            try (Admin admin = adminOf(servers)) {
                await("every record to be committed", () -> {
                    for (Program instance : instances) {
                        instance.requireUp();
                    }
                    var committed = admin.listConsumerGroupOffsets(ShopApplication.ID)
                            .partitionsToOffsetAndMetadata()
                            .get();
                    var ends = admin.listOffsets(committed.keySet().stream()
                                    .collect(Collectors.toMap(each -> each, each -> OffsetSpec.latest())))
                            .all()
                            .get();
                    return committed.size() == 4 * 3
                            && ends.entrySet().stream()
                                    .allMatch(end -> committed.get(end.getKey()).offset()
                                            == end.getValue().offset());
                });
            }
        }
    }
}
