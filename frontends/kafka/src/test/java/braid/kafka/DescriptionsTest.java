package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.Test;

/** What Kafka's administrative requests say of a cluster, and what a client hears that Braid cannot serve. */
class DescriptionsTest extends ClusterFixture {
    @Test
    void partitionsListTheirShardsReplicasAndWhichOfThemAreInSync() {
        cluster.createTable("copied", 4);
        awaitReplicas("copied", 3, List.of());

        cluster.nodes.kill(2);
        awaitReplicas("copied", 2, List.of(2));
        assertThat(metadata().brokers()).hasSize(2);

        cluster.nodes.start(2);
        awaitReplicas("copied", 3, List.of());
        TestCluster.await("three brokers", () -> metadata().brokers().size() == 3);
    }

    @Test
    void newTopicIsReportedAsItIsLaterDescribed() throws Exception {
        try (var admin = cluster.admin()) {
            List<NewTopic> topic = List.of(new NewTopic("made", Optional.empty(), Optional.empty()));
            var checked = admin.createTopics(topic, new CreateTopicsOptions().validateOnly(true));
            checked.all().get();
            var created = admin.createTopics(topic);
            created.all().get();
            var resource = new ConfigResource(ConfigResource.Type.TOPIC, "made");
            var settings = admin.describeConfigs(List.of(resource)).all().get().get(resource);

            assertThat(settings.get("min.insync.replicas").value()).isEqualTo("2");
            assertThat(settings.entries()).noneMatch(entry -> entry.type() == ConfigEntry.ConfigType.UNKNOWN);
            for (var result : List.of(checked, created)) {
                assertThat(result.numPartitions("made").get())
                        .isEqualTo(cluster.braid
                                .await(cluster.braid.describe("made"))
                                .streams());
                assertThat(result.replicationFactor("made").get()).isEqualTo(3);
                assertThat(result.config("made").get().entries())
                        .hasSameSizeAs(settings.entries())
                        .allMatch(entry ->
                                entry.value().equals(settings.get(entry.name()).value()));
            }
        }
    }

    @Test
    void listOfGroupsShowsARebalance() throws Exception {
        cluster.createTable("shared", 1);
        try (var member = cluster.consumer("group.id", "sharing");
                Wire any = new Wire(cluster.nodes.kafkaAddress(0))) {
            member.subscribe(List.of("shared"));
            TestCluster.await(
                    "an assignment",
                    () -> member.poll(Duration.ofMillis(50)).isEmpty()
                            && !member.assignment().isEmpty());
            var found = (FindCoordinatorResponseData) any.call(new FindCoordinatorRequestData().setKey("sharing"), 3);
            var join = new JoinGroupRequestData()
                    .setGroupId("sharing")
                    .setProtocolType("consumer")
                    .setSessionTimeoutMs(60_000)
                    .setRebalanceTimeoutMs(60_000);
            join.protocols().add(new JoinGroupRequestProtocol().setName("range"));

            // The first member does not poll, so the rebalance cannot end.
            try (Wire second = new Wire(cluster.nodes.kafkaAddress(found.nodeId()));
                    Wire admin = new Wire(cluster.nodes.kafkaAddress(found.nodeId()))) {
                second.send(join, 3);
                var rebalancing = new ListGroupsRequestData().setStatesFilter(List.of("PreparingRebalance"));
                TestCluster.await(
                        "the rebalance",
                        () -> !((ListGroupsResponseData) ask(admin, rebalancing, 4))
                                .groups()
                                .isEmpty());
            }
        }
    }

    @Test
    void producerOfTheOldMessageFormatIsDisconnectedForThatReason() throws Exception {
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            // A frame with only a header: Produce, version 2.
            wire.socket
                    .getOutputStream()
                    .write(ByteBuffer.allocate(14)
                            .putInt(10)
                            .putShort(Apis.PRODUCE)
                            .putShort((short) 2)
                            .array());

            assertThat(wire.socket.getInputStream().read()).isEqualTo(-1);
        }
        TestCluster.await("the log's line", () -> cluster.hasLogged(0, "message format from before Kafka 0.11"));
    }

    private void awaitReplicas(String topic, int inSync, List<Integer> offline) {
        TestCluster.await(
                inSync + " replicas in sync",
                () -> metadata().topics().find(topic).partitions().stream()
                        .allMatch(each -> each.replicaNodes().size() == 3
                                && each.isrNodes().size() == inSync
                                && each.offlineReplicas().equals(offline)));
    }

    private MetadataResponseData metadata() {
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            return (MetadataResponseData) wire.call(new MetadataRequestData().setTopics(null), 9);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ApiMessage ask(Wire wire, ApiMessage request, int version) {
        try {
            return wire.call(request, version);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
