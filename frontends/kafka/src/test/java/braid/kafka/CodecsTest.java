package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compressed batches at real nodes. */
class CodecsTest {
    /** Its nodes cannot load native code from their temporary folder, as when that is mounted noexec. */
    private static TestCluster hardened;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        Path noFolder = Files.createFile(folder.resolve("tmp"));
        hardened = new TestCluster(folder, ClusterPlan.of(3).withJavaOptions(List.of("-Djava.io.tmpdir=" + noFolder)));
    }

    @AfterAll
    static void stop() {
        hardened.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"gzip", "snappy", "lz4", "zstd"})
    void batchesOfTheJavaClientAndOfKcatAreSavedWithoutATemporaryFolder(String codec, @TempDir Path folder)
            throws Exception {
        hardened.createTable(codec, 1);
        List<String> values =
                IntStream.range(0, 20_000).mapToObj(i -> "value number " + i).toList();
        try (var producer = hardened.producer("compression.type", codec, "batch.size", 200_000)) {
            values.subList(0, 10_000).forEach(value -> {
                var unused = producer.send(new ProducerRecord<>(codec, "key", value));
            });
        }
        assertThat(hardened.readAll(codec)).hasSize(10_000);

        Path lines = Files.write(folder.resolve("lines"), values.subList(10_000, 20_000));
        Finished kcat = Finished.run(Programs.kcat(
                "-b", hardened.servers(), "-P", "-t", codec, "-k", "key", "-z", codec, "-l", lines.toString()));
        assertThat(kcat.status()).as(kcat.output()).isZero();
        assertThat(hardened.readAll(codec)).map(ConsumerRecord::value).isEqualTo(values);
    }
}
