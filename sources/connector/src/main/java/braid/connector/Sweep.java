package braid.connector;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Scan;
import braid.client.Start;
import braid.postgres.CapturedChange;
import braid.postgres.Table;
import braid.wire.Bytes;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that one table of one source last wrote before a position. Rows of other sources, of other partitions
 * and of other writers can share the table in Braid, and are left alone.
 *
 * @param olderThan a position as text, which sorts as positions do
 */
record Sweep(String source, Table table, String olderThan) {
    private static final ObjectReader ENVELOPES = Json.MAPPER.readerFor(Envelope.class);

    private record Envelope(@Nullable Origin source) {}

    private record Origin(
            @Nullable String name,
            @Nullable String schema,
            @Nullable String table,
            @Nullable String position) {}

    static String boundOf(CapturedChange sweep) {
        try {
            return Json.MAPPER.readTree(sweep.value()).required("older_than").asText();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Goes through the latest values of a table in Braid. */
    void scan(BraidClient client, String target, Consumer<Bytes> onOldKey) throws InterruptedException {
        try (Reader reader = client.reader(ReadOptions.feed(target).from(Start.snapshot()))) {
            Batch batch = null;
            while (batch == null || !batch.endsSnapshot()) {
                if (Thread.interrupted()) {
                    throw new InterruptedException();
                }
                batch = reader.poll(Duration.ofSeconds(1));
                for (Scan rows = batch == null ? null : batch.scan(); rows != null && rows.next(); ) {
                    if (isOld(rows.bytes().value())) {
                        onOldKey.accept(rows.bytes().key());
                    }
                }
            }
        }
    }

    private boolean isOld(@Nullable Bytes value) {
        Origin origin = value == null ? null : originOf(value);
        return origin != null
                && source.equals(origin.name)
                && table.schema().equals(origin.schema)
                && table.name().equals(origin.table)
                && origin.position != null
                && origin.position.compareTo(olderThan) < 0;
    }

    private static @Nullable Origin originOf(Bytes value) {
        try {
            Envelope envelope = ENVELOPES.readValue(value.array(), value.offset(), value.length());
            return envelope == null ? null : envelope.source;
        } catch (IOException ofAnotherWriter) {
            return null;
        }
    }
}
