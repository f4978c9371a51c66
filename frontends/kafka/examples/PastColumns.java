import io.debezium.jdbc.JdbcConfiguration;
import io.debezium.jdbc.JdbcConnection;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.postgresql.Driver;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.ReplicationProtocol;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationConnectionImpl;
import org.postgresql.replication.PGReplicationStream;

/**
 * Keeps a migration from spoiling the changes before it. Debezium asks today's catalog which of a change's columns are its key, and
 * which can be NULL. So a change that is read after a rename has no key, and after SET NOT NULL its NULLs become '', 0 or the default.
 *
 * <p>Debezium has no setting for either, but takes its connections from this class. They name the key that PostgreSQL's log has, and
 * call every other column nullable. Where the log names no key, today's stands in, and is nullable from the first change that lacks it.
 */
public final class PastColumns implements JdbcConnection.ConnectionFactory {
    private static final JdbcConnection.ConnectionFactory PLAIN = JdbcConnection.patternBasedFactory(
            "jdbc:postgresql://${hostname}:${port}/${dbname}",
            Driver.class.getName(),
            Driver.class.getClassLoader(),
            JdbcConfiguration.PORT.withDefault("5432"));

    /** The message that Debezium is decoding, if it describes a table. */
    private static final ThreadLocal<Relation> DECODING = new ThreadLocal<>();

    /** The place of NULLABLE in a row of {@link DatabaseMetaData#getColumns}. */
    private static final int NULLABLE = 11;

    /** A table as it was. The log marks its primary key only under the default replica identity. */
    private static final class Relation {
        final List<String> columns = new ArrayList<>();
        final List<String> key = new ArrayList<>();

        /** The places of the columns that Debezium takes for NOT NULL only because they are in today's key. */
        final BitSet presumedKey = new BitSet();

        final ByteBuffer message;
        final int oid;
        boolean hasLackedKey;

        /** Reads pgoutput's message Relation. */
        Relation(ByteBuffer whole) {
            message = whole.duplicate();
            ByteBuffer in = whole.duplicate();
            in.get(); // The kind.
            oid = in.getInt();
            textIn(in); // The schema.
            textIn(in); // The name.
            boolean hasDefaultIdentity = in.get() == 'd';
            for (int left = in.getShort(); left > 0; left--) {
                boolean isInIdentity = (in.get() & 1) != 0;
                String name = textIn(in);
                in.getLong(); // The type and its modifier.
                columns.add(name);
                if (hasDefaultIdentity && isInIdentity) {
                    key.add(name);
                }
            }
        }

        /** Reads the old and the new row of an insert, an update or a delete. */
        boolean lacksPresumedKey(ByteBuffer rows) {
            while (!presumedKey.isEmpty() && rows.hasRemaining()) {
                rows.get(); // Which row it is.
                for (int column = 0, count = rows.getShort(); column < count; column++) {
                    byte kind = rows.get();
                    if (kind == 'n' && presumedKey.get(column)) {
                        return true;
                    } else if (kind == 't' || kind == 'b') {
                        int length = rows.getInt();
                        rows.position(rows.position() + length);
                    }
                }
            }
            return false;
        }
    }

    /** Notes which table a stream describes. Before a change that lacks the presumed key, it describes that table again. */
    private static final class Descriptions implements InvocationHandler {
        private final PGReplicationStream plain;
        private final Map<Integer, Relation> tables = new HashMap<>();
        private volatile ByteBuffer heldBack;

        Descriptions(PGReplicationStream plain) {
            this.plain = plain;
        }

        @Override
        public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            if (method.getName().startsWith("read")) {
                DECODING.remove();
                ByteBuffer message = heldBack != null ? heldBack : (ByteBuffer) call(plain, method, arguments);
                heldBack = null;
                return message == null ? null : passOn(message);
            }
            // A description has no position in the log.
            return heldBack != null && method.getName().equals("getLastReceiveLSN")
                    ? LogSequenceNumber.INVALID_LSN
                    : call(plain, method, arguments);
        }

