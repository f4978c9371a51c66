import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.Run;
import braid.readiness.Arena;
import braid.readiness.Harvest;
import braid.index.IndexTotals;
import braid.readiness.LiveLogs;
import braid.readiness.Visits;
import braid.readiness.Watchers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

/** The CPU time to take in one entry and hand it to a shard's live readers, in three ways. */
public final class Live {
    private static final int ENTRIES = 5_000;
    private static final int WINDOW_ENTRIES = 150;

    interface Way {
        /** Appends an entry, lets every reader catch up, and returns the number of runs delivered. */
        long onEntry(List<Run> entry);

        void forget(long stamp);
    }

    public static void main(String[] args) {
        System.out.println("| Partitions (busy) | Readers | Readiness | From the wake-up | Polling | Scan |\n| --- | --- | --- | --- | --- | --- |");
        for (int[] shape : new int[][] {{417, 17}, {4_170, 17}, {41_700, 17}, {417, 417}}) {
            int n = shape[0];
            List<List<Run>> entries = Stream.generate(new Traffic(n, shape[1])::next).limit(ENTRIES).toList();
            row(shape, "1 of everything", entries, List.of(PartitionSet.ALL));
            row(shape, "1 of the quiet table", entries, List.of(Traffic.QUIET));
            row(shape, "50, a fiftieth each", entries, split(n, 50));
            row(shape, "400, a 400th each", entries, split(n, 400));
        }
    }

    private static List<PartitionSet> split(int n, int ways) {
        return IntStream.range(0, ways).mapToObj(i -> PartitionSet.range(i * n / ways, (i + 1) * n / ways)).toList();
    }

    private static void row(int[] shape, String name, List<List<Run>> entries, List<PartitionSet> readers) {
        List<BiFunction<Integer, List<PartitionSet>, Way>> ways = List.of(
                (n, sets) -> new Readiness(sets, false), (n, sets) -> new Readiness(sets, true), Polling::new, Scan::new);
        double[][] micros = new double[4][9];
        long expected = -1;
        for (int round = 0; round < 9; round++) {
            for (int w = 0; w < 4; w++) {
                Way way = ways.get(w).apply(shape[0], readers);
                long delivered = 0;
                long start = System.nanoTime();
                for (int i = 0; i < ENTRIES; i++) {
                    delivered += way.onEntry(entries.get(i));
                    if (i % WINDOW_ENTRIES == WINDOW_ENTRIES - 1) {
                        way.forget(entries.get(i).get(0).stamp());
                    }
                }
                micros[w][round] = (System.nanoTime() - start) / 1e3 / ENTRIES;
                if (expected >= 0 && delivered != expected) {
                    throw new AssertionError("The ways disagree: " + delivered + " and " + expected);
                }
                expected = delivered;
            }
        }
        Arrays.stream(micros).forEach(Arrays::sort);
        System.out.printf("| %,d (%d) | %s | %.1f | %.1f | %.1f | %.1f |%n",
                shape[0], shape[1], name, micros[0][4], micros[1][4], micros[2][4], micros[3][4]);
    }

    /** Braid's way. */
    static final class Readiness implements Way {
        final LiveLogs logs = new LiveLogs(IndexTotals.EMPTY, List.of(), new Visits());
        final Watchers watchers = new Watchers();
        final List<PartitionSet> readers;
        final Position[] positions;
        final boolean[] ready;

        final boolean fromWakeUp;

        /** With {@code fromWakeUp}, a reader that slept reads from the entry that woke it, not from its last change. */
        Readiness(List<PartitionSet> readers, boolean fromWakeUp) {
            this.fromWakeUp = fromWakeUp;
            this.readers = readers;
            positions = new Position[readers.size()];
            ready = new boolean[readers.size()];
            Arrays.fill(positions, Position.START);
            IntStream.range(0, ready.length).forEach(i -> watchers.add(readers.get(i), () -> ready[i] = true));
        }

