package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.KafkaSourceBuilder;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.apache.flink.streaming.api.functions.windowing.WindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.TumblingEventTimeWindows;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class FlinkTest extends Peers {
    /** The job runs in this JVM, and its functions are copied, so this is how they reach the test. */
    private static final Queue<Integer> SEEN = new ConcurrentLinkedQueue<>();

    private static final class Note implements MapFunction<String, String> {
        @Override
        public String map(String value) {
            SEEN.add(Integer.valueOf(value));
            return value;
        }
    }

    private static final int SALES = 240_000;
    private static final int STORES = 60;
    private static final Map<String, Long> WINDOWS = new ConcurrentHashMap<>();
    private static final CompletableFuture<Void> HALF_READ = new CompletableFuture<>();

    /** Fails its job once, in the middle of the sales. */
    private static final class Crash implements MapFunction<String, Integer> {
        @Override
        public Integer map(String sale) {
            if (Integer.parseInt(sale) == SALES / 2 && HALF_READ.complete(null)) {
                throw new IllegalStateException("The planned crash");
            }
            return Integer.parseInt(sale) % STORES;
        }
    }

    private static final class Count implements WindowFunction<Integer, Long, Integer, TimeWindow> {
        @Override
        public void apply(Integer store, TimeWindow window, Iterable<Integer> sales, Collector<Long> results) {
            WINDOWS.put(
                    store + " " + window,
                    StreamSupport.stream(sales.spliterator(), false).count());
        }
    }

    /** A window drops a record that comes after a later one of its partition. */
    @Test
    void windowsCountEveryRecordOfABackfillThroughACrashOfTheJobAndOfANode() throws Exception {
        createTopic(kafkaServers(), "sales", 4, Map.of("retention.ms", "-1"));
        long first = System.currentTimeMillis() - SALES * 500L;
        try (var producer = producer()) {
            for (int sale = 0; sale < SALES; sale++) {
                var unused = producer.send(
                        new ProducerRecord<>("sales", null, first + sale * 500L, "store" + sale % STORES, "" + sale));
            }
        }
        expireEverything();
        CompletableFuture<Void> killed = HALF_READ.thenRun(() -> nodes.kill(0));

        var flink = environment(new Configuration());
        flink.fromSource(
                        sourceOf("sales")
                                .setBounded(OffsetsInitializer.latest())
                                .build(),
                        WatermarkStrategy.forMonotonousTimestamps(),
                        "sales")
                .map(new Crash())
                .keyBy(store -> store)
                .window(TumblingEventTimeWindows.of(Duration.ofMinutes(1)))
                .apply(new Count())
                .sinkTo(new DiscardingSink<>());
        flink.executeAsync().getJobExecutionResult().get(PATIENCE.toSeconds(), TimeUnit.SECONDS);

        assertThat(killed).isCompleted();
        assertThat(WINDOWS.values().stream().mapToLong(Long::longValue).sum()).isEqualTo(SALES);
    }

    @Test
    void sourceReadsAFeedAndANewJobResumesFromItsCheckpoint() throws Exception {
        braid.await(braid.admin().createTable("orders", 200));
        braid.await(braid.admin().createFeed("changes", List.of("orders"), 6));
        write(0, 1000);
        JobClient first = start(new Configuration());
        await("the first changes", () -> SEEN.size() >= 1000);
        // Flink commits offsets when a checkpoint is complete.
        await(
                "a checkpoint after them",
                () -> braid.groups()
                        .show("flink")
                        .handle((group, none) -> group != null
                                && group.streams().stream()
                                                .mapToLong(stream -> stream.offset())
                                                .sum()
                                        == 1000)
                        .get());
        first.cancel().get();
        first.getJobExecutionResult().exceptionally(cancelled -> null).get();
        assertThat(SEEN).containsExactlyInAnyOrderElementsOf(range(0, 1000));

        SEEN.clear();
        nodes.kill(0);
        write(1000, 2000);
        braid.await(braid.admin().resize("changes", 2));
        write(2000, 3000);
        JobClient second = start(Configuration.fromMap(Map.of("execution.state-recovery.path", lastCheckpoint())));
        await("the later changes", () -> SEEN.size() >= 2000);
        second.cancel().get();
        second.getJobExecutionResult().exceptionally(cancelled -> null).get();
        assertThat(SEEN).containsExactlyInAnyOrderElementsOf(range(1000, 3000));
        for (int key = 0; key < 50; key++) {
            int remainder = key;
            assertThat(SEEN.stream().filter(value -> value % 50 == remainder)).isSorted();
        }
    }

    /** Without a checkpoint, the job would start from the beginning. */
    private JobClient start(Configuration settings) throws Exception {
        var flink = environment(settings);
        flink.fromSource(sourceOf("changes").build(), WatermarkStrategy.noWatermarks(), "changes")
                .uid("changes")
                .map(new Note())
                .sinkTo(new DiscardingSink<>());
        return flink.executeAsync();
    }

    private StreamExecutionEnvironment environment(Configuration settings) {
        settings.setString("execution.checkpointing.interval", "200 ms");
        settings.setString(
                "execution.checkpointing.dir",
                folder.resolve("checkpoints").toUri().toString());
        settings.setString("execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION");
        for (String part : List.of("rest.bind-address", "jobmanager.bind-host", "taskmanager.bind-host")) {
            settings.setString(part, "127.0.0.1");
        }
        return StreamExecutionEnvironment.createLocalEnvironment(2, settings);
    }

    private KafkaSourceBuilder<String> sourceOf(String topic) {
        return KafkaSource.<String>builder()
                .setBootstrapServers(kafkaServers())
                .setTopics(topic)
                .setGroupId("flink")
                .setStartingOffsets(OffsetsInitializer.earliest())
                .setValueOnlyDeserializer(new SimpleStringSchema());
    }

    private String lastCheckpoint() throws IOException {
        try (Stream<Path> files = Files.walk(folder.resolve("checkpoints"))) {
            return files.filter(file -> file.endsWith("_metadata"))
                    .max(Comparator.comparingLong(file -> file.toFile().lastModified()))
                    .orElseThrow()
                    .toUri()
                    .toString();
        }
    }

    private void write(int first, int end) {
        for (int value : range(first, end)) {
            var unused = braid.writer().put("orders", "k" + value % 50, Integer.toString(value));
        }
        braid.await(braid.writer().flush());
    }

    private static List<Integer> range(int first, int end) {
        return IntStream.range(first, end).boxed().toList();
    }
}
