package braid.cli;

import braid.model.BraidException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Says why a read is held up, once for each reason. */
final class WaitNotice {
    /** A failover takes less, and is not worth a word. */
    private static final Duration SILENCE = Duration.ofSeconds(2);

    private final PrintStream err;
    private final Set<String> told = new HashSet<>();
    private long lastFreeNanos = System.nanoTime();

    WaitNotice(PrintStream err) {
        this.err = err;
    }

    void update(@Nullable BraidException obstacle) {
        if (obstacle == null) {
            lastFreeNanos = System.nanoTime();
            told.clear();
        } else if (System.nanoTime() - lastFreeNanos > SILENCE.toNanos() && told.add(obstacle.getMessage())) {
            err.println(obstacle.getMessage() + " Trying again.");
        }
    }
}
