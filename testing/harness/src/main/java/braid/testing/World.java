package braid.testing;

import braid.host.Loop;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Simulated time, and the machines that live in it. Time passes only inside the {@code run} and {@code await} methods.
 * Between them a test may call any machine's code directly, as if it were on that machine's loop.
 */
public final class World {
    /** The true time at which every world begins. */
    public static final Instant START = Instant.parse("2030-01-01T00:00:00Z");

    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int MAX_EVENTS_IN_AN_INSTANT = 5_000_000;

    private final long seed;
    private final SplittableRandom random;
    private final SimNetwork network;
    private final Map<String, SimHost> hosts = new LinkedHashMap<>();
    private final PriorityQueue<Event> later = new PriorityQueue<>();
    private final ArrayDeque<Event> due = new ArrayDeque<>();
    private long now;
    private long scheduled;
    private int eventsInThisInstant;
    private long fingerprint;
    private @Nullable AssertionError failure;

    public World(long seed) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.network = new SimNetwork(this, random.split());
    }

    public long seed() {
        return seed;
    }

    /** Returns the test's own randomness. */
    public RandomGenerator random() {
        return random;
    }

    /** Returns random text. Leaders compress, so only such values fill a log. */
    public String noise(int length) {
        return random.ints(length, '!', '~')
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
    }

    /** Returns the microseconds since {@link #START}. */
    public long nowMicros() {
        return now;
    }

    public SimNetwork network() {
        return network;
    }

    /** Returns the machine of this name, switching a new one on if there is none. */
    public SimHost host(String name) {
        return hosts.computeIfAbsent(name, unused -> new SimHost(this, name, random.split()));
    }

    /** Returns a hash of all that has happened, messages included. Two runs of one seed must agree on it. */
    public long fingerprint() {
        return fingerprint;
    }

    /** Returns how many tasks and timers have been scheduled, on all machines and in the network. */
    public long tasksScheduled() {
        return scheduled;
    }

    /** Runs a task that belongs to no machine, so that no crash or pause touches it. */
    public Loop.Timer schedule(long delayMicros, Runnable task) {
        Event event = new Event(now + Math.max(0, delayMicros), scheduled++, task);
        if (event.time == now) {
            due.add(event);
        } else {
            later.add(event);
        }
        return event;
    }

    public void runFor(Duration duration) {
        runFor(micros(duration));
    }

    public void runFor(long micros) {
        tryRunUntil(() -> false, micros);
    }

    /** Runs until a condition holds, and fails if that takes a simulated minute. */
    public void runUntil(BooleanSupplier condition) {
        runUntil(condition, PATIENCE);
    }

    public void runUntil(BooleanSupplier condition, Duration limit) {
        if (!tryRunUntil(condition, micros(limit))) {
            throw new AssertionError(where() + ": still waiting after " + limit.toMillis() + " ms");
        }
    }

    /** Runs until a condition holds or the time is up, and returns whether it holds. */
    public boolean tryRunUntil(BooleanSupplier condition, long limitMicros) {
        long deadline = now + limitMicros;
        throwIfFailed();
        while (!condition.getAsBoolean()) {
            if (!step(deadline)) {
                now = deadline;
                return condition.getAsBoolean();
            }
        }
        return true;
    }

    /** Runs until a future is done, and returns its value or throws its own exception. */
    public <T> T await(CompletableFuture<T> future) {
        runUntil(future::isDone);
        try {
            return future.join();
        } catch (CompletionException wrapper) {
            throw wrapper.getCause() instanceof RuntimeException cause ? cause : wrapper;
        }
    }

    /** Ends the run: the {@code run} method in progress, or the next, throws. Only the first failure counts. */
    public void fail(String who, Throwable cause) {
        if (failure == null) {
            failure = new AssertionError(where() + ", " + who + ": " + cause, cause);
        }
    }

    /** Makes whatever a callback throws fail the run. The client library catches it, and only ends its reader. */
    public Runnable watched(String who, Runnable callback) {
        return () -> {
            try {
                callback.run();
            } catch (RuntimeException | AssertionError thrown) {
                fail(who, thrown);
            }
        };
    }

    void record(long fact) {
        fingerprint = (fingerprint + fact) * 0x9E3779B97F4A7C15L + 1;
    }

    static long micros(Duration duration) {
        return duration.toNanos() / 1000;
    }

    private boolean step(long deadline) {
        if (due.isEmpty() && !advance(deadline)) {
            return false;
        }
        Runnable task = due.remove().task;
        if (task != null) {
            task.run();
        }
        if (++eventsInThisInstant > MAX_EVENTS_IN_AN_INSTANT) {
            fail("some loop", new IllegalStateException("It spins without letting time pass"));
        }
        throwIfFailed();
        return true;
    }

    private boolean advance(long deadline) {
        if (later.isEmpty() || later.element().time > deadline) {
            return false;
        }
        now = later.element().time;
        eventsInThisInstant = 0;
        record(now);
        while (!later.isEmpty() && later.element().time == now) {
            due.add(later.remove());
        }
        return true;
    }

    private void throwIfFailed() {
        if (failure != null) {
            throw failure;
        }
    }

    private String where() {
        return "Seed " + seed + " at " + now / 1000 + " ms";
    }

    private static final class Event implements Loop.Timer, Comparable<Event> {
        final long time;
        final long order;

        @Nullable
        Runnable task;

        Event(long time, long order, Runnable task) {
            this.time = time;
            this.order = order;
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public int compareTo(Event other) {
            return time != other.time ? Long.compare(time, other.time) : Long.compare(order, other.order);
        }
    }
}
