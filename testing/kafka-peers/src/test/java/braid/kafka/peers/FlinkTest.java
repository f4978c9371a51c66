package braid.kafka.peers;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Earliest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FlinkTest extends Peers {
    /** The job runs in this JVM, and its functions are copied, so this is how they reach the test. */
    private static final Queue<Integer> SEEN = new ConcurrentLinkedQueue<>();

    /** The manual's start. */
    private OffsetsInitializer start = OffsetsInitializer.offsets(Map.of());

    private Earliest owed = Earliest.YOUNG;

    private static final class Note implements MapFunction<String, String> {
        @Override
        public String map(String value) {
            SEEN.add(Integer.valueOf(value));
            return value;
        }
    }

    @BeforeEach
    void forgetEarlierJobs() {
        SEEN.clear();
    }

    @Test
    void sourceReadsAFeedAndANewJobResumesFromItsCheckpoint() throws Exception {
        start = OffsetsInitializer.earliest(); // Without its checkpoint, the job would start from the beginning.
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

    @Test
    void aJobThatResumesSkipsNothingInAPartitionThatWasEmpty() throws Exception {
        assertThat(resumeAfterAnEmptyPartitionHasLostARecord()).hasStackTraceContaining("TopicAuthorizationException");
        assertThat(SEEN).doesNotContain(51);
    }

    @Test
    void aJobWithTheDefaultStartSkipsNothingInAPartitionThatWasEmpty() throws Exception {
        start = OffsetsInitializer.earliest();
        Throwable failure = resumeAfterAnEmptyPartitionHasLostARecord();
        expectToFail(() -> assertThat(failure).isNotNull());
    }

    @Test
    void aJobWithTheDefaultStartIsToldByAFeedThatOwesItsWholeHistory() throws Exception {
        start = OffsetsInitializer.earliest();
        owed = Earliest.WHOLE;
        assertThat(resumeAfterAnEmptyPartitionHasLostARecord()).hasStackTraceContaining("TopicAuthorizationException");
        assertThat(SEEN).doesNotContain(51);
    }

    /** Returns the job's failure, or null if it reads on. */
    private Throwable resumeAfterAnEmptyPartitionHasLostARecord() throws Exception {
        braid.await(braid.admin().createTable("orders", 200));
        braid.await(braid.admin().createFeed("changes", List.of("orders"), 6));
        braid.await(braid.admin().setEarliest("changes", owed));
        write(0, 1);
        JobClient first = start(new Configuration());
        await(
                "a checkpoint",
                () -> braid.groups()
                        .show("flink")
                        .handle((group, none) -> group != null)
                        .get());
        first.cancel().get();
        first.getJobExecutionResult().exceptionally(cancelled -> null).get();
        write(1, 2); // Its key is in another stream.
        expireEverything();
        write(51, 52);

        JobClient second = start(Configuration.fromMap(
                Map.of("execution.state-recovery.path", lastCheckpoint(), "restart-strategy.type", "none")));
        var ended = second.getJobExecutionResult().handle((result, failed) -> failed);
        await("the later change, or an error", () -> SEEN.contains(51) || ended.isDone());
        Throwable failure = ended.getNow(null);
        if (failure == null) {
            second.cancel().get();
            ended.get();
        }
        return failure;
    }

    private JobClient start(Configuration settings) throws Exception {
        settings.setString("execution.checkpointing.interval", "200 ms");
        settings.setString(
                "execution.checkpointing.dir",
                folder.resolve("checkpoints").toUri().toString());
        settings.setString("execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION");
        for (String part : List.of("rest.bind-address", "jobmanager.bind-host", "taskmanager.bind-host")) {
            settings.setString(part, "127.0.0.1");
        }
        var flink = StreamExecutionEnvironment.createLocalEnvironment(2, settings);
        KafkaSource<String> source = KafkaSource.<String>builder()
                .setBootstrapServers(kafkaServers())
                .setTopics("changes")
                .setGroupId("flink")
                .setStartingOffsets(start)
                .setValueOnlyDeserializer(new SimpleStringSchema())
                .build();
        flink.fromSource(source, WatermarkStrategy.noWatermarks(), "changes")
                .uid("changes")
                .map(new Note())
                .sinkTo(new DiscardingSink<>());
        return flink.executeAsync();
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
