package braid.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;

import braid.kafka.Batches;
import braid.kafka.TestCluster;
import braid.kafka.Wire;
import braid.local.ClusterPlan;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeclaredSizesTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = new TestCluster(folder, ClusterPlan.of(3).withJavaOptions(List.of("-Xmx256m")));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
                    bare-snappy-block, SNAPPY, f0ffffff07 00 61
                    framed-snappy-block, SNAPPY, 82534e4150505900 00000001 00000001 00000007 f0ffffff07 00 61
                    snappy-frame, SNAPPY, 82534e4150505900 00000001 00000001 1fffffff 00
                    zstd-window, ZSTD, 28b52ffd 00 a0 090000 61
                    zstd-content, ZSTD, 28b52ffd a0 f0ffff7f 090000 61
                    lz4-block, LZ4, 04224d18 60 70 73 f0ffff7f 00
                    record, NONE, e0ffffff0f 00 00 00
                    key, NONE, 10 00 00 00 e0ffffff0f
                    headers, NONE, 16 00 00 00 02 6b 01 e0ffffff0f
                    """)
    void sizeThatABatchOnlyDeclaresIsRefused(String topic, CompressionType codec, String body) throws Exception {
        cluster.createTable(topic, 1);
        byte[] bytes = HexFormat.of().parseHex(body.replace(" ", ""));
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            assertThat(wire.produce(topic, Batches.of(codec, 1, bytes))).isEqualTo(Errors.INVALID_RECORD);
            assertThat(wire.produce(topic, Wire.batch(wire.newProducer(), 0, 0, "value")))
                    .isEqualTo(Errors.NONE);
        }
        assertThat(cluster.readAll(topic)).hasSize(20);
    }
}
