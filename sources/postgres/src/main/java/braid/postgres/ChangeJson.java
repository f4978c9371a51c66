package braid.postgres;

import braid.postgres.CapturedChange.Op;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the JSON of changes, with Debezium's field names where they fit:
 *
 * <pre>{@code
 * {"op":"u","before":null,"after":{"id":17,"state":"paid"},"unchanged":["receipt"],
 *  "source":{"connector":"postgresql","name":"shop","db":"shop","schema":"public","table":"orders",
 *            "txId":741,"lsn":24023128,"ts_ms":1800000000000,"ts_us":1800000000000123,"position":"..."}}
 * }</pre>
 *
 * <p>{@code before} has the old row if the table's replica identity is full, and otherwise at most the old key. A large
 * value that the server did not send is left out of {@code after} and named in {@code unchanged}; the whole row then
 * follows as a read. {@code lsn} and the times are those of the commit.
 */
final class ChangeJson {
    private static final JsonFactory JSON = new JsonFactory();

    /** Where a change is in the log. */
    record Place(Position position, PgOutput.Begin transaction) {}

    private interface Fields {
        void write(JsonGenerator out) throws IOException, SQLException;
    }

    private final SourceConfig source;
    private final ValueFormats formats;

    ChangeJson(SourceConfig source, ValueFormats formats) {
        this.source = source;
        this.formats = formats;
    }

    /** The row that has the key is the new one, or for a delete the old one. */
    CapturedChange row(Place place, Op op, Table table, Row keyed, @Nullable Row before) throws SQLException {
        byte[] key = object(out -> {
            for (String name : table.key()) {
                writeColumn(keyed, keyed.layout().names().indexOf(name), out);
            }
        });
        Row after = op == Op.DELETE ? null : keyed;
        byte[] value = envelope(place, op, table, out -> {
            writeRow("before", before, out);
            writeRow("after", after, out);
            if (after != null && !after.isWhole()) {
                List<String> names = after.layout().names();
                writeNames(
                        "unchanged",
                        after.absent().stream().mapToObj(names::get).toList(),
                        out);
            }
        });
        return new CapturedChange(place.position, op, table, key, value);
    }

    CapturedChange sweep(Place place, Table table, Position olderThan) throws SQLException {
        return ofTable(place, Op.SWEEP, table, out -> out.writeStringField("older_than", olderThan.toString()));
    }

    CapturedChange define(Place place, Table table) throws SQLException {
        return ofTable(place, Op.DEFINE, table, out -> {
            out.writeObjectFieldStart("columns");
            for (Table.Column column : table.columns()) {
                out.writeStringField(column.name(), column.type());
            }
            out.writeEndObject();
            writeNames("key", table.key(), out);
        });
    }

    CapturedChange suspend(Place place, Table table, String reason) throws SQLException {
        return ofTable(place, Op.SUSPEND, table, out -> out.writeStringField("reason", reason));
    }

    CapturedChange drop(Place place, Table table) throws SQLException {
        return ofTable(place, Op.DROP, table, out -> {});
    }

    private CapturedChange ofTable(Place place, Op op, Table table, Fields fields) throws SQLException {
        return new CapturedChange(place.position, op, table, null, envelope(place, op, table, fields));
    }

    private byte[] envelope(Place place, Op op, Table table, Fields fields) throws SQLException {
        return object(out -> {
            out.writeStringField("op", op.code);
            fields.write(out);
            out.writeObjectFieldStart("source");
            out.writeStringField("connector", "postgresql");
            out.writeStringField("name", source.name());
            out.writeStringField("db", source.url().database());
            out.writeStringField("schema", table.schema());
            out.writeStringField("table", table.name());
            out.writeNumberField("txId", Integer.toUnsignedLong(place.transaction.xid()));
            out.writeNumberField("lsn", place.transaction.commitLsn());
            out.writeNumberField("ts_ms", place.transaction.commitMicros() / 1000);
            out.writeNumberField("ts_us", place.transaction.commitMicros());
            out.writeStringField("position", place.position.toString());
            out.writeEndObject();
        });
    }

    private void writeRow(String field, @Nullable Row row, JsonGenerator out) throws IOException, SQLException {
        if (row == null) {
            out.writeNullField(field);
            return;
        }
        out.writeObjectFieldStart(field);
        for (int column = 0; column < row.values().length; column++) {
            if (!row.absent().get(column)) {
                writeColumn(row, column, out);
            }
        }
        out.writeEndObject();
    }

    private void writeColumn(Row row, int column, JsonGenerator out) throws IOException, SQLException {
        out.writeFieldName(row.layout().names().get(column));
        String text = row.values()[column];
        if (text == null) {
            out.writeNull();
        } else {
            formats.of(row.layout().typeOids().get(column)).write(text, out);
        }
    }

    private static void writeNames(String field, List<String> names, JsonGenerator out) throws IOException {
        out.writeFieldName(field);
        out.writeArray(names.toArray(String[]::new), 0, names.size());
    }

    private static byte[] object(Fields fields) throws SQLException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (JsonGenerator out = JSON.createGenerator(bytes)) {
            out.writeStartObject();
            fields.write(out);
            out.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }
}
