package braid.http;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.real.NettyLoop;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TimersTest {
    @Test
    void aWaitThatSetsTimerAfterTimerHoldsOnlyThoseThatAreDue() {
        CompletableFuture<Integer> held = new CompletableFuture<>();
        try (NettyLoop loop = new NettyLoop("test", held::completeExceptionally)) {
            Timers timers = new Timers(loop);
            loop.execute(() -> {
                timers.schedule(3_600_000_000L, () -> {});
                repeat(timers, 1000, () -> held.complete(timers.size()));
            });

            assertThat(held.join()).isEqualTo(1);
        }
    }

    private static void repeat(Timers timers, int times, Runnable last) {
        timers.schedule(0, times == 0 ? last : () -> repeat(timers, times - 1, last));
    }
}
