package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class WatchdogTest {
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    @Test
    void aLoopThatSpinsIsStoppedAndOneThatOnlyWaitsIsNot() throws Exception {
        CompletableFuture<Throwable> failureOfWaiting = new CompletableFuture<>();
        try (NettyLoop spinning = new NettyLoop("spinning", failure::complete);
                NettyLoop waiting = new NettyLoop("waiting", failureOfWaiting::complete);
                Watchdog watchdog = new Watchdog(Duration.ofMillis(500))) {
            watchdog.watch(waiting);
            waiting.execute(failure::join);
            watchdog.watch(spinning);
            spinning.execute(this::spin);

            try {
                assertThat(failure.get()).hasMessageContaining("spinning").hasStackTraceContaining("WatchdogTest.spin");
                assertThat(failureOfWaiting).isNotDone();
            } finally {
                failure.cancel(false);
            }
        }
    }

    private void spin() {
        while (!failure.isDone()) {
            Thread.onSpinWait();
        }
    }
}
