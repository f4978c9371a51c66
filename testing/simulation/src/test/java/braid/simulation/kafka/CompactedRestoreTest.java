package braid.simulation.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.ExpectedToFail;
import java.time.Duration;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restore takes away the record that had replaced a compacted topic's first, which is then its key's latest again. */
final class CompactedRestoreTest extends TopicStory {
    @BeforeEach
    void restoreFromBeforeTheCompaction() {
        startCluster();
        create("cleanup.policy=compact");
        write("a=1", "b=1", "c=1");
        var copies = backUp();
        write("a=2");
        pass(4 * PAST_HISTORY);
        assertThat(readFromTheBeginning()).isEqualTo(all(1, 2, 3));
        restore(copies, Duration.ZERO);
        world.await(cluster.operator.admin().acceptNewGroups());
        pass(1);
        kafka.close();
    }

    /** It had got the record at 1, and none of the key a. */
    @ExpectedToFail
    void aConsumerThatWasLoadingTheTopicGetsTheKeyOrAnError() {
        Fetched rest = readFrom(2);

        assertThat(rest.error() != Errors.NONE || rest.offsets().size() > 1)
                .as(ExpectedToFail.SYMPTOM)
                .isTrue();
    }

    @Test
    void aConsumerThatBeginsAfterTheRestoreCanStopAndResumeAnywhere() {
        var offsets = readFromTheBeginning().offsets();
        assertThat(offsets).hasSize(3);
        kafka.close();

        assertThat(readFrom(offsets.get(2))).isEqualTo(all(offsets.get(2)));
    }

    @Test
    void aConsumerThatHadReadToTheBackupsEndGoesOn() {
        write("d=1");

        assertThat(readFrom(3).offsets()).hasSize(1);
    }
}
