import static java.nio.charset.StandardCharsets.ISO_8859_1;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Scan;
import braid.client.Start;
import braid.wire.Bytes;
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
 * Reads pgbench's changes, and times each from its commit. For each line "TRANSACTIONS|SUM OF DELTAS" on its input it waits
 * for those, checks that the history and each table's balances have that sum, and reports.
 */
public final class Consumer {
    private static final int CHANGES_OF_A_TRANSACTION = 4;
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private final Histogram waits = new Histogram(3);
    private final Map<String, Map<String, Long>> amounts = new HashMap<>();
    private long changes;
    private long firstMicros;
    private long lastMicros;

    public static void main(String[] arguments) throws IOException {
        Consumer consumer = new Consumer();
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
        try (BraidClient braid = BraidClient.connect(arguments[0]);
                Reader reader = braid.reader(ReadOptions.feed(arguments[1]).from(Start.latest()))) {
            System.out.println("ready");
            while (true) {
                consumer.take(reader);
                if (input.ready()) {
                    String[] totals = input.readLine().split("\\|");
                    consumer.await(reader, CHANGES_OF_A_TRANSACTION * Long.parseLong(totals[0]));
                    consumer.report(Long.parseLong(totals[1]));
                }
            }
        }
    }

    private void await(Reader reader, long expected) {
        Instant deadline = Instant.now().plus(PATIENCE);
        while (changes < expected && Instant.now().isBefore(deadline)) {
            take(reader);
        }
        if (changes != expected) {
            throw new AssertionError(changes + " changes have come, and " + expected + " were committed.");
        }
    }

    private void take(Reader reader) {
        Batch batch = reader.poll(Duration.ofMillis(100));
        if (batch == null) {
            return;
        }
        for (Scan scan = batch.scan(); scan.next(); changes++) {
            Bytes value = scan.bytes().value();
            String json = new String(value.array(), value.offset(), value.length(), ISO_8859_1);
            lastMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
            firstMicros = waits.getTotalCount() == 0 ? lastMicros : firstMicros;
            waits.recordValue(lastMicros - number(json, "\"ts_us\":"));
            String table = scan.table().name();
            amounts.computeIfAbsent(table, name -> new HashMap<>())
                    .put(scan.bytes().key().text(), number(json, table.endsWith("history") ? "delta\":" : "balance\":"));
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
