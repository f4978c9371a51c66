package braid.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.KafkaProtocol.Outcome;
import braid.protocol.WriteProtocol.Ack;
import org.junit.jupiter.api.Test;

class WriteQueueTest {
    @Test
    void aRepeatWhoseSequenceNumbersAreForgottenIsSavedWithoutAnOffset() {
        assertThat(WriteQueue.offsetOf(new Ack(0, 1, 1, 1, new long[0], null), 0))
                .isEqualTo(Outcome.NO_OFFSET);
        assertThat(WriteQueue.offsetOf(new Ack(0, 1, 1, 1, new long[] {8}, null), 0))
                .isEqualTo(7);
    }
}
