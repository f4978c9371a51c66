package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Three node processes, with a native client and stock Kafka clients. */
public final class TestCluster implements AutoCloseable {
    public static final Duration PATIENCE = Duration.ofSeconds(90);

    public final LocalCluster nodes;
    public final BraidClient braid;

    TestCluster(Path folder) {
        this(folder, Map.of());
    }

    public TestCluster(Path folder, Map<String, String> settings) {
        this(folder, ClusterPlan.of(3).withSettings(settings));
    }

    public TestCluster(Path folder, ClusterPlan plan) {
        nodes = LocalCluster.up(folder.resolve("cluster"), plan);
        braid = BraidClient.builder().servers(nodes.servers()).timeout(PATIENCE).build();
        braid.await(braid.admin().awaitReady());
    }

    public static void await(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(deadline - System.nanoTime()).as("time left for " + what).isPositive();
            LockSupport.parkNanos(20_000_000);
        }
    }

    public static List<ConsumerRecord<String, String>> take(KafkaConsumer<String, String> consumer, int atLeast) {
        List<ConsumerRecord<String, String>> records = new ArrayList<>();
        await(atLeast + " records", () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(records::add);
            return records.size() >= atLeast;
        });
        return records;
    }

    public String servers() {
        return IntStream.range(0, nodes.size()).mapToObj(nodes::kafkaAddress).collect(Collectors.joining(","));
    }

    public boolean hasLogged(int node, String text) {
        try {
            return Files.readString(nodes.log(node)).contains(text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void createTable(String name, int streams) {
        braid.await(braid.admin().createTable(name, 200, "", streams));
    }

    /** Saves the values from {@code first} up to {@code end}, under 50 keys. */
    public void write(String table, int first, int end) {
        for (int i = first; i < end; i++) {
            var unused = braid.writer().put(table, "k" + i % 50, Integer.toString(i));
        }
        braid.await(braid.writer().flush());
    }

    public KafkaProducer<String, String> producer(Object... settings) {
        return new KafkaProducer<>(settings(settings), new StringSerializer(), new StringSerializer());
    }

    public KafkaConsumer<String, String> consumer(Object... settings) {
        return new KafkaConsumer<>(settings(settings), new StringDeserializer(), new StringDeserializer());
    }

    public Admin admin() {
        return Admin.create(settings());
    }

    /** Reads a topic from its start to its present end. */
    public List<ConsumerRecord<String, String>> readAll(String topic) {
        try (var consumer = consumer()) {
            List<TopicPartition> partitions = consumer.partitionsFor(topic).stream()
                    .map(partition -> new TopicPartition(topic, partition.partition()))
                    .toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            return take(consumer, (int) consumer.endOffsets(partitions).values().stream()
                    .mapToLong(Long::longValue)
                    .sum());
        }
    }

    @Override
    public void close() {
        braid.abort();
        nodes.close();
    }

    private Map<String, Object> settings(Object... namesAndValues) {
        Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", servers()));
        for (int i = 0; i < namesAndValues.length; i += 2) {
            settings.put((String) namesAndValues[i], namesAndValues[i + 1]);
        }
        return settings;
    }
}
