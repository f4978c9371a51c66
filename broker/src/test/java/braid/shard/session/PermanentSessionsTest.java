package braid.shard.session;

import static org.assertj.core.api.Assertions.assertThat;

import braid.model.Stamps;
import braid.protocol.WriteProtocol.Batch;
import braid.wire.Bytes;
import org.junit.jupiter.api.Test;

class PermanentSessionsTest {
    private static final int CHECKSUM = Bytes.utf8("a").checksum();

    @Test
    void repeatOnAPermanentSessionIsKnownHoweverLongItIdledAmongOthers() {
        ProducerStates sessions = new ProducerStates(ProducerStates.Saved.NONE);
        save(sessions, batch(Batch.permanentSession(3)), 10, CHECKSUM, 1);
        save(sessions, batch(0), 11, CHECKSUM, 1);
        for (int session = 1; session < 300; session++) {
            save(sessions, batch(session), Stamps.ofMillis(7_200_000), CHECKSUM, 1);
        }

        assertThat(sessions.answerWithoutSaving(batch(0)))
                .as("an ordinary session")
                .isNull();
        assertThat(sessions.answerWithoutSaving(batch(Batch.permanentSession(3)))
                        .stamp())
                .isEqualTo(10);
    }

    @Test
    void aPartThatWasSavedAfterTheLastProposedOneDoesNotFollowItAgain() {
        ProducerStates sessions = new ProducerStates(ProducerStates.Saved.NONE);
        save(sessions, part(1), 10, CHECKSUM, 1);
        save(sessions, part(5), 11, CHECKSUM, 1);

        assertThat(sessions.follows(part(5), 1)).isFalse();
        assertThat(sessions.follows(part(6), 1)).isTrue();
    }

    private static Batch part(long number) {
        return new Batch(0, Batch.permanentSession(3), Long.MAX_VALUE, number, 0, Bytes.utf8("a"), true);
    }

    private static Batch batch(long session) {
        return new Batch(0, session, Long.MAX_VALUE, 1, 0, Bytes.utf8("a"), true);
    }

    private static void save(ProducerStates sessions, Batch batch, long stamp, int checksum, int changes) {
        sessions.save(batch.session(), batch.number(), batch.acknowledged(), stamp, checksum, changes);
    }
}
