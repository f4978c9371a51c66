package braid.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.postgres.CapturedChange.Op;
import java.sql.SQLException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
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
    private static final int MOST_REMEMBERED = 256;
    private static final byte[] NULL = "null".getBytes(UTF_8);
    private static final byte[] OP = "{\"op\":".getBytes(UTF_8);
    private static final byte[] BEFORE = ",\"before\":".getBytes(UTF_8);
    private static final byte[] AFTER = ",\"after\":".getBytes(UTF_8);

    /** Where a change is in the log. */
    record Place(Position position, PgOutput.Begin transaction) {}

    /** What the rows of one layout have in common. Each name ends with its colon. */
    private static final class Columns {
        final byte[][] names;

        /** A format is looked up at its first value, since that can take a wait. */
        final @Nullable ValueFormat[] formats;

        Columns(Layout layout, JsonBuffer scratch) {
            names = layout.names().stream()
                    .map(name -> scratch.addString(name).add(':').take())
                    .toArray(byte[][]::new);
            formats = new ValueFormat[names.length];
        }
    }

    private final SourceConfig source;
    private final ValueFormats formats;
    private final JsonBuffer out = new JsonBuffer();
    private final JsonBuffer scratch = new JsonBuffer();
    private final IdentityHashMap<Layout, Columns> layouts = new IdentityHashMap<>();
    private final IdentityHashMap<Table, byte[]> origins = new IdentityHashMap<>();
    private PgOutput.@Nullable Begin transaction;
    private byte[] transactionFields = {};

    ChangeJson(SourceConfig source, ValueFormats formats) {
        this.source = source;
        this.formats = formats;
    }

    /** The row that has the key is the new one, or for a delete the old one. */
    CapturedChange row(Place place, Op op, Table table, Row keyed, @Nullable Row before) throws SQLException {
        Columns columns = columnsOf(keyed);
        out.add('{');
        for (int i = 0; i < table.key().size(); i++) {
            addColumn(
                    i > 0,
                    keyed,
                    columns,
                    keyed.layout().names().indexOf(table.key().get(i)));
        }
        byte[] key = out.add('}').take();
        Row after = op == Op.DELETE ? null : keyed;
        begin(op).add(BEFORE);
        addRow(before);
        out.add(AFTER);
        addRow(after);
        if (after != null && !after.isWhole()) {
            List<String> names = after.layout().names();
            addNames("unchanged", after.absent().stream().mapToObj(names::get).toList());
        }
        return end(place, op, table, key);
    }

    CapturedChange sweep(Place place, Table table, Position olderThan) {
        begin(Op.SWEEP).add(",\"older_than\":").addString(olderThan.toString());
        return end(place, Op.SWEEP, table, null);
    }

    CapturedChange define(Place place, Table table) {
        begin(Op.DEFINE).add(",\"columns\":{");
        String separator = "";
        for (Table.Column column : table.columns()) {
            out.add(separator).addString(column.name()).add(':').addString(column.type());
            separator = ",";
        }
        out.add('}');
        addNames("key", table.key());
        return end(place, Op.DEFINE, table, null);
    }

    CapturedChange suspend(Place place, Table table, String reason) {
        begin(Op.SUSPEND).add(",\"reason\":").addString(reason);
        return end(place, Op.SUSPEND, table, null);
    }

    CapturedChange drop(Place place, Table table) {
        begin(Op.DROP);
        return end(place, Op.DROP, table, null);
    }

    private JsonBuffer begin(Op op) {
        return out.add(OP).addString(op.code);
    }

    @SuppressWarnings("ReferenceEquality") // A transaction's changes share the object.
    private CapturedChange end(Place place, Op op, Table table, byte @Nullable [] key) {
        if (place.transaction != transaction) {
            transaction = place.transaction;
            transactionFields = fieldsOf(place.transaction);
        }
        out.add(originOf(table)).add(transactionFields).add(place.position.toString());
        return new CapturedChange(
                place.position, op, table, key, out.add('"').add('}').add('}').take());
    }

    private static byte[] fieldsOf(PgOutput.Begin begin) {
        return (",\"txId\":" + Integer.toUnsignedLong(begin.xid()) + ",\"lsn\":" + begin.commitLsn() + ",\"ts_ms\":"
                        + begin.commitMicros() / 1000 + ",\"ts_us\":" + begin.commitMicros() + ",\"position\":\"")
                .getBytes(UTF_8);
    }

    private byte[] originOf(Table table) {
        byte[] origin = origins.get(table);
        if (origin == null) {
            scratch.add(",\"source\":{\"connector\":\"postgresql\",\"name\":").addString(source.name());
            scratch.add(",\"db\":").addString(source.url().database());
            scratch.add(",\"schema\":").addString(table.schema());
            origin = scratch.add(",\"table\":").addString(table.name()).take();
            remember(origins, table, origin);
        }
        return origin;
    }

    private Columns columnsOf(Row row) {
        Columns columns = layouts.get(row.layout());
        if (columns == null) {
            columns = new Columns(row.layout(), scratch);
            remember(layouts, row.layout(), columns);
        }
        return columns;
    }

    private static <K, V> void remember(Map<K, V> known, K key, V value) {
        if (known.size() == MOST_REMEMBERED) {
            known.clear();
        }
        known.put(key, value);
    }

    private void addRow(@Nullable Row row) throws SQLException {
        if (row == null) {
            out.add(NULL);
            return;
        }
        Columns columns = columnsOf(row);
        out.add('{');
        boolean follows = false;
        for (int column = 0; column < row.values().length; column++) {
            if (!row.absent().get(column)) {
                addColumn(follows, row, columns, column);
                follows = true;
            }
        }
        out.add('}');
    }

    private void addColumn(boolean follows, Row row, Columns columns, int column) throws SQLException {
        if (follows) {
            out.add(',');
        }
        out.add(columns.names[column]);
        String text = row.values()[column];
        if (text == null) {
            out.add(NULL);
            return;
        }
        ValueFormat format = columns.formats[column];
        if (format == null) {
            format = formats.of(row.layout().typeOids().get(column));
            columns.formats[column] = format;
        }
        out.addValue(text, format);
    }

    private void addNames(String field, List<String> names) {
        out.add(',').addString(field).add(":[");
        for (int i = 0; i < names.size(); i++) {
            out.add(i == 0 ? "" : ",").addString(names.get(i));
        }
        out.add(']');
    }
}
