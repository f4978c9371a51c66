package braid.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.access.Security;
import braid.client.BraidClient;
import braid.config.NodeConfig;
import braid.host.tls.Secrets;
import braid.model.Token;
import braid.node.Node;
import braid.testing.SimHost;
import braid.testing.World;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;

/** The Kafka frontend of a secured node reads with a token that only its own node knows. */
final class FrontendTokenTest {
    private final World world = new World(1);
    private final String first = Secrets.newToken();

    @Test
    void aConsumerIsNotCalledUnauthorizedWhileTheFrontendsNodeIsSlowToAnswer() throws IOException {
        for (int node = 0; node < 3; node++) {
            start(node);
        }
        SimHost host = world.host("client");
        BraidClient admin = BraidClient.builder()
                .servers(SimNode.addressOf(1))
                .token(first)
                .loop(host.loop(), host.network())
                .build();
        world.await(admin.admin().awaitReady());
        for (String table : List.of("orders", "wages")) {
            world.await(admin.admin().createTable(table, 1));
            world.await(admin.writer().put(table, "key", "value"));
        }
        SimKafkaClient consumer = new SimKafkaClient(null, host); // It needs a cluster only to choose nodes.
        var login = new SaslAuthenticateRequestData().setAuthBytes(("\0any\0" + first).getBytes(UTF_8));
        world.await(consumer.call(SimNode.kafkaAddressOf(0), login, 1, SaslAuthenticateResponseData.class));
        assertGetsItsRecord(consumer, "orders");

        keepFrontendFromItsNode();
        world.runFor(Duration.ofSeconds(4)); // A client that has lost a node asks for the others' addresses.
        keepFrontendFromItsNode();
        world.runFor(Duration.ofMillis(800));

        assertGetsItsRecord(consumer, "wages");
    }

    private void keepFrontendFromItsNode() {
        long until = world.nowMicros() + 1_500_000;
        world.network()
                .intercept((from, to, envelope, wire) -> wire.accept(
                        envelope,
                        from.equals("node0") && to.equals(from) ? Math.max(0, until - world.nowMicros()) : 0));
    }

    private void assertGetsItsRecord(SimKafkaClient consumer, String topic) {
        PartitionData answer = fetch(consumer, topic);
        assertThat(Errors.forCode(answer.errorCode())).isEqualTo(Errors.NONE);
        assertThat(FetchResponse.recordsOrFail(answer).records()).hasSize(1);
    }

    private PartitionData fetch(SimKafkaClient consumer, String topic) {
        var partition = new FetchPartition().setPartitionMaxBytes(1 << 20);
        var request = new FetchRequestData()
                .setMinBytes(1)
                .setMaxWaitMs(4_000)
                .setTopics(List.of(new FetchTopic().setTopic(topic).setPartitions(List.of(partition))));
        return world.await(consumer.call(SimNode.kafkaAddressOf(0), request, 11, FetchResponseData.class))
                .responses()
                .get(0)
                .partitions()
                .get(0);
    }

    private void start(int id) throws IOException {
        String address = SimNode.addressOf(id);
        NodeConfig config = new NodeConfig(
                id,
                address,
                address,
                "",
                List.of(SimNode.addressOf(0), SimNode.addressOf(1), SimNode.addressOf(2)),
                3,
                0,
                SimNode.httpAddressOf(id),
                SimNode.kafkaAddressOf(id),
                NodeConfig.Policy.DEFAULT,
                NodeConfig.Tuning.DEFAULT);
        SimHost host = world.host("node" + id);
        String own = Secrets.newToken();
        Node node = Node.start(host, config, Security.of(Token.hashOf(first), Token.hashOf(own)));
        SimFrontends.open(host, SimFrontends.sharedOf(host, node, own));
    }
}
