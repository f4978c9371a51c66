package braid.bench.run;

import braid.bench.check.TeamCheck;
import braid.bench.load.Schedule;
import braid.bench.load.Values;
import braid.bench.measure.CatchUps;
import braid.bench.measure.Timeline;
import braid.bench.system.Assignment;
import braid.bench.system.Batch;
import braid.bench.system.Delivery;
import braid.bench.system.Receiver;
import braid.bench.system.Target;
import braid.bench.workload.Workload.TeamSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The workers that one team has in this generator. They take turns at the team's lock, a batch at a time, which fixes
 * the order in which the team processes changes and makes its cursors and its check one consistent state.
 */
final class Team {
    /** A batch is read, timed and checked so many changes at a time. */
    private static final int STRETCH = 256;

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
    private final Delivery window = new Delivery();
    private final int[] logs = new int[STRETCH];
    private final long[] sequences = new long[STRETCH];
    private final long[] contents = new long[STRETCH];
    private final long[] dues = new long[STRETCH];
    private final boolean[] isTimed = new boolean[STRETCH];
    private final Map<Integer, byte[]> cursors = new HashMap<>();
    private final List<Target.Reading> readings = new ArrayList<>();
    /** Rises at each drop, so that a client which is still closing is no longer heard. */
    private int generation;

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
        synchronized (this) {
            generation++;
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

    private final class Worker implements Receiver {
        private final Assignment assignment;
        private final int born = generation;
        private final Allowance allowance =
                new Allowance(set.maxRate() / set.workers(), stage.clock().now());

        Worker(Assignment assignment) {
            this.assignment = assignment;
        }

        @Override
        public boolean take(Batch batch) {
            synchronized (Team.this) {
                if (born != generation) {
                    return true;
                }
                if (!assignment.includes(batch.stream())) {
                    stage.violations()
                            .add("A worker of team " + name + " got another's stream, " + batch.stream() + ".");
                }
                long now = stage.clock().now();
                int allowed = set.maxRate() > 0 && now < endDue ? allowance.available(now) : Integer.MAX_VALUE;
                if (allowed == 0) {
                    return false;
                }
                int taken = process(batch, allowed, now);
                allowance.spend(taken);
                byte[] cursor = batch.cursor();
                cursors.put(batch.stream(), cursor);
                cursorBytesMax = Math.max(cursorBytesMax, cursor.length);
                return taken < allowed;
            }
        }

        private int process(Batch batch, int allowed, long start) {
            int taken = 0;
            for (int count = STRETCH; count == STRETCH; taken += count) {
                long now = taken == 0 ? start : stage.clock().now();
                count = read(batch, Math.min(STRETCH, allowed - taken));
                if (count > 0) {
                    check(count, now);
                    catchUps.onBatch(batch.stream(), count, dues[0], dues[count - 1], now);
                }
            }
            return taken;
        }

        private int read(Batch batch, int most) {
            int count = 0;
            for (; count < most && batch.next(window); count++) {
                logs[count] = window.log;
                sequences[count] = window.sequence;
                contents[count] = check.contentOf(window);
                dues[count] = firstDue + Values.dueOf(window.bodyArray, window.bodyOffset, window.bodyLength);
            }
            return count;
        }

        /** Nearly every log's state is a cache miss. In a loop this short, the processor waits for many at once. */
        private void check(int count, long now) {
            for (int i = 0; i < count; i++) {
                boolean isNew = check.accept(logs[i], sequences[i], contents[i]);
                isTimed[i] = isNew && dues[i] >= firstDue && dues[i] < endDue;
            }
            for (int i = 0; i < count; i++) {
                if (isTimed[i]) {
                    waits.record(dues[i], now);
                }
            }
        }

        @Override
        public void onExpired(IntPredicate logs) {
            synchronized (Team.this) {
                if (born == generation) {
                    generation++;
                    expiry = new Expiry(stage.clock().now(), logs);
                    var unused = stage.spawn("Team " + name, Team.this::drop);
                }
            }
        }

        @Override
        public void onFailed(Throwable cause) {
            synchronized (Team.this) {
                if (born == generation) {
                    stage.fail("Worker " + assignment.worker() + " of team " + name, cause);
                }
            }
        }
    }
}
