package braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SendWindowTest {
    private static final int A_FIFTH_OF_A_SECOND_BYTES = 200_000;

    private final SendWindow window = new SendWindow();
    private long now;

    @Test
    void aSteadyWriterKeepsItsRateWhenAnswersTurnSlow() {
        saveAMegabyteASecond(10, 5_000, false);

        saveAMegabyteASecond(0.3, 250_000, true);

        assertThat(window.hasRoom(A_FIFTH_OF_A_SECOND_BYTES)).isTrue();
    }

    @Test
    void aBacklogThatLastsShrinksTheWindowAllTheSame() {
        saveAMegabyteASecond(10, 5_000, false);

        saveAMegabyteASecond(3, 1_000_000, true);

        assertThat(window.hasRoom(120_000)).isFalse();
    }

    @Test
    void afterASetbackLittleIsSentUntilABatchIsSaved() {
        saveAMegabyteASecond(10, 5_000, false);

        window.onSetback();
        assertThat(window.hasRoom(20_000)).isFalse();

        saveAMegabyteASecond(0.01, 5_000, true);
        assertThat(window.hasRoom(A_FIFTH_OF_A_SECOND_BYTES)).isTrue();
    }

    private void saveAMegabyteASecond(double seconds, long roundTripMicros, boolean withBacklog) {
        for (int i = 0; i < seconds * 100; i++) {
            now += 10_000;
            window.onSaved(10_000, now - roundTripMicros, now, withBacklog);
        }
    }
}