        private ByteBuffer passOn(ByteBuffer message) {
            ByteBuffer in = message.duplicate();
            byte kind = in.get();
            if (kind == 'R') {
                Relation table = new Relation(message);
                tables.put(table.oid, table);
                DECODING.set(table);
            } else if (kind == 'I' || kind == 'U' || kind == 'D') {
                Relation table = tables.get(in.getInt());
                if (table != null && table.lacksPresumedKey(in)) {
                    table.hasLackedKey = true;
                    table.presumedKey.clear();
                    heldBack = message;
                    DECODING.set(table);
                    return table.message.duplicate();
                }
            }
            return message;
        }
    }

    private interface Amendment {
        Object apply(String method, Object[] arguments, Object result) throws SQLException;
    }

    @Override
    public Connection connect(JdbcConfiguration settings) throws SQLException {
        return amended(PLAIN.connect(settings).unwrap(BaseConnection.class));
    }

    private static BaseConnection amended(BaseConnection plain) {
        return amend(BaseConnection.class, plain, (method, arguments, result) -> switch (method) {
            case "unwrap" -> arguments[0] == BaseConnection.class ? amended(plain) : result;
            case "getMetaData" -> amended((DatabaseMetaData) result);
            case "getReplicationAPI" -> new PGReplicationConnectionImpl(amended(plain));
            case "getReplicationProtocol" ->
                amend(ReplicationProtocol.class, (ReplicationProtocol) result, (start, options, stream) ->
                        amended((PGReplicationStream) stream));
            default -> result;
        });
    }

    private static PGReplicationStream amended(PGReplicationStream plain) {
        return proxy(PGReplicationStream.class, new Descriptions(plain));
    }

    private static DatabaseMetaData amended(DatabaseMetaData plain) {
        return amend(DatabaseMetaData.class, plain, (method, arguments, result) -> {
            if (method.equals("getPrimaryKeys") && DECODING.get() != null) {
                ((ResultSet) result).close();
                return asRows(plain.getConnection(), keyOf(DECODING.get(), plain.getConnection()));
            }
            return method.equals("getColumns") ? nullableButForKeys((ResultSet) result, plain) : result;
        });
    }

    /** A snapshot could not use the index of a key that may be NULL. */
    private static ResultSet nullableButForKeys(ResultSet columns, DatabaseMetaData catalog) {
        Map<List<String>, List<String>> keys = new HashMap<>();
        return amend(ResultSet.class, columns, (method, arguments, result) -> {
            if (!method.equals("getInt") || !arguments[0].equals(NULLABLE)) {
                return result;
            }
            List<String> table = List.of(columns.getString("TABLE_SCHEM"), columns.getString("TABLE_NAME"));
            if (!keys.containsKey(table)) {
                keys.put(table, neverNullIn(table, catalog));
            }
            return keys.get(table).contains(columns.getString("COLUMN_NAME")) ? result : DatabaseMetaData.columnNullable;
        });
    }

    private static List<String> neverNullIn(List<String> table, DatabaseMetaData catalog) throws SQLException {
        Relation past = DECODING.get();
        if (past != null && (!past.key.isEmpty() || past.hasLackedKey)) {
            return past.key;
        }
        List<String> today = new ArrayList<>();
        try (ResultSet key = catalog.getPrimaryKeys(null, table.get(0), table.get(1))) {
            while (key.next()) {
                today.add(key.getString("COLUMN_NAME"));
            }
        }
        if (past != null) {
            today.stream().filter(past.columns::contains).map(past.columns::indexOf).forEach(past.presumedKey::set);
        }
        return today;
    }

    /** Returns a key's columns under their names of that time. Their order, which the log lacks, decides the bytes of an event's key. */
    private static List<String> keyOf(Relation table, Connection database) throws SQLException {
        List<String> today = new ArrayList<>();
        Map<Integer, String> keyToday = new HashMap<>();
        List<Integer> places = new ArrayList<>();
        try (PreparedStatement query = database.prepareStatement("""
                SELECT attname, array_position(indkey[0:indnkeyatts - 1], attnum) - 1
                FROM pg_attribute LEFT JOIN pg_index ON indrelid = attrelid AND indisprimary
                WHERE attrelid = ?::oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum""")) {
            query.setLong(1, Integer.toUnsignedLong(table.oid));
            for (ResultSet column = query.executeQuery(); column.next(); ) {
                today.add(column.getString(1));
                if (column.getObject(2) instanceof Integer place) {
                    places.add(place);
                    keyToday.put(place, column.getString(1));
                }
            }
        }
        if (!table.key.isEmpty() && table.key.size() != places.size()) {
            return table.key;
        }
        List<String> key = new ArrayList<>();
        for (int place = 0; place < places.size(); place++) {
            String name = keyToday.get(place);
            int column = today.indexOf(name);
            boolean wasRenamed = !table.columns.contains(name)
                    && column < table.columns.size()
                    && !today.contains(table.columns.get(column));
            key.add(!table.key.isEmpty()
                    ? table.key.get(places.indexOf(place))
                    : wasRenamed ? table.columns.get(column) : name);
        }
        return key;
    }

    private static ResultSet asRows(Connection database, List<String> key) throws SQLException {
        PreparedStatement query = database.prepareStatement(
                "SELECT NULL, NULL, NULL, column_name, key_seq FROM unnest(?) WITH ORDINALITY k (column_name, key_seq)");
        query.setArray(1, database.createArrayOf("text", key.toArray()));
        query.closeOnCompletion();
        return query.executeQuery();
    }

    private static String textIn(ByteBuffer message) {
        var text = new ByteArrayOutputStream();
        for (byte next = message.get(); next != 0; next = message.get()) {
            text.write(next);
        }
        return text.toString(StandardCharsets.UTF_8);
    }

    private static <T> T amend(Class<T> type, T plain, Amendment amendment) {
        return proxy(type, (proxy, method, arguments) -> amendment.apply(method.getName(), arguments, call(plain, method, arguments)));
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(PastColumns.class.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private static Object call(Object plain, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(plain, arguments);
        } catch (InvocationTargetException failure) {
            throw failure.getCause();
        }
    }
}
