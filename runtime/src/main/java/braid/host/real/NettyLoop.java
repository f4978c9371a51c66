package braid.host.real;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import braid.host.Loop;
import braid.host.Network;
import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A loop on one daemon thread, which also does the socket calls of its {@link #network()}, so that no message crosses
 * threads. Each turn reads the sockets, runs the due timers and all tasks, and then writes what they sent.
 *
 * <p>Once it has failed or been closed, it drops every task.
 */
public final class NettyLoop implements Loop, AutoCloseable {
    /** How long tasks that keep queueing more may hold up the sockets. */
    private static final long TASK_QUANTUM_MILLIS = 5;

    private final long originNanos = System.nanoTime();
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    private final AtomicBoolean stopped = new AtomicBoolean();
    private final AtomicLong internalErrors = new AtomicLong();
    private final Consumer<Throwable> onFailure;
    private final NettyNetwork network;
    private final EventLoop thread;

    /** Makes a loop. {@code onFailure} hears of the first {@link #fail}, after which nothing more runs or is sent. */
    public NettyLoop(String name, Consumer<Throwable> onFailure) {
        this(name, NetworkOptions.DEFAULT, onFailure);
    }

    public NettyLoop(String name, NetworkOptions options, Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
        this.network = new NettyNetwork(this, options);
        this.thread = new Turns(name);
    }

    public Network network() {
        return network;
    }

    /** Returns the places of the port that this loop listens on. */
    public ConnectionLimit places() {
        return network.places;
    }

    NettyNetwork sockets() {
        return network;
    }

    /** Returns whether the caller is the loop's thread, which must never wait. */
    public boolean isCurrentThread() {
        return thread.inEventLoop();
    }

    /** Returns the thread as Netty sees it, for a server whose channels should share it. */
    public EventLoop eventLoop() {
        return thread;
    }

    @Override
    public long nowMicros() {
        return (System.nanoTime() - originNanos) / 1000;
    }

    @Override
    public long wallMicros() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        try {
            thread.execute(new Guarded(task));
        } catch (RejectedExecutionException afterTheEnd) {
            // Other threads cannot know that the loop has just ended.
        }
    }

    @Override
    public Timer schedule(long delayMicros, Runnable task) {
        return new Scheduled(thread.schedule(new Guarded(task), delayMicros, MICROSECONDS));
    }

    @Override
    public void fail(Throwable cause) {
        if (stop()) {
            onFailure.accept(cause);
        }
    }

    @Override
    public long countInternalError(Throwable bug) {
        return internalErrors.incrementAndGet();
    }

    public long internalErrors() {
        return internalErrors.get();
    }

    /** Runs the tasks already given, writes what they sent, and closes all sockets. Waits, except on the loop. */
    @Override
    public void close() {
        execute(() -> {
            network.flushAll();
            stop();
        });
        if (!isCurrentThread()) {
            thread.terminationFuture().awaitUninterruptibly(10, SECONDS);
        }
    }

    /** Runs a task now. Netty would log what it throws and carry on, with the state half changed. */
    void run(Runnable task) {
        if (isRunning()) {
            try {
                task.run();
            } catch (Throwable bug) {
                fail(bug);
            }
        }
    }

    boolean isRunning() {
        return !stopped.get();
    }

    private boolean stop() {
        boolean first = stopped.compareAndSet(false, true);
        network.close();
        Future<?> unused = thread.shutdownGracefully(0, 1, SECONDS);
        return first;
    }

    private record Scheduled(Future<?> future) implements Timer {
        @Override
        public void cancel() {
            future.cancel(false);
        }
    }

    /** No lambda, since without the optimising compiler making one is a call into the JVM. */
    private final class Guarded implements Runnable {
        private final Runnable task;

        Guarded(Runnable task) {
            this.task = task;
        }

        @Override
        public void run() {
            NettyLoop.this.run(task);
        }
    }

    private final class Turns extends SingleThreadIoEventLoop {
        private final Runnable flush = network::flush;
        private long tasksBeganNanos;
        private boolean isFirstTask;

        Turns(String name) {
            super(
                    null,
                    new DefaultThreadFactory(name, true),
                    Sockets.ioHandlers(),
                    Integer.MAX_VALUE,
                    RejectedExecutionHandlers.reject(),
                    TASK_QUANTUM_MILLIS);
        }

        @Override
        protected boolean runAllTasks(long timeoutNanos) {
            isFirstTask = true;
            return super.runAllTasks(timeoutNanos);
        }

        /** Netty looks at the clock only after every 64 tasks, which may take seconds. */
        @Override
        protected @Nullable Runnable pollTask() {
            long now = System.nanoTime();
            if (isFirstTask) {
                isFirstTask = false;
                tasksBeganNanos = now;
            }
            return now - tasksBeganNanos < MILLISECONDS.toNanos(TASK_QUANTUM_MILLIS) ? super.pollTask() : null;
        }

        @Override
        protected void afterRunningAllTasks() {
            super.afterRunningAllTasks();
            NettyLoop.this.run(flush);
        }

        @Override
        protected void run() {
            super.run();
            network.freeBuffers();
        }
    }
}
