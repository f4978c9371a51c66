package braid.bench.run;

import braid.bench.check.Violations;
import braid.bench.crew.Crew;
import braid.bench.load.Schedule;
import braid.bench.measure.Timeline;
import braid.bench.system.Assignment;
import braid.bench.system.BenchWrite;
import braid.bench.system.DeliveredBatch;
import braid.bench.system.Delivery;
import braid.bench.system.Logs;
import braid.bench.system.Processes;
import braid.bench.system.Receiver;
import braid.bench.system.Sender;
import braid.bench.system.Target;
import braid.bench.workload.Overrides;
import braid.bench.workload.Workload;
import braid.bench.workload.WorkloadFile;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * Measures what the generator and the checker cost on one thread, with no system in between: Tidewell's writes, in pages
 * of 50 sorted by partition, through ten teams in turn. Run it with {@code braid.jar} and this module's test classes
 * on the class path.
 */
final class CheckerSpeed implements Target, Logs {
    private static final int WRITES = 1_000_000;
    private static final int PAGE = 50;
    private static final int TEAMS = 10;

    private final List<Receiver> workers = new ArrayList<>();

    public static void main(String[] arguments) {
        Workload workload =
                WorkloadFile.read(Path.of("workloads/tidewell.json"), new Overrides(List.of("writers=1"), 1, 1));
        for (int round = 0; round < 5; round++) {
            new CheckerSpeed().measure(workload);
        }
    }

    private void measure(Workload workload) {
        Schedule.Writes source = new Schedule(workload).of(0);
        long[] sequences = new long[count()];
        List<Page> pages = new ArrayList<>();
        long drawing = -cpuNanos();
        long bytes = 0;
        for (int i = 0; i < WRITES; i++) {
            bytes += source.next().body().length;
        }
        drawing += cpuNanos();
        while (pages.size() * PAGE < WRITES) {
            pages.add(new Page(
                    new ArrayList<>(Stream.generate(source::next).limit(PAGE).toList()), sequences));
        }
        RunClock clock = new RunClock(Crew.alone(), System.nanoTime() / 1000);
        Stage stage = new Stage(
                workload, this, clock, new Violations(), Executors.newCachedThreadPool(), new Traces(List::of));
        for (int team = 0; team < TEAMS; team++) {
            new Team(stage, workload.teams().get(0), team, "team", List.of(0), new Timeline()).connect();
        }
        long start = cpuNanos();
        pages.forEach(page -> workers.forEach(worker -> worker.take(page)));
        System.out.printf(
                "%.0f ns to draw a write of %d bytes, %.1f ns to check and time a delivery, violations: %s%n",
                (double) drawing / WRITES,
                bytes / WRITES,
                (double) (cpuNanos() - start) / WRITES / TEAMS,
                stage.violations().list());
    }

    private static long cpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private final class Page implements DeliveredBatch {
        private final List<Delivery> changes = new ArrayList<>();
        private int next;

        Page(List<BenchWrite> writes, long[] sequences) {
            writes.sort(Comparator.comparingInt(write -> of(write.table(), write.partition())));
            ByteWriter bytes = new ByteWriter();
            writes.forEach(write -> List.of(write.key(), write.body()).forEach(part -> bytes.writeRaw(Bytes.of(part))));
            byte[] array = bytes.toArray();
            int at = 0;
            for (BenchWrite write : writes) {
                Delivery change = new Delivery();
                change.log = of(write.table(), write.partition());
                change.sequence = ++sequences[change.log];
                change.setKey(array, at, write.key().length);
                change.setBody(array, at + write.key().length, write.body().length);
                at += write.key().length + write.body().length;
                changes.add(change);
            }
        }

        @Override
        public int stream() {
            return 0;
        }

        @Override
        public boolean next(Delivery window) {
            if (next == changes.size()) {
                next = 0;
                return false;
            }
            Delivery change = changes.get(next++);
            window.log = change.log;
            window.sequence = change.sequence;
            window.setKey(change.keyArray, change.keyOffset, change.keyLength);
            window.setBody(change.bodyArray, change.bodyOffset, change.bodyLength);
            return true;
        }

        @Override
        public byte[] cursor() {
            return Bytes.EMPTY.array();
        }
    }

    @Override
    public Reading read(Assignment assignment, Receiver receiver) {
        workers.add(receiver);
        return () -> {};
    }

    @Override
    public int count() {
        return 40_000;
    }

    @Override
    public int of(int table, int partition) {
        return table * 30_000 + partition;
    }

    @Override
    public String name(int log) {
        return "log " + log;
    }

    @Override
    public String description() {
        return "nothing";
    }

    @Override
    public Logs logs() {
        return this;
    }

    @Override
    public Sender sender(int writer) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Optional<Processes> processes() {
        return Optional.empty();
    }

    @Override
    public void close() {}
}
