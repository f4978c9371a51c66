package braid.connector;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Scan;
import braid.client.Start;
import braid.postgres.Position;
import braid.wire.Bytes;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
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
        open(client).visitAll(onFound);
    }

    Pass open(BraidClient client) {
        return new Pass(
                this,
                client.reader(ReadOptions.feed(target).from(Start.snapshot()).bufferBytes(BUFFER_BYTES)));
    }

    /** One way through the table. If it is left unfinished, it ends with the client. */
    static final class Pass {
        private final StoredRows wanted;
        private final Reader reader;
        private @Nullable Scan rows;
        private boolean isLastBatch;

        private Pass(StoredRows wanted, Reader reader) {
            this.wanted = wanted;
            this.reader = reader;
        }

        void visitAll(Visitor onFound) throws InterruptedException {
            try (reader) {
                while (visitNext(Duration.ofSeconds(1), onFound) || !isLastBatch) {
                    if (Thread.interrupted()) {
                        throw new InterruptedException();
                    }
                }
            }
        }

        /** Visits the rows that have come, for at most some time. Returns whether that was all. */
        boolean visitFor(Duration time, Visitor onFound) throws InterruptedException {
            long began = System.nanoTime();
            while (visitNext(Duration.ZERO, onFound)) {
                if (System.nanoTime() - began >= time.toNanos()) {
                    return false;
                }
            }
            if (isLastBatch) {
                reader.close();
            }
            return isLastBatch;
        }

        /** Returns false if no row is at hand. */
        private boolean visitNext(Duration patience, Visitor onFound) throws InterruptedException {
            while (rows == null || !rows.next()) {
                rows = null;
                Batch batch = isLastBatch ? null : reader.poll(patience);
                if (batch == null) {
                    return false;
                }
                isLastBatch = batch.endsSnapshot();
                rows = batch.scan();
            }
            Row row = wanted.ownRowIn(rows.bytes().value());
            if (row != null && wanted.which.test(row)) {
                onFound.accept(rows.bytes().key(), row);
            }
            return true;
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
