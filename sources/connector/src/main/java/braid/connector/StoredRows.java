package braid.connector;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Scan;
import braid.client.Start;
import braid.postgres.Position;
import braid.wire.Bytes;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Some of one source's rows in a table of Braid. Rows of other sources and of other writers can share the table, and are left alone. */
record StoredRows(String source, String target, Predicate<Row> which) {
    private static final int BUFFER_BYTES = 2 << 20;
    private static final ObjectReader ENVELOPES = Json.MAPPER.readerFor(Envelope.class);

    /**
     * What a row says of its latest change.
     *
     * @param position as text, which sorts as positions do
     */
    record Row(String op, String db, String schema, String table, String position) {
        boolean isOfGeneration(String otherPosition) {
            return position.regionMatches(0, otherPosition, 0, otherPosition.indexOf('-') + 1);
        }

        boolean isOfGeneration(long generation) {
            return isOfGeneration(new Position(generation, 0, 0).toString());
        }
    }

    interface Visitor {
        void accept(Bytes key, Row row) throws InterruptedException;
    }

    @JsonIgnoreProperties(ignoreUnknown = true) // Otherwise the whole row is buffered.
    private record Envelope(@Nullable String op, @Nullable Origin source) {}

    @JsonIgnoreProperties(ignoreUnknown = true)
    private record Origin(
            @Nullable String name,
            @Nullable String db,
            @Nullable String schema,
            @Nullable String table,
            @Nullable String position) {}

    /** Goes through the table's latest values, and gives each of these rows with its key. */
    void scan(BraidClient client, Visitor onFound) throws InterruptedException {
        try (Reader reader =
                client.reader(ReadOptions.feed(target).from(Start.snapshot()).bufferBytes(BUFFER_BYTES))) {
            Batch batch = null;
            while (batch == null || !batch.endsSnapshot()) {
                if (Thread.interrupted()) {
                    throw new InterruptedException();
                }
                batch = reader.poll(Duration.ofSeconds(1));
                for (Scan rows = batch == null ? null : batch.scan(); rows != null && rows.next(); ) {
                    Row row = ownRowIn(rows.bytes().value());
                    if (row != null && which.test(row)) {
                        onFound.accept(rows.bytes().key(), row);
                    }
                }
            }
        }
    }

    private @Nullable Row ownRowIn(@Nullable Bytes value) {
        Envelope envelope = value == null ? null : envelopeOf(value);
        Origin origin = envelope == null ? null : envelope.source;
        return envelope != null
                        && origin != null
                        && source.equals(origin.name)
                        && origin.schema != null
                        && origin.table != null
                        && origin.position != null
                ? new Row("" + envelope.op, "" + origin.db, origin.schema, origin.table, origin.position)
                : null;
    }

    private static @Nullable Envelope envelopeOf(Bytes value) {
        try {
            return ENVELOPES.readValue(value.array(), value.offset(), value.length());
        } catch (IOException ofAnotherWriter) {
            return null;
        }
    }
}
