package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.CompactedProtocol.ReadCompacted;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.errors.StreamsException;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.KTable;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.state.Stores;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamsTest extends Peers {
    private static final int KEYS = 1000;

    /** Hashed tables match whichever client writes them. Pinned ones match if their producers partition alike. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void joinOfTwoTablesMatchesEveryKey(boolean pinned) throws Exception {
        if (pinned) {
            createTopics(6, "customers", "orders", "joined");
        } else {
            List.of("customers", "orders", "joined")
                    .forEach(name -> braid.await(braid.admin().createTable(name, 4096, "", 6)));
        }
        Map<String, String> expected = new HashMap<>();
        try (var producer = producer()) {
            for (int key = 0; key < KEYS; key++) {
                var unused = producer.send(new ProducerRecord<>("customers", "k" + key, "name" + key));
                var unusedPut = pinned
                        ? producer.send(new ProducerRecord<>("orders", "k" + key, "order" + key))
                        : braid.writer().put("orders", "k" + key, "order" + key);
                expected.put("k" + key, "name" + key + " order" + key);
            }
        }
        braid.await(braid.writer().flush());

        StreamsBuilder builder = new StreamsBuilder();
        // An outer join writes something for every key, so one whose halves never meet shows as a wrong value.
        table(builder, "customers")
                .outerJoin(table(builder, "orders"), (name, order) -> name + " " + order)
                .toStream()
                .to("joined");
        List<ConsumerRecord<String, String>> results = new ArrayList<>();
        try (KafkaStreams streams = streams(builder.build());
                var consumer = consumerOf(kafkaServers(), "joined")) {
            streams.start();
            await("a result for each input", () -> {
                assertThat(streams.state().hasStartedOrFinishedShuttingDown()).isFalse();
                consumer.poll(Duration.ofMillis(100)).forEach(results::add);
                return results.size() >= 2 * KEYS;
            });
        }
        Map<String, String> joined = new HashMap<>();
        results.forEach(result -> joined.put(result.key(), result.value()));
        assertThat(joined).isEqualTo(expected);
    }

    /** A window drops a record that comes too long after a later one of its partition, whatever their keys. */
    @Test
    void windowsCountEveryRecordOfABackfill() throws Exception {
        int sales = 100_000;
        createTopics(6, "sales");
        long now = System.currentTimeMillis();
        try (var producer = producer()) {
            for (int sale = 0; sale < sales; sale++) {
                var unused = producer.send(
                        new ProducerRecord<>("sales", null, now - (sales - sale) * 500L, "store" + sale % 60, "v"));
            }
        }
        AtomicInteger read = new AtomicInteger();
        AtomicInteger counted = new AtomicInteger();
        StreamsBuilder builder = new StreamsBuilder();
        Duration minute = Duration.ofMinutes(1);
        builder.<String, String>stream("sales")
                .peek((store, sale) -> read.incrementAndGet())
                .groupByKey()
                .windowedBy(TimeWindows.ofSizeWithNoGrace(minute))
                .count(Materialized.<String, Long>as(Stores.inMemoryWindowStore("counts", minute, minute, false))
                        .withLoggingDisabled()
                        .withCachingDisabled())
                .toStream()
                .foreach((window, count) -> counted.incrementAndGet());

        try (KafkaStreams streams = streams(builder.build())) {
            streams.start();
            await("every sale to be read", () -> read.get() >= sales);
        }

        assertThat(counted).hasValue(sales);
    }

    /** The changelogs of joins and windows expire like this one. */
    @Test
    void anInstanceWhosePlaceInAChangelogHasExpiredRebuildsItsStore() throws Exception {
        createTopics(1, "orders");
        assertThat(countAnOrderIn("first")).isEqualTo(1);
        assertThat(countAnOrderIn("second")).isEqualTo(2);
        Feed changelog = braid.await(braid.describe("shop-counts-changelog"));
        setRetention(Duration.ofSeconds(2));
        var secondRecord = new ReadCompacted(changelog.id(), 0, 1);
        await(
                "the expiry",
                () -> braid.call(secondRecord)
                        .handle((page, refusal) -> page == null && Futures.isRefusal(refusal, ErrorCode.CURSOR_EXPIRED))
                        .join());
        setRetention(Duration.ofDays(1));
        assertThat(countAnOrderIn("second")).isEqualTo(3);
        assertThat(countAnOrderIn("first")).isEqualTo(4);
    }

    private long countAnOrderIn(String stateFolder) throws Exception {
        CompletableFuture<Long> count = new CompletableFuture<>();
        StreamsBuilder builder = new StreamsBuilder();
        builder.<String, String>stream("orders")
                .groupByKey()
                .count(Materialized.<String, Long>as(Stores.persistentKeyValueStore("counts"))
                        .withLoggingEnabled(Map.of("cleanup.policy", "compact,delete"))
                        .withCachingDisabled())
                .toStream()
                .foreach((key, orders) -> count.complete(orders));
        try (KafkaStreams streams = streams(builder.build(), stateFolder);
                var producer = producer()) {
            streams.setUncaughtExceptionHandler(failure -> {
                count.completeExceptionally(failure);
                return StreamThreadExceptionResponse.SHUTDOWN_CLIENT;
            });
            producer.send(new ProducerRecord<>("orders", "key", "order")).get();
            streams.start();
            return count.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
        }
    }

    /** A global table has no changelog, and nor has one that is optimized to use its source. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTableIsNotRestoredFromATopicThatHasLostRows(boolean global) throws Exception {
        createTopics(1, "customers");
        try (var producer = producer()) {
            producer.send(new ProducerRecord<>("customers", "k", "name")).get();
        }
        expireEverything();
        StreamsBuilder builder = new StreamsBuilder();
        if (global) {
            builder.globalTable("customers", Materialized.as(Stores.inMemoryKeyValueStore("customers")));
        } else {
            builder.table("customers", Materialized.as(Stores.inMemoryKeyValueStore("customers")));
        }

        assertThat(failureOf(builder)).hasStackTraceContaining("Not authorized to access topics: [customers]");
    }

    /** Returns what stops an optimized application, or null if it gets to run. */
    private Throwable failureOf(StreamsBuilder builder) throws Exception {
        Properties optimized = new Properties();
        optimized.setProperty("topology.optimization", "all");
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        try (KafkaStreams streams = streams(builder.build(optimized))) {
            streams.setUncaughtExceptionHandler(thrown -> {
                failure.complete(thrown);
                return StreamThreadExceptionResponse.SHUTDOWN_CLIENT;
            });
            streams.start();
            await("its start or its failure", () -> failure.isDone() || streams.state() == KafkaStreams.State.RUNNING);
            return failure.getNow(null);
        } catch (StreamsException atTheStart) {
            return atTheStart;
        }
    }

    private static KTable<String, String> table(StreamsBuilder builder, String topic) {
        return builder.table(
                topic,
                Materialized.<String, String>as(Stores.inMemoryKeyValueStore(topic))
                        .withLoggingDisabled()
                        .withCachingDisabled());
    }

    private KafkaStreams streams(Topology topology) {
        return streams(topology, "state");
    }

    private KafkaStreams streams(Topology topology, String stateFolder) {
        return new KafkaStreams(
                topology,
                new StreamsConfig(Map.of(
                        "application.id",
                        "shop",
                        "bootstrap.servers",
                        kafkaServers(),
                        "state.dir",
                        folder.resolve(stateFolder).toString(),
                        "group.instance.id",
                        "only",
                        "default.key.serde",
                        Serdes.StringSerde.class,
                        "default.value.serde",
                        Serdes.StringSerde.class)));
    }
}
