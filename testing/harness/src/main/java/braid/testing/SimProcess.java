package braid.testing;

import braid.host.ComputePool;
import braid.host.Connection;
import braid.host.Loop;
import braid.host.Network;
import braid.host.Worker;
import java.io.IOException;
import java.net.BindException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One life of the program on a machine, from its start to its crash. */
final class SimProcess implements Loop, Network {
    final SimHost host;
    int packetsOnTheirWay;
    private final World world;
    private final SplittableRandom random;
    private final long originMicros;
    private final Map<String, SimWorker> workers = new HashMap<>();
    private final Map<String, Function<Connection, Connection.Listener>> acceptors = new HashMap<>();
    private final ArrayDeque<Runnable> overdue = new ArrayDeque<>();
    private @Nullable SimCore core;
    private boolean alive = true;
    private boolean paused;
    private long pausedAt;

    SimProcess(SimHost host, SplittableRandom random) {
        this.host = host;
        this.world = host.world;
        this.random = random;
        // Each process counts from a moment of its own, so that comparing two loops' clocks shows up as a bug.
        this.originMicros = world.nowMicros() - random.nextLong(1_000_000_000_000L);
    }

    @Override
    public long nowMicros() {
        return world.nowMicros() - originMicros;
    }

    @Override
    public long wallMicros() {
        return host.wallMicros();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public Timer schedule(long delayMicros, Runnable task) {
        Task timer = new Task(task);
        world.schedule(delayMicros, timer);
        return timer;
    }

    @Override
    public void fail(Throwable cause) {
        if (alive) {
            host.failed(cause);
        }
    }

    @Override
    public long countInternalError(Throwable bug) {
        return host.countInternalError(bug);
    }

    @Override
    public Connection connect(String address, Connection.Listener listener) {
        return world.network().connect(this, address, listener);
    }

    @Override
    public void listen(String address, Function<Connection, Connection.Listener> acceptor) throws IOException {
        if (acceptors.putIfAbsent(address, acceptor) != null) {
            throw new BindException(address + " is in use");
        }
        world.network().bind(address, host);
    }

    @Override
    public void hurry() {
        if (core != null) {
            core.writeAwaited();
        }
    }

    /** Returns null while work is free, and so is done at once. */
    @Nullable
    SimCore core() {
        if (core == null && host.isCharged()) {
            core = new SimCore(this);
        }
        return core;
    }

    void charge(ToDoubleFunction<Prices> price) {
        SimCore charged = core();
        if (charged != null) {
            charged.charge(price);
        }
    }

    boolean hasAnythingOnItsWay() {
        return packetsOnTheirWay > 0 || (alive && core != null && core.hasUnwritten());
    }

    @Nullable
    Function<Connection, Connection.Listener> acceptor(String address) {
        return alive ? acceptors.get(address) : null;
    }

    Worker worker(String name) {
        return workers.computeIfAbsent(name, unused -> new SimWorker(this, random.split(), name, true));
    }

    ComputePool calculator() {
        return workers.computeIfAbsent("calculator", name -> new SimWorker(this, random.split(), name, false));
    }

    boolean isAlive() {
        return alive;
    }

    boolean isPaused() {
        return paused;
    }

    void end() {
        alive = false;
        paused = false;
        overdue.clear();
    }

    void pause() {
        pausedAt = paused ? pausedAt : world.nowMicros();
        paused = alive;
    }

    long pausedForMicros() {
        return paused ? world.nowMicros() - pausedAt : 0;
    }

    void resume() {
        paused = false;
        world.schedule(0, this::catchUp);
    }

    /** Runs a task as soon as the process can. */
    void run(Runnable task) {
        SimCore charged = core();
        if (charged == null) {
            runUnlessPaused(task);
        } else if (alive) {
            charged.add(task);
        }
    }

    /** Runs a task at once, unless the process is dead, paused, or still behind after a pause. */
    void runUnlessPaused(Runnable task) {
        if (paused || !overdue.isEmpty()) {
            overdue.add(task);
        } else if (alive) {
            runGuarded(task);
        }
    }

    private void catchUp() {
        while (!paused && !overdue.isEmpty()) {
            runGuarded(overdue.remove());
        }
    }

    void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (SimDisk.PowerCut cut) {
            host.crash();
        } catch (RuntimeException | Error bug) {
            fail(bug);
        }
    }

    /** Can be cancelled until the moment it runs, also while it is overdue. */
    private final class Task implements Timer, Runnable {
        private @Nullable Runnable action;

        Task(Runnable action) {
            this.action = action;
        }

        @Override
        public void run() {
            if (action != null) {
                SimProcess.this.run(this::runUnlessCancelled);
            }
        }

        private void runUnlessCancelled() {
            if (action != null) {
                action.run();
            }
        }

        @Override
        public void cancel() {
            action = null;
        }
    }
}
