package braid.local;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

final class PortProbeTest {
    @Test
    void aProbeThatAStartingChildHasInheritedTakesNoPort() throws Exception {
        int port = Ports.reserveOne();
        FutureTask<Void> children = new FutureTask<>(() -> {
            for (int i = 0; i < 100; i++) {
                new ProcessBuilder("true").start().waitFor();
            }
            return null;
        });
        new Thread(children).start();

        assertThatNoException().isThrownBy(() -> {
            while (!children.isDone()) {
                Ports.requireFree(port, 1);
            }
        });
        children.get();
    }
}
