package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.List;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.Test;

final class KafkaErrorsTest {
    @Test
    void whatTheNodeHasCutShortIsTriedAgain() {
        BraidException closed = new BraidException(ErrorCode.CLOSED, "This node has stopped serving the token.");

        assertThat(List.of(
                        KafkaErrors.ofTopic(closed),
                        KafkaErrors.ofReading(closed),
                        KafkaErrors.ofWriting(closed),
                        KafkaErrors.ofGroup(closed)))
                .allSatisfy(error -> assertThat(error.exception()).isInstanceOf(RetriableException.class));
    }
}
