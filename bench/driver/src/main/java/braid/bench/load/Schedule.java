package braid.bench.load;

import braid.bench.system.BenchWrite;
import braid.bench.workload.Workload;
import braid.bench.workload.Workload.Load;
import braid.model.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Every write of a workload, writer by writer. A Poisson load whose writes go to uniformly random writers is the same
 * as an independent, slower Poisson load at each writer, which is how it is drawn. Threads may share a schedule.
 */
public final class Schedule {
    /** The due time of what comes after a writer's last write. */
    public static final long NEVER = Long.MAX_VALUE;

    private record Source(Load load, long seed, Keys keys, LoadSlots slots, Zipf slotZipf, Zipf keyZipf) {}

    private final Workload workload;
    private final List<Source> sources = new ArrayList<>();

    public Schedule(Workload workload) {
        this(workload, table -> Optional.empty());
    }

    /** Makes keys that fall into the scheduled partitions of the system's own tables, where it has them. */
    public Schedule(Workload workload, IntFunction<Optional<Table>> tables) {
        this.workload = workload;
        List<Keys> keys = IntStream.range(0, workload.tables().size())
                .parallel()
                .mapToObj(i -> new Keys(tables.apply(i)
                        .orElse(new Table(0, "", workload.tables().get(i).partitions(), Keys.DELIMITER, 1))))
                .toList();
        for (Load load : workload.loads()) {
            long seed = Mix.of(workload.seed(), sources.size());
            int partitions = workload.tables().get(load.table()).partitions();
            sources.add(new Source(
                    load,
                    seed,
                    keys.get(load.table()),
                    new LoadSlots(load, partitions, new SplittableRandom(seed)),
                    new Zipf(load.partitionZipf(), load.busy()),
                    new Zipf(load.keyZipf(), load.keys())));
        }
    }

    public static long micros(double seconds) {
        return Math.round(seconds * 1e6);
    }

    public Writes of(int writer) {
        return new Writes(writer);
    }

    /** One writer's writes, in the order in which they fall due. One thread owns an instance. */
    public final class Writes {
        private final ValueGenerator values = new ValueGenerator();
        private final List<Arrivals> loads = new ArrayList<>();
        private final int writer;
        private long drawn;
        private long due = NEVER;

        private Writes(int writer) {
            this.writer = writer;
            for (Source source : sources) {
                loads.add(new Arrivals(source, writer));
            }
            loads.forEach(load -> due = Math.min(due, load.due));
        }

        /** Returns when the next write is due, in microseconds from the start of measurement. */
        public long due() {
            return due;
        }

        public BenchWrite next() {
            int first = 0;
            while (loads.get(first).due != due) {
                first++;
            }
            int serial = (int) (drawn++ % (ValueGenerator.SERIALS / workload.writers())) * workload.writers() + writer;
            BenchWrite write =
                    loads.get(first).next(ValueGenerator.id(due + micros(workload.warmup()), serial), values);
            due = NEVER;
            for (int i = 0; i < loads.size(); i++) {
                due = Math.min(due, loads.get(i).due);
            }
            return write;
        }
    }

    /** The writes of one load at one writer. */
    private final class Arrivals {
        private final Source source;
        private final Load load;
        private final int writer;
        private final SplittableRandom random;
        private double time;
        private long swept = -1;
        private long due;

        Arrivals(Source source, int writer) {
            this.source = source;
            this.load = source.load;
            this.writer = writer;
            this.random = new SplittableRandom(Mix.of(source.seed, writer));
            this.time = load.from();
            advance();
        }

        BenchWrite next(long id, ValueGenerator values) {
            int slot = load.sweep() ? (int) (swept % load.busy()) : source.slotZipf.next(random);
            int partition = source.slots.partition(slot, time);
            byte[] key = source.keys.of(partition, source.keyZipf.next(random));
            boolean isDelete = random.nextDouble() < load.deleteShare();
            int size = isDelete ? ValueGenerator.ID_BODY_BYTES : ValueGenerator.drawSize(load.valueBytes(), random);
            BenchWrite write =
                    new BenchWrite(due, load.table(), partition, key, isDelete, values.body(id, size, random));
            advance();
            return write;
        }

        private void advance() {
            if (load.sweep()) {
                do {
                    swept++;
                } while (Math.floorMod(Mix.of(source.seed, ~swept), workload.writers()) != writer);
                time = load.from() + swept / load.rate();
            } else {
                time += random.nextExponential() * workload.writers() / load.rate();
            }
            due = time < load.to() ? Math.min(micros(time), micros(load.to()) - 1) : NEVER;
        }
    }
}
