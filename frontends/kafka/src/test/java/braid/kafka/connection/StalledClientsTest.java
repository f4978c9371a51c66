package braid.kafka.connection;

import static org.assertj.core.api.Assertions.assertThat;

import braid.kafka.TestCluster;
import braid.kafka.Wire;
import braid.local.ClusterPlan;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients that stop half way cost a node a bounded amount, and the others go on. */
final class StalledClientsTest {
    private static final int CHANGES = 20;
    private static final int VALUE_BYTES = 1_000_000;
    private static final int LARGE_BYTES = 7 << 20;

    private final List<Wire> wires = new ArrayList<>();
    private TestCluster cluster;

    @BeforeEach
    void start(@TempDir Path folder) {
        cluster = new TestCluster(folder, ClusterPlan.of(3).withJavaOptions(List.of("-Xms224m", "-Xmx512m")));
        cluster.createTable("large", 1);
    }

    @AfterEach
    void stop() throws IOException {
        for (Wire wire : wires) {
            wire.close();
        }
        cluster.close();
    }

    @Test
    void consumersThatTakeNoRepliesAreDroppedAndAnotherMissesNothing() throws IOException {
        for (int i = 0; i < CHANGES; i++) {
            cluster.braid.await(cluster.braid.writer().put("large", "k", "v".repeat(VALUE_BYTES)));
        }
        Wire healthy = connect();
        readAll(healthy);

        // Together they ask for far more than their sockets' buffers take.
        int fetches = 16;
        List<Wire> stalled = new ArrayList<>();
        for (int i = 0; i < 150; i++) {
            Wire wire = connect();
            stalled.add(wire);
            for (int fetch = 0; fetch < fetches; fetch++) {
                wire.send(Wire.fetchOf("large", 0, LARGE_BYTES), 12);
            }
        }
        TestCluster.await("a stalled consumer to be dropped", () -> cluster.hasLogged(0, "did not take its reply"));
        readAll(healthy);

        for (Wire wire : stalled) {
            wire.close();
        }
        TestCluster.await("whole answers", () -> {
            try {
                return healthy.fetch("large", 0, LARGE_BYTES).records().sizeInBytes() > 2 * VALUE_BYTES;
            } catch (IOException lost) {
                throw new AssertionError(lost);
            }
        });
    }

    @Test
    void producersThatStopWithinARequestAreDroppedAndAnotherIsServed() throws IOException {
        Wire healthy = connect();
        byte[] unfinished = ByteBuffer.allocate(LARGE_BYTES).putInt(LARGE_BYTES).array();
        Wire first = connect();
        first.socket.getOutputStream().write(unfinished);
        for (int i = 0; i < 40; i++) {
            connect().socket.getOutputStream().write(unfinished);
        }
        assertThat(first.socket.getInputStream().read()).isEqualTo(-1);
        assertThat(healthy.produce("large", Wire.batch(healthy.newProducer(), 0, 0, "v".repeat(50_000))))
                .isEqualTo(Errors.NONE);
    }

    @Test
    void clientsWhoseLargeRequestsWaitAreDroppedAndAnotherIsServed() throws IOException {
        FetchRequestData waitsForAChange = Wire.fetchOf("large", 0, 1);
        waitsForAChange.unknownTaggedFields().add(new RawTaggedField(99, new byte[LARGE_BYTES]));
        for (int i = 0; i < 40; i++) {
            connect().send(waitsForAChange, 12);
        }
        TestCluster.await("a refusal", () -> cluster.hasLogged(0, "its requests were waiting"));

        Wire healthy = connect();
        assertThat(healthy.produce("large", Wire.batch(healthy.newProducer(), 0, 0, "v".repeat(50_000))))
                .isEqualTo(Errors.NONE);
        for (Wire wire : wires) {
            wire.close();
        }
        TestCluster.await("room for a large request", () -> {
            try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
                wire.call(waitsForAChange, 12);
                return true;
            } catch (IOException refused) {
                return false;
            }
        });
    }

    private Wire connect() throws IOException {
        Wire wire = new Wire(cluster.nodes.kafkaAddress(0));
        wires.add(wire);
        return wire;
    }

    private static void readAll(Wire wire) throws IOException {
        for (long next = 0; next < CHANGES; ) {
            for (var batch :
                    ((MemoryRecords) wire.fetch("large", next, LARGE_BYTES).records()).batches()) {
                assertThat(next).isBetween(batch.baseOffset(), batch.lastOffset());
                next = batch.nextOffset();
            }
        }
    }
}
