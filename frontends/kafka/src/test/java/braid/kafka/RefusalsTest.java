package braid.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.List;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.Test;

final class RefusalsTest {
    @Test
    void whatTheNodeHasCutShortIsTriedAgain() {
        BraidException closed = new BraidException(ErrorCode.CLOSED, "This node has stopped serving the token.");

        assertThat(List.of(
                        Refusals.ofTopic(closed),
                        Refusals.ofReading(closed),
                        Refusals.ofWriting(closed),
                        Refusals.ofGroup(closed)))
                .allSatisfy(error -> assertThat(error.exception()).isInstanceOf(RetriableException.class));
    }
}
