package braid.model;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * When the changes of some rounds finished each stage of their way. A round is all that has one millisecond as its stamp.
 * Every process samples the same rounds, by their stamps, so no message carries anything for the trace, and the traces of
 * several processes can be added up. A stage between machines is off by the difference of their clocks. Any thread may call.
 */
public final class StageTrace {
    /** In the order in which a change passes them. Each is named after the moment that ends it. */
    public enum Stage {
        /** The write was due. Only its writer knows. */
        DUE,
        /** Its batch has reached the leader's loop. */
        ARRIVED,
        /** The leader has taken it for an entry. */
        GATHERED,
        /** The entry's block is sorted and compressed. */
        ENCODED,
        /** The entry is synced on a majority, and a replica with readers has applied it. */
        APPLIED,
        /** A merger has made its page. */
        MERGED,
        /** The page is handed to a client's connection. */
        SENT,
        /** The consumer holds it. Only that consumer knows. */
        DELIVERED;

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** How long a stage took after the one before. Each round counts as the mean of its changes. */
    public record Summary(int rounds, long meanMicros, long medianMicros, long p99Micros) {}

    private static final List<Stage> STAGES = List.of(Stage.values());

    /** A row has the round's millisecond, and for each stage a weight and a weighted sum of times since that millisecond. */
    private static final int ROW = 1 + 2 * STAGES.size();

    /** One round in eight is sampled. */
    private static final int SAMPLING_BITS = 3;

    private final int maxRounds;
    private final TreeMap<Long, long[]> rows = new TreeMap<>();

    /** Makes a trace that keeps so many of the newest rounds. */
    public StageTrace(int maxRounds) {
        this.maxRounds = maxRounds;
    }

    /** Returns whether a stamp's round is traced. It is hashed, so that no tick falls in step with the sample. */
    public static boolean samples(long stamp) {
        long hash = Stamps.toMillis(stamp) * 0x9E3779B97F4A7C15L;
        return stamp != Stamps.NONE
                && ((hash ^ (hash >>> 32)) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SAMPLING_BITS) == 0;
    }

    /** Notes that some changes of a sampled round have finished a stage. {@code weight} is their number or size. */
    public synchronized void record(Stage stage, long stamp, int weight, long wallMicros) {
        long millis = Stamps.toMillis(stamp);
        long[] row = rowOf(millis);
        row[weightAt(stage)] += weight;
        row[weightAt(stage) + 1] += weight * (wallMicros - millis * 1000);
    }

    /** Returns all rounds, in the form that {@link #add} and {@link #update} take. */
    public synchronized long[] export() {
        return rows.values().stream().flatMapToLong(Arrays::stream).toArray();
    }

    /** Adds what another process has recorded. */
    public synchronized void add(long[] exported) {
        for (int at = 0; at + ROW <= exported.length; at += ROW) {
            long[] row = rowOf(exported[at]);
            for (int i = 1; i < ROW; i++) {
                row[i] += exported[at + i];
            }
        }
    }

    /** Takes a later export of the one process that this trace is a copy of. */
    public synchronized void update(long[] exported) {
        for (int at = 0; at + ROW <= exported.length; at += ROW) {
            System.arraycopy(exported, at, rowOf(exported[at]), 0, ROW);
        }
    }

    /** Sums up the rounds that have passed {@code required}. A stage is left out if none has both it and the one before. */
    public synchronized Map<Stage, Summary> summarize(Stage... required) {
        List<long[]> rounds = rows.values().stream()
                .filter(row -> Arrays.stream(required).allMatch(stage -> row[weightAt(stage)] > 0))
                .toList();
        Map<Stage, Summary> summaries = new EnumMap<>(Stage.class);
        for (int i = 1; i < STAGES.size(); i++) {
            int from = weightAt(STAGES.get(i - 1));
            int to = weightAt(STAGES.get(i));
            long[] micros = rounds.stream()
                    .filter(row -> row[from] > 0 && row[to] > 0)
                    .mapToLong(row -> row[to + 1] / row[to] - row[from + 1] / row[from])
                    .sorted()
                    .toArray();
            int count = micros.length;
            if (count > 0) {
                long mean = Arrays.stream(micros).sum() / count;
                summaries.put(STAGES.get(i), new Summary(count, mean, micros[count / 2], micros[count * 99 / 100]));
            }
        }
        return summaries;
    }

    private long[] rowOf(long millis) {
        long[] row = rows.computeIfAbsent(millis, key -> new long[ROW]);
        row[0] = millis;
        if (rows.size() > maxRounds) {
            rows.pollFirstEntry();
        }
        return row;
    }

    private static int weightAt(Stage stage) {
        return 1 + 2 * STAGES.indexOf(stage);
    }
}
