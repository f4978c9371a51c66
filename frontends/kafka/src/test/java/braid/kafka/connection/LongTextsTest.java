package braid.kafka.connection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.kafka.ClusterFixture;
import braid.kafka.Wire;
import braid.model.BraidException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Replies repeat what clients have sent, and Kafka's strings end at 32,767 bytes. */
@Timeout(60)
class LongTextsTest extends ClusterFixture {
    private static final String LONGEST = "€".repeat(Short.MAX_VALUE / 3) + "x";

    @Test
    void aLongSettingIsRefusedWithItsReason() {
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", cluster.nodes.kafkaAddress(0), "retries", 0))) {
            NewTopic topic = new NewTopic("orders", 1, (short) -1).configs(Map.of("colour", LONGEST));

            assertThatThrownBy(admin.createTopics(List.of(topic)).all()::get)
                    .cause()
                    .isInstanceOf(InvalidConfigurationException.class)
                    .hasMessageStartingWith("Topic orders cannot have colour=€€€")
                    .hasMessageEndingWith("Braid's topics have no such setting.");
        }
    }

    @Test
    void soIsALongName() throws IOException {
        CreateTopicsRequestData create = new CreateTopicsRequestData();
        create.topics().add(new CreatableTopic().setName(LONGEST));
        var describe = new DescribeConfigsRequestData()
                .setResources(List.of(new DescribeConfigsResource()
                        .setResourceType(ConfigResource.Type.TOPIC.id())
                        .setResourceName(LONGEST)));
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            assertThat(((CreateTopicsResponseData) wire.call(create, 5))
                            .topics()
                            .find(LONGEST)
                            .errorCode())
                    .isEqualTo(Errors.INVALID_TOPIC_EXCEPTION.code());
            assertThat(((DescribeConfigsResponseData) wire.call(describe, 4))
                            .results()
                            .get(0)
                            .errorCode())
                    .isNotZero();
            assertThat(wire.produce(LONGEST, Wire.batch(-1, -1, -1, "v"))).isNotEqualTo(Errors.NONE);
        }
    }

    @Test
    void aConsumerWithALongNameGetsAnId() throws IOException {
        try (Wire wire = new Wire(cluster.nodes.kafkaAddress(0))) {
            wire.clientId = LONGEST;
            var reply = (JoinGroupResponseData)
                    wire.call(new JoinGroupRequestData().setGroupId("team").setSessionTimeoutMs(10_000), 7);

            assertThat(reply.errorCode()).isEqualTo(Errors.MEMBER_ID_REQUIRED.code());
            assertThat(reply.memberId()).startsWith("€€€");
        }
    }

    /** Each bad byte becomes a character of three. */
    @Test
    void textThatIsNotUtf8AndCouldNotBeSentBackIsRefused() {
        byte[] bad = "\u00ff".repeat(11_000).getBytes(ISO_8859_1);
        ByteBuffer header = ByteBuffer.allocate(10 + bad.length).putLong(0).putShort((short) bad.length);

        assertThatThrownBy(() -> new RequestReader(ByteBuffer.wrap(bad)).readString(bad.length))
                .isInstanceOf(BraidException.class);
        assertThatThrownBy(() -> Head.read(header.put(bad).flip(), true, false)).isInstanceOf(BraidException.class);
        assertThat(new RequestReader(ByteBuffer.wrap(bad)).readString(100)).hasSize(100);
    }
}
