package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.local.ClusterPlan;
import braid.wire.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LargeBatchTest {
    @Test
    void aCompressedBatchMayUnpackToMoreThanALogEntry(@TempDir Path folder) throws IOException {
        SimpleRecord[] records = new SimpleRecord[2000];
        Arrays.setAll(
                records,
                i -> new SimpleRecord(
                        1, new byte[1], Bytes.utf8(i + " ".repeat(10_000)).copy()));
        MemoryRecords batch = MemoryRecords.withRecords(Compression.gzip().build(), records);
        assertThat(batch.sizeInBytes()).isLessThan(1 << 20);
        try (TestCluster cluster = new TestCluster(folder, ClusterPlan.of(1).withJavaOptions(List.of("-Xmx1g")));
                Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            cluster.createTable("hashed", 1);
            cluster.braid.await(cluster.braid.admin().createPinnedTable("pinned", 1));
            for (String topic : List.of("hashed", "pinned")) {
                assertThat(wire.produce(topic, batch)).isEqualTo(Errors.NONE);

                assertThat(cluster.readAll(topic))
                        .hasSize(records.length)
                        .allMatch(record -> record.value().startsWith(record.offset() + " "));
            }
        }
    }
}