        public long onEntry(List<Run> entry) {
            for (Run run : entry) {
                logs.append(run.stamp(), run.partition(), run.count(), run.changes());
                watchers.wake(run.partition());
            }
            long stamp = entry.get(0).stamp();
            long delivered = 0;
            for (int i = 0; i < ready.length; i++) {
                if (ready[i]) {
                    ready[i] = false;
                    Harvest harvest = new Harvest(stamp, 1 << 20);
                    if (fromWakeUp) {
                        positions[i] = Position.endOf(stamp - 1);
                    }
                    if (!logs.covers(readers.get(i), positions[i])) {
                        throw new AssertionError("A live reader needs the disk");
                    }
                    logs.read(readers.get(i), positions[i], harvest);
                    positions[i] = Position.endOf(stamp);
                    delivered += harvest.runs().size();
                }
            }
            return delivered;
        }

        public void forget(long stamp) {
            logs.forgetThrough(stamp);
        }
    }

    /** A log for each partition. After each entry, each reader looks at all of its own. */
    static final class Polling implements Way {
        static final class Log {
            final List<Run> runs = new ArrayList<>();
            long lastStamp;
            long sequence;
        }

        final Arena arena = new Arena();
        final Long2ObjectHashMap<Log> logs = new Long2ObjectHashMap<>();
        final List<Log> written = new ArrayList<>();
        final List<Log[]> readers = new ArrayList<>();
        long position;

        Polling(int partitions, List<PartitionSet> sets) {
            List<Long> ids = new ArrayList<>();
            IntStream.range(0, partitions).forEach(i -> ids.add((long) i));
            IntStream.range(0, Traffic.QUIET_PARTITIONS).forEach(i -> ids.add(PartitionIds.of(1, i)));
            ids.forEach(id -> logs.put((long) id, new Log()));
            for (PartitionSet set : sets) {
                readers.add(ids.stream().filter(set::contains).map(id -> logs.get((long) id)).toArray(Log[]::new));
            }
        }

        public long onEntry(List<Run> entry) {
            for (Run run : entry) {
                Log log = logs.get(run.partition());
                if (log.runs.isEmpty()) {
                    written.add(log);
                }
                log.runs.add(new Run(run.stamp(), run.partition(), log.sequence + 1, run.count(), arena.copy(run.changes())));
                log.sequence += run.count();
                log.lastStamp = run.stamp();
            }
            long delivered = 0;
            for (Log[] reader : readers) {
                List<Run> news = new ArrayList<>();
                for (Log log : reader) {
                    if (log.lastStamp > position) {
                        for (int i = log.runs.size() - 1; i >= 0 && log.runs.get(i).stamp() > position; i--) {
                            news.add(log.runs.get(i));
                        }
                    }
                }
                news.sort(Run.STREAM_ORDER);
                delivered += news.size();
            }
            position = entry.get(0).stamp();
            return delivered;
        }

        public void forget(long stamp) {
            written.forEach(log -> log.runs.clear());
            written.clear();
        }
    }

    /** One log for the shard. After each entry, each reader filters what is new. */
    static final class Scan implements Way {
        final Arena arena = new Arena();
        final Long2ObjectHashMap<long[]> sequences = new Long2ObjectHashMap<>();
        final List<Run> log = new ArrayList<>();
        final List<PartitionSet> readers;

        Scan(int partitions, List<PartitionSet> readers) {
            this.readers = readers;
        }

        public long onEntry(List<Run> entry) {
            int position = log.size();
            for (Run run : entry) {
                long[] sequence = sequences.computeIfAbsent(run.partition(), (long id) -> new long[1]);
                log.add(new Run(run.stamp(), run.partition(), sequence[0] + 1, run.count(), arena.copy(run.changes())));
                sequence[0] += run.count();
            }
            long delivered = 0;
            for (PartitionSet reader : readers) {
                List<Run> news = new ArrayList<>();
                for (int i = position; i < log.size(); i++) {
                    if (reader.contains(log.get(i).partition())) {
                        news.add(log.get(i));
                    }
                }
                delivered += news.size();
            }
            return delivered;
        }

        public void forget(long stamp) {
            log.clear();
        }
    }
}
