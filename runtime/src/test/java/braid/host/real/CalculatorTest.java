package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CalculatorTest {
    private final NettyLoop loop = new NettyLoop("loop", failure -> {});
    private final ThreadWorker calculator = new ThreadWorker(loop, "calculator", 2);

    @AfterEach
    void stop() {
        calculator.close();
        loop.close();
    }

    @Test
    void jobsRunSideBySide() {
        Phaser meeting = new Phaser(3);
        Runnable meet = meeting::arriveAndAwaitAdvance;
        calculator.runAll(Collections.nCopies(3, meet), 2);
        assertThat(meeting.getPhase()).isEqualTo(1);
    }

    @Test
    void eachJobRunsOnceAndItsWritesAreSeen() {
        int[] runs = new int[100];
        List<Runnable> jobs = IntStream.range(0, runs.length)
                .<Runnable>mapToObj(i -> () -> runs[i]++)
                .toList();
        for (int wave = 1; wave <= 200; wave++) {
            calculator.runAll(jobs, 2);
            assertThat(runs).containsOnly(wave);
        }
    }

    @Test
    void callerDoesNotWaitForBusyHelpers() {
        CompletableFuture<Void> release = new CompletableFuture<>();
        var unused = List.of(calculator.submit(release::join), calculator.submit(release::join));
        int[] runs = new int[1];
        calculator.runAll(Collections.<Runnable>nCopies(3, () -> runs[0]++), 2);
        release.complete(null);
        assertThat(runs[0]).isEqualTo(3);
    }

    @Test
    void failureReachesTheCaller() {
        Runnable failing = () -> {
            throw new IllegalStateException("broken");
        };
        assertThatThrownBy(() -> calculator.runAll(List.of(() -> {}, failing), 1))
                .hasRootCauseMessage("broken");
    }
}
