package braid.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.GroupProtocol.GetGroupTicket;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaMember;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.KafkaPartition;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.GetOverview;
import braid.protocol.MonitorProtocol.Severity;
import braid.wire.Bytes;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group of Kafka clients has the same ailments as any other, and other remedies. */
final class KafkaGroupDoctorTest {
    private final Ward ward = new Ward(3);
    private long identity;

    @BeforeEach
    void writeToATopicOfOnePartition() {
        identity = ward.world
                .await(ward.client.admin().createFeed("topic", List.of("orders"), 1))
                .identity();
        ward.write(300);
    }

    @Test
    void aStuckGroupIsBehindThenNearExpiryThenExpiredUntilItsOffsetIsReset() {
        commit(299);
        ward.runFor(60);
        assertThat(ward.only(Ailment.GROUP_BEHIND).remedy())
                .contains("worker till", "braid feed create")
                .doesNotContain("resize'");

        ward.runFor(100);
        ward.only(Ailment.GROUP_NEAR_EXPIRY);

        ward.runFor(150);
        Finding finding = ward.only(Ailment.GROUP_EXPIRED);
        assertThat(finding.cause()).contains("stream 0 of topic", "TOPIC_AUTHORIZATION_FAILED");
        assertThat(finding.remedy())
                .contains("--group billing --topic topic --reset-offsets --to-earliest --execute")
                .doesNotContain("group seek");

        commit(300);
        ward.runFor(10);
        assertThat(ward.findings()).isEmpty();
    }

    @Test
    void aGroupAtTheOldestChangeThatIsKeptHasNotExpired() {
        commit(300);
        ward.runFor(310);
        ward.write(10);
        ward.runFor(60);
        assertThat(ward.only(Ailment.GROUP_BEHIND).cause()).contains("10 changes and 60 s behind");
    }

    @Test
    void anOffsetBeyondTheEndIsNotShownAsNoLag() {
        commit(325);
        ward.runFor(10);
        assertThat(ward.only(Ailment.LAG_UNKNOWN).cause()).contains("325", "beyond the end");
    }

    @Test
    void offsetsInATopicThatItsConsumersNoLongerReadAreNeverCritical() {
        ward.world.await(ward.client.admin().createTable("returns", 1));
        commit(299, "returns");
        ward.runFor(310);

        assertThat(ward.findings())
                .noneMatch(finding -> finding.severity() == Severity.CRITICAL)
                .anyMatch(finding -> finding.remedy().contains("--group billing --topic topic --delete-offsets"));
        assertThat(ward.ask(new GetOverview()).groups().get(0).expiresInMillis())
                .isPositive();
    }

    private void commit(long offset) {
        commit(offset, "topic");
    }

    private void commit(long offset, String topicOfMember) {
        ward.ask(new WriteKafkaGroup(
                "billing",
                new KafkaGroup(
                        ward.ask(new ReadKafkaGroup("billing")).revision(),
                        List.of(new KafkaMember("till", List.of(new KafkaPartition(topicOfMember, 0)), 0)),
                        List.of(new KafkaOffset("topic", 0, offset, "", identity)),
                        Bytes.EMPTY),
                ward.ask(new GetGroupTicket("billing"))));
    }
}
