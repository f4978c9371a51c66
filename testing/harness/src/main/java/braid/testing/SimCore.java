package braid.testing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * The core of a process that is charged for its work. It takes turns as the real loop does: it reads each socket that is ready,
 * runs timers and tasks, and then writes what all those have sent. So a busy process answers late, and does more in each turn.
 */
final class SimCore {
    /** How long tasks that keep queueing more may hold up the sockets. */
    private static final long TASK_QUANTUM_MICROS = 5_000;

    /** Time passes once so much is owed, which spares the world an event for each small task. */
    private static final long SLICE_MICROS = 200;

    private enum Phase {
        READING,
        TASKS,
        WRITTEN
    }

    private final SimProcess process;
    private final World world;
    private final ArrayDeque<SimConnection> readable = new ArrayDeque<>();
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private final List<SimConnection> unwritten = new ArrayList<>();
    private final List<SimConnection> awaited = new ArrayList<>();
    private final Runnable resume;
    private Phase phase = Phase.WRITTEN;
    private boolean awake;
    private int socketsLeft;
    private long tasksBegan;
    private double owedMicros;
    private long paidMicros;

    SimCore(SimProcess process) {
        this.process = process;
        this.world = process.host.world;
        Runnable work = this::work;
        this.resume = () -> process.runUnlessPaused(work);
    }

    long usedMicros() {
        return paidMicros + (long) owedMicros;
    }

    void charge(ToDoubleFunction<Prices> price) {
        owedMicros += process.host.priceOf(price);
    }

    void add(Runnable task) {
        tasks.add(task);
        wake();
    }

    void onReadable(SimConnection socket) {
        readable.add(socket);
        wake();
    }

    /** What goes on a dialled connection does not wait for the tasks that the present ones add. */
    void writeLater(SimConnection socket, boolean dialled) {
        if (dialled && awaited.isEmpty()) {
            tasks.add(this::writeAwaited);
        }
        (dialled ? awaited : unwritten).add(socket);
        wake();
    }

    boolean hasUnwritten() {
        return !unwritten.isEmpty() || !awaited.isEmpty();
    }

    void writeAwaited() {
        write(awaited);
    }

    /** Each socket's messages leave when all the work before them has been paid for. */
    private void write(List<SimConnection> sockets) {
        for (SimConnection socket : sockets) {
            charge(Prices::socketCall);
            socket.write((long) owedMicros);
        }
        sockets.clear();
    }

    private void wake() {
        if (!awake) {
            awake = true;
            world.schedule(0, resume);
        }
    }

    private void work() {
        boolean hasWork = true;
        while (hasWork && owedMicros < SLICE_MICROS && process.isAlive() && !process.isPaused()) {
            hasWork = step();
        }
        long micros = (long) owedMicros;
        owedMicros -= (double) micros;
        paidMicros += micros;
        awake = hasWork || micros > 0;
        if (awake) {
            world.schedule(micros, resume);
        }
    }

    /** Returns false if there was nothing to do. */
    private boolean step() {
        if (phase == Phase.WRITTEN) {
            if (readable.isEmpty() && tasks.isEmpty() && unwritten.isEmpty()) {
                return false;
            }
            socketsLeft = readable.size();
            phase = Phase.READING;
        } else if (phase == Phase.READING && socketsLeft > 0) {
            if (!readable.element().readNext()) {
                socketsLeft--;
                readable.remove().endRead();
            }
        } else if (phase == Phase.READING) {
            tasksBegan = usedMicros();
            phase = Phase.TASKS;
        } else if (!tasks.isEmpty() && usedMicros() - tasksBegan < TASK_QUANTUM_MICROS) {
            charge(Prices::task);
            process.runGuarded(tasks.remove());
        } else {
            writeAwaited();
            write(unwritten);
            phase = Phase.WRITTEN;
        }
        return true;
    }
}
