import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/**
 * Times each of pgbench's changes from its commit. For each line "TRANSACTIONS|SUM OF DELTAS" on its input it waits for those,
 * checks that the history and each table's balances have that sum, and reports.
 */
final class Tally {
    private static final int CHANGES_OF_A_TRANSACTION = 4;
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private final Histogram waits = new Histogram(3);
    private final Map<String, Map<String, Long>> amounts = new HashMap<>();
    private long changes;
    private long firstMicros;
    private long lastMicros;

    /** Runs until the process is ended. {@code poll} hands the next changes to {@link #take}. */
    void run(Runnable poll) throws IOException {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
        System.out.println("ready");
        while (true) {
            poll.run();
            if (input.ready()) {
                String[] totals = input.readLine().split("\\|");
                await(poll, CHANGES_OF_A_TRANSACTION * Long.parseLong(totals[0]));
                report(Long.parseLong(totals[1]));
            }
        }
    }

    void take(String table, String key, String json) {
        changes++;
        lastMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
        firstMicros = waits.getTotalCount() == 0 ? lastMicros : firstMicros;
        // The first such field is the one in "source", which is the commit's time.
        waits.recordValue(lastMicros - number(json, "\"ts_us\":"));
        amounts.computeIfAbsent(table, name -> new HashMap<>())
                .put(key, number(json, table.endsWith("history") ? "delta\":" : "balance\":"));
    }

    private void await(Runnable poll, long expected) {
        Instant deadline = Instant.now().plus(PATIENCE);
        while (changes < expected && Instant.now().isBefore(deadline)) {
            poll.run();
        }
        if (changes != expected) {
            throw new AssertionError(changes + " changes have come, and " + expected + " were committed.");
        }
    }

    private void report(long sum) {
        amounts.forEach((table, byKey) -> {
            if (byKey.values().stream().mapToLong(Long::longValue).sum() != sum) {
                throw new AssertionError("The amounts of " + table + " do not add up to " + sum + ".");
            }
        });
        System.out.printf(
                "%d changes/s; wait p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, longest %.1f ms%n",
                waits.getTotalCount() * 1_000_000 / (lastMicros - firstMicros),
                waits.getValueAtPercentile(50) / 1e3,
                waits.getValueAtPercentile(99) / 1e3,
                waits.getValueAtPercentile(99.9) / 1e3,
                waits.getMaxValue() / 1e3);
        waits.reset();
    }

    private static long number(String json, String after) {
        int start = json.indexOf(after) + after.length();
        int end = start + 1;
        while (Character.isDigit(json.charAt(end))) {
            end++;
        }
        return Long.parseLong(json, start, end, 10);
    }
}
