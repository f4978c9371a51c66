package braid.bench.run;

import braid.bench.check.TeamCheck;
import braid.bench.load.Schedule;
import braid.bench.measure.CatchUps;
import braid.bench.measure.Timeline;
import braid.bench.system.Assignment;
import braid.bench.system.DeliveredBatch;
import braid.bench.system.Receiver;
import braid.bench.system.Target;
import braid.bench.workload.Workload.TeamSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The workers that one team has in this generator. Each decodes a batch on its own thread. They then take turns at the
 * team's lock, which fixes the order in which the team processes changes and makes its cursors and its check one
 * consistent state.
 */
final class Team {
    /** What the team held at one moment. */
    record Memory(Map<Integer, byte[]> cursors, TeamCheck.Snapshot check) {}

    /** A cursor was refused at this time, of a stream that has held these logs. */
    record Expiry(long at, IntPredicate logs) {}

    final TeamSet set;
    final int number;
    final String name;
    final TeamCheck check;
    final CatchUps catchUps;

    private final Stage stage;
    private final List<Integer> workers;
    private final long firstDue;
    private final long endDue;
    private final Timeline.Recorder waits;
    private final boolean[] isNew = new boolean[Deliveries.STRETCH];
    private final Map<Integer, byte[]> cursors = new HashMap<>();
    private final List<Target.Reading> readings = new ArrayList<>();
    /** Shared while a batch is taken. A drop waits for that, since a client goes on to report what it has handed over. */
    private final ReadWriteLock taking = new ReentrantReadWriteLock();
    /** Rises at each drop, so that a client which is still closing is no longer heard. */
    private final AtomicInteger generation = new AtomicInteger();

    private int cursorBytesMax;
    private @Nullable Expiry expiry;

    Team(Stage stage, TeamSet set, int number, String name, List<Integer> workers, Timeline waits) {
        this.stage = stage;
        this.set = set;
        this.number = number;
        this.name = name;
        this.workers = workers;
        this.waits = waits.recorder();
        firstDue = -Schedule.micros(stage.workload().warmup());
        endDue = Schedule.micros(stage.workload().measure());
        check = new TeamCheck(name, stage.target().logs(), stage.violations());
        catchUps = new CatchUps(number);
    }

    /** Starts a new client for each worker, from the team's cursors. */
    void connect() {
        for (int worker : workers) {
            Assignment assignment = new Assignment(set, number, worker, new TreeMap<>());
            Worker receiver;
            synchronized (this) {
                if (expiry != null) {
                    return;
                }
                assignment.cursors().putAll(cursors);
                assignment.cursors().keySet().removeIf(stream -> !assignment.includes(stream));
                receiver = new Worker(assignment);
            }
            Target.Reading reading = stage.target().read(assignment, receiver);
            synchronized (this) {
                readings.add(reading);
            }
        }
    }

    void drop() {
        List<Target.Reading> dropped;
        taking.writeLock().lock();
        try {
            generation.incrementAndGet();
        } finally {
            taking.writeLock().unlock();
        }
        synchronized (this) {
            dropped = List.copyOf(readings);
            readings.clear();
        }
        dropped.forEach(Target.Reading::close);
    }

    synchronized Memory remember() {
        return new Memory(new TreeMap<>(cursors), check.snapshot());
    }

    synchronized void rewind(Memory to) {
        if (expiry == null) {
            cursors.clear();
            cursors.putAll(to.cursors);
            check.rewind(to.check);
        }
    }

    synchronized void beginCatchUp(double seconds) {
        catchUps.begin(Schedule.micros(seconds));
    }

    /** Publishes the waits so far, and returns how many changes the team has. */
    synchronized long flush() {
        waits.flush();
        return check.covered();
    }

    synchronized int cursorBytesMax() {
        return cursorBytesMax;
    }

    synchronized @Nullable Expiry expiry() {
        return expiry;
    }

    private synchronized void accept(int stream, Deliveries taken, byte[] cursor) {
        for (int from = 0; from < taken.count; from += Deliveries.STRETCH) {
            int count = Math.min(Deliveries.STRETCH, taken.count - from);
            long now = taken.times[from / Deliveries.STRETCH];
            check(taken, from, count, now);
            catchUps.onBatch(stream, count, firstDue + taken.dues[from], firstDue + taken.dues[from + count - 1], now);
        }
        cursors.put(stream, cursor);
        cursorBytesMax = Math.max(cursorBytesMax, cursor.length);
    }

    /** Nearly every log's state is a cache miss. In a loop this short, the processor waits for many at once. */
    private void check(Deliveries taken, int from, int count, long now) {
        for (int i = 0; i < count; i++) {
            isNew[i] = check.accept(taken.logs[from + i], taken.sequences[from + i], taken.contents[from + i]);
        }
        for (int i = 0; i < count; i++) {
            long due = firstDue + taken.dues[from + i];
            if (isNew[i] && due >= firstDue && due < endDue) {
                waits.record(due, now);
            }
        }
    }

    private final class Worker implements Receiver {
        private final Assignment assignment;
        private final int born = generation.get();
        private final Allowance allowance =
                new Allowance(set.maxRate() / set.workers(), stage.clock().now());

        Worker(Assignment assignment) {
            this.assignment = assignment;
        }

        @Override
        public boolean take(DeliveredBatch batch) {
            taking.readLock().lock();
            try {
                return born != generation.get() || process(batch);
            } finally {
                taking.readLock().unlock();
            }
        }

        private boolean process(DeliveredBatch batch) {
            if (!assignment.includes(batch.stream())) {
                stage.violations().add("A worker of team " + name + " got another's stream, " + batch.stream() + ".");
            }
            int allowed = allowed();
            if (allowed == 0) {
                return false;
            }
            Deliveries taken = Deliveries.read(batch, allowed, stage.clock());
            stage.traces().onDelivered(stage, batch.stream(), taken);
            allowance.spend(taken.count);
            accept(batch.stream(), taken, batch.cursor());
            return taken.count < allowed;
        }

        private int allowed() {
            long now = set.maxRate() > 0 ? stage.clock().now() : endDue;
            return now < endDue ? allowance.available(now) : Integer.MAX_VALUE;
        }

        @Override
        public void onExpired(IntPredicate logs) {
            synchronized (Team.this) {
                if (generation.compareAndSet(born, born + 1)) {
                    expiry = new Expiry(stage.clock().now(), logs);
                    var unused = stage.spawn("Team " + name, Team.this::drop);
                }
            }
        }

        @Override
        public void onFailed(Throwable cause) {
            synchronized (Team.this) {
                if (born == generation.get()) {
                    stage.fail("Worker " + assignment.worker() + " of team " + name, cause);
                }
            }
        }
    }
}
