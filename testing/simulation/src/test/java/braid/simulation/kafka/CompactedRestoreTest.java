package braid.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.KafkaProtocol;
import braid.protocol.TopicAdminProtocol.DeleteRecords;
import braid.protocol.TopicAdminProtocol.NewStart;
import braid.simulation.ExpectedToFail;
import braid.simulation.ForcedRecovery;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A loss takes away the record that had replaced a compacted topic's first, which is then its key's latest again. */
final class CompactedRestoreTest extends TopicStory {
    private static final Fetched REFUSED = new Fetched(List.of(), Errors.TOPIC_AUTHORIZATION_FAILED);

    enum Loss {
        RESTORE,
        RECOVERY
    }

    /** It had got the record at 1, and none of the key a. */
    @ParameterizedTest
    @EnumSource
    void aConsumerThatWasLoadingTheTopicGetsAnError(Loss loss) {
        loseTheReplacement(loss);

        assertThat(readFrom(2)).isEqualTo(REFUSED);
        assertThat(readFrom(0).offsets()).hasSize(3);
    }

    /** Its request is that of a consumer which had read everything before the backup. */
    @ExpectedToFail
    void aConsumerThatHadLoadedExactlyToTheBackupsEndGetsTheKeyOrAnError() {
        loseTheReplacement(Loss.RESTORE);

        assertThat(readFrom(3)).as(ExpectedToFail.SYMPTOM).isNotEqualTo(all());
    }

    @ParameterizedTest
    @EnumSource
    void aConsumerThatBeginsAfterTheLossCanStopAndResumeAnywhere(Loss loss) {
        loseTheReplacement(loss);
        var offsets = readFromTheBeginning().offsets();
        assertThat(offsets).hasSize(3);
        kafka.close();

        assertThat(readFrom(offsets.get(2))).isEqualTo(all(offsets.get(2)));
    }

    @ParameterizedTest
    @EnumSource
    void aConsumerThatHadReadToTheKeptEndReachesTheNewEndAndGoesOn(Loss loss) {
        loseTheReplacement(loss);
        assertThat(readFrom(3)).isEqualTo(all());

        write("d=1");

        assertThat(readFromTheBeginning().offsets()).hasSize(4);
        assertThat(readFrom(3).offsets()).hasSize(1);
        pass(4 * PAST_HISTORY);
        assertThat(readFromTheBeginning().offsets()).hasSize(4);
        assertThat(readFrom(3).offsets()).hasSize(1);
    }

    @Test
    void offsetsStayWhenTheCompactionEndsAndAreGivenAnewAtTheNextLoss() {
        loseTheReplacement(Loss.RESTORE);
        write("d=1");
        var first = readFromTheBeginning().offsets();
        long end = seek(ListOffsetsRequest.LATEST_TIMESTAMP).offset();
        restore(backUp(), Duration.ZERO);
        acceptTheLoss();

        var second = readFromTheBeginning().offsets();
        assertThat(second).hasSize(4).allMatch(offset -> offset > end + KafkaProtocol.LEAST_JUMP / 2);
        assertThat(readFrom(first.get(1))).isEqualTo(REFUSED);
        assertThat(readFrom(end)).isEqualTo(all());
        assertThat(readFrom(3)).isEqualTo(all(second.get(3)));

        alter("cleanup.policy=delete", "retention.ms=-1");
        assertThat(readFromTheBeginning().offsets()).isEqualTo(second);
    }

    @Test
    void deletedRecordsStayDeletedUnderTheirNewOffsets() {
        startCluster();
        create("cleanup.policy=compact,delete", "retention.ms=-1");
        write("a=1", "b=1", "c=1");
        long identity = world.await(cluster.operator.describe(TOPIC)).identity();
        world.await(cluster.operator.call(new DeleteRecords(TOPIC, identity, List.of(new NewStart(0, 2)))));
        restore(backUp(), Duration.ZERO);
        acceptTheLoss();

        var offsets = readFromTheBeginning().offsets();
        assertThat(offsets).singleElement().matches(offset -> offset % KafkaProtocol.SHIFT_STEP == 2);
        assertThat(readFrom(offsets.get(0) - 1)).isEqualTo(REFUSED);
        assertThat(readFrom(3)).isEqualTo(all());
    }

    @Test
    void aTopicThatIsCompactedOnlyAfterALossKeepsItsOffsets() {
        startCluster();
        create("retention.ms=-1");
        write("a=1", "b=1");
        restore(backUp(), Duration.ZERO);
        acceptTheLoss();

        alter("cleanup.policy=compact");

        assertThat(readFrom(1)).isEqualTo(all(1));
    }

    private void loseTheReplacement(Loss loss) {
        startCluster();
        create("cleanup.policy=compact");
        write("a=1", "b=1", "c=1");
        pass(1);
        var copies = backUp();
        if (loss == Loss.RECOVERY) {
            node(0).host.kill();
            pass(3);
            entry = 1;
        }
        write("a=2");
        pass(4 * PAST_HISTORY);
        assertThat(readFromTheBeginning()).isEqualTo(all(1, 2, 3));
        if (loss == Loss.RESTORE) {
            restore(copies, Duration.ZERO);
        } else {
            List.of(node(1), node(2)).forEach(node -> node.host.kill());
            node(0).restart();
            pass(5);
            world.await(ForcedRecovery.ofAll(cluster.operator.admin()));
            List.of(node(1), node(2)).forEach(node -> node.restart());
            awaitHealth();
        }
        acceptTheLoss();
    }

    private void acceptTheLoss() {
        world.await(cluster.operator.admin().acceptNewGroups());
        pass(1);
        kafka.close();
    }
}
