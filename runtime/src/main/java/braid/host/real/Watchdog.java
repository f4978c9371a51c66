package braid.host.real;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import braid.host.Loop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a loop that is stuck in one task, and says where. It counts the CPU time of the loop's thread, so a paused process, a
 * hung disk and a busy machine are no cause.
 */
public final class Watchdog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
    private static final int LOOKS_WITHIN_LIMIT = 12;

    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("watchdog", true));
    private final long limitNanos;

    public Watchdog(Duration limit) {
        this.limitNanos = limit.toNanos();
    }

    public void watch(Loop loop) {
        long period = limitNanos / LOOKS_WITHIN_LIMIT;
        var unused = timer.scheduleWithFixedDelay(new Watch(loop)::look, period, period, NANOSECONDS);
    }

    @Override
    public void close() {
        timer.shutdown();
    }

    private static long cpuNanosOf(Thread thread) {
        return ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId());
    }

    /** The loop has come to a task when its thread had used this much time. */
    private record Heartbeat(Thread thread, long cpuNanos) {}

    private final class Watch {
        private final Loop loop;
        private volatile @Nullable Heartbeat last;
        private volatile boolean asking;

        Watch(Loop loop) {
            this.loop = loop;
            ask();
        }

        void look() {
            Heartbeat heard = last;
            long spent = heard == null ? 0 : cpuNanosOf(heard.thread) - heard.cpuNanos;
            if (!asking) {
                ask();
            } else if (heard != null && spent > limitNanos / 4) {
                var stuck = new IllegalStateException("Thread %s has computed for %d s without coming to its next task"
                        .formatted(heard.thread.getName(), NANOSECONDS.toSeconds(spent)));
                stuck.setStackTrace(heard.thread.getStackTrace());
                LOG.error("A loop is stuck", stuck);
                if (spent > limitNanos) {
                    loop.fail(stuck);
                }
            }
        }

        private void ask() {
            asking = true;
            loop.execute(() -> {
                last = new Heartbeat(Thread.currentThread(), cpuNanosOf(Thread.currentThread()));
                asking = false;
            });
        }
    }
}
