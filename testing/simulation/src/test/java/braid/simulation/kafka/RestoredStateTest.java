package braid.simulation.kafka;

import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;

import braid.simulation.SimKafkaClient;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Kafka Streams restores a store from the beginning of a changelog that has been trimmed. */
final class RestoredStateTest extends TopicStory {
    @Test
    void theChangelogOfAJoinIsMeantToBeTrimmed() {
        trimATopicWith("cleanup.policy=delete", "retention.ms=4000");

        assertThat(readFromTheBeginning()).isEqualTo(all(1));
        assertThat(seek(0).offset()).as("a search for the oldest window").isEqualTo(1);
    }

    @Test
    void aTopicThatStatesNoPolicyMayHaveBeenMeantToBeCompacted() {
        trimATopicWith();

        assertThat(Errors.forCode(seek(EARLIEST_TIMESTAMP).errorCode())).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
        assertThat(Errors.forCode(seek(0).errorCode())).isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    private void trimATopicWith(String... settings) {
        startCluster();
        create(settings);
        write("old=1");
        pass(PAST_HISTORY);
        write("new=2");
        kafka = new SimKafkaClient(cluster, world.host("shop-restore-consumer")).patiently();
        kafka.introduceAs("apache-kafka-java");
    }
}
