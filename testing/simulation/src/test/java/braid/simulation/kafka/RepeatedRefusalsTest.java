package braid.simulation.kafka;

import static org.apache.kafka.common.protocol.Errors.NONE;
import static org.apache.kafka.common.protocol.Errors.TOPIC_AUTHORIZATION_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.Test;

/** A consumer goes on fetching at an expired offset. librdkafka reports only an error that follows an answer without one. */
final class RepeatedRefusalsTest extends TopicStory {
    @Test
    void aJavaScriptClientIsToldAgainAndAgainAndGetsNoRecord() {
        assertThat(answersTo("confluent-kafka-javascript"))
                .containsExactly(TOPIC_AUTHORIZATION_FAILED, NONE, TOPIC_AUTHORIZATION_FAILED, NONE);
    }

    @Test
    void anotherClientOfLibrdkafkaIsToldOnce() {
        assertThat(answersTo("confluent-kafka-python")).containsOnly(TOPIC_AUTHORIZATION_FAILED);
    }

    private List<Errors> answersTo(String software) {
        startCluster();
        create();
        write("old=1");
        pass(PAST_HISTORY);
        write("new=2");
        kafka.introduceAs(software);
        kafka.close();
        return Stream.generate(() -> fetch(0))
                .limit(4)
                .map(answer -> {
                    assertThat(FetchResponse.recordsSize(answer)).isZero();
                    return Errors.forCode(answer.errorCode());
                })
                .toList();
    }
}
