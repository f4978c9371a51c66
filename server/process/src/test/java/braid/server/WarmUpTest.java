package braid.server;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;

class WarmUpTest {
    /** A node would only log a failure, and start cold. */
    @Test
    void itGetsThroughItsWritesAndMoves() {
        assertThatNoException().isThrownBy(() -> WarmUp.run(120));
    }
}
