package braid.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import braid.kafka.TestCluster;
import braid.kafka.Wire;
import braid.local.ClusterPlan;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.wire.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What producers with acks=0 have sent when they exit. */
final class LeftoversTest {
    private static final int PRODUCERS = 500;
    private static final int REQUESTS = 150;
    private static final byte[] VALUE = new byte[250];

    private final List<Wire> wires = new ArrayList<>();

    @AfterEach
    void close() throws IOException {
        for (Wire wire : wires) {
            wire.close();
        }
    }

    @Test
    void aFloodOfProducersThatExitIsSavedWhole(@TempDir Path folder) throws IOException {
        try (var cluster = new TestCluster(
                folder,
                ClusterPlan.of(1)
                        .withSettings(Map.of("max.connections", "" + (PRODUCERS + 20)))
                        .withJavaOptions(List.of("-Xms224m", "-Xmx256m")))) {
            cluster.createTable("flood", 1);
            // Each producer's requests fit into the node's socket, so its close gets there at once.
            List<byte[]> sent = IntStream.range(0, PRODUCERS)
                    .mapToObj(LeftoversTest::requestsOf)
                    .toList();
            for (int i = 0; i < PRODUCERS; i++) {
                wires.add(new Wire(cluster.nodes.kafkaAddress(0)));
                wires.get(i).socket.getOutputStream().write(sent.get(i));
                wires.get(i).socket.shutdownOutput();
            }

            int all = PRODUCERS * REQUESTS;
            List<String> keys = new ArrayList<>();
            try (var consumer = cluster.consumer()) {
                consumer.assign(List.of(new TopicPartition("flood", 0)));
                consumer.seekToBeginning(consumer.assignment());
                while (keys.size() < all) {
                    assertThat(cluster.hasLogged(0, "Closing stalled"))
                            .as("an eviction")
                            .isFalse();
                    TestCluster.take(consumer, 1).forEach(record -> keys.add(record.key()));
                }
            }
            assertThat(new HashSet<>(keys).size()).isEqualTo(all).isEqualTo(keys.size());
            for (Wire wire : wires) {
                assertThat(wire.socket.getInputStream().read()).isEqualTo(-1);
            }
        }
    }

    /** The producer cannot be told, as on Apache Kafka. */
    @Test
    void aRefusedWriteLeavesTheConnectionOpenAndTheDoctorWarns(@TempDir Path folder) throws IOException {
        try (var cluster = new TestCluster(folder, ClusterPlan.of(1))) {
            BooleanSupplier warns = () -> cluster.braid.await(cluster.braid.call(new Diagnose())).findings().stream()
                    .anyMatch(finding -> finding.ailment() == Ailment.RECORDS_DROPPED);
            assertThat(warns.getAsBoolean()).isFalse();
            wires.add(new Wire(cluster.nodes.kafkaAddress(0)));

            wires.get(0).send(write(0, "for a table that is not there"), 9);

            assertThat(wires.get(0).newProducer()).isNotNegative();
            TestCluster.await("the doctor's warning", warns);
            assertThat(cluster.hasLogged(0, "may have lost records")).isTrue();
        }
    }

    @Test
    void onlyAWriteWithoutAcksIsTakenForOneHoweverLittleOfItHasCome() {
        for (short version = 3; version <= 12; version++) {
            for (String client : new String[] {null, "", "some-client"}) {
                for (int acks = -1; acks <= 1; acks++) {
                    var header = new RequestHeader(ApiKeys.PRODUCE, version, client, 0);
                    ByteBuffer request =
                            RequestUtils.serialize(header.data(), header.headerVersion(), write(acks, "k"), version);
                    assertThat(WriteHead.hasNoAcks(request)).isEqualTo(acks == 0);
                    int needed = 14 + (client == null ? 0 : client.length());
                    for (int length = request.limit(); length >= 0; length--) {
                        assertThat(WriteHead.hasNoAcks(request.limit(length))).isEqualTo(acks == 0 && length >= needed);
                    }
                }
            }
        }
    }

    @Test
    void theStartOfAWriteNamesItsTopicOrNone() {
        for (short version = 3; version <= 12; version++) {
            var header = new RequestHeader(ApiKeys.PRODUCE, version, "some-client", 0);
            byte[] request = Utils.toArray(
                    RequestUtils.serialize(header.data(), header.headerVersion(), write(1, "k"), version));
            assertThat(WriteHead.firstTopicOf(Arrays.copyOf(request, 50))).isEqualTo("flood");
            for (int length = 0; length < 50; length++) {
                assertThat(WriteHead.firstTopicOf(Arrays.copyOf(request, length)))
                        .isIn("flood", null);
            }
        }
    }

    private static byte[] requestsOf(int producer) {
        short version = (short) (producer % 2 == 0 ? 7 : 9);
        var header = new RequestHeader(ApiKeys.PRODUCE, version, "test", 0);
        ByteBuffer all = ByteBuffer.allocate(64 << 10);
        for (int i = 0; i < REQUESTS; i++) {
            ByteBuffer request = RequestUtils.serialize(
                    header.data(), header.headerVersion(), write(0, producer + "-" + i), version);
            all.putInt(request.remaining()).put(request);
        }
        return Arrays.copyOf(all.array(), all.position());
    }

    private static ProduceRequestData write(int acks, String key) {
        var record = new SimpleRecord(0, Bytes.utf8(key).copy(), VALUE);
        var data = new PartitionProduceData().setRecords(MemoryRecords.withRecords(Compression.NONE, record));
        var request = new ProduceRequestData().setAcks((short) acks).setTimeoutMs(30_000);
        request.topicData().add(new TopicProduceData().setName("flood").setPartitionData(List.of(data)));
        return request;
    }
}
