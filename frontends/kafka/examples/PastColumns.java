import io.debezium.jdbc.JdbcConfiguration;
import io.debezium.jdbc.JdbcConnection;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.postgresql.Driver;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.ReplicationProtocol;
import org.postgresql.replication.PGReplicationConnectionImpl;
import org.postgresql.replication.PGReplicationStream;

/**
 * Keeps a migration from spoiling the changes before it. Debezium asks today's catalog which of a change's columns are its key, and
 * which can be NULL. So a change that is read after a rename has no key, and after SET NOT NULL its NULLs become '', 0 or the default.
 *
 * <p>Debezium has no setting for either, but takes its connections from this class. They name the key that PostgreSQL's log has, and
 * call every other column nullable.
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
    private record Relation(long oid, List<String> columns, List<String> key) {}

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
        return amend(PGReplicationStream.class, plain, (method, arguments, result) -> {
            if (method.startsWith("read")) {
                DECODING.set(result instanceof ByteBuffer message ? relationIn(message.duplicate()) : null);
            }
            return result;
        });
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
                keys.put(table, new ArrayList<>());
                try (ResultSet key = catalog.getPrimaryKeys(null, table.get(0), table.get(1))) {
                    while (key.next()) {
                        keys.get(table).add(key.getString("COLUMN_NAME"));
                    }
                }
            }
            return keys.get(table).contains(columns.getString("COLUMN_NAME")) ? result : DatabaseMetaData.columnNullable;
        });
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
            query.setLong(1, table.oid);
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

    /** Reads pgoutput's message Relation, and returns null for any other. */
    private static Relation relationIn(ByteBuffer message) {
        if (message.get() != 'R') {
            return null;
        }
        Relation table = new Relation(Integer.toUnsignedLong(message.getInt()), new ArrayList<>(), new ArrayList<>());
        textIn(message); // The schema.
        textIn(message); // The name.
        boolean hasDefaultIdentity = message.get() == 'd';
        for (int left = message.getShort(); left > 0; left--) {
            boolean isInIdentity = (message.get() & 1) != 0;
            String name = textIn(message);
            message.getLong(); // The type and its modifier.
            table.columns.add(name);
            if (hasDefaultIdentity && isInIdentity) {
                table.key.add(name);
            }
        }
        return table;
    }

    private static String textIn(ByteBuffer message) {
        var text = new ByteArrayOutputStream();
        for (byte next = message.get(); next != 0; next = message.get()) {
            text.write(next);
        }
        return text.toString(StandardCharsets.UTF_8);
    }

    private static <T> T amend(Class<T> type, T plain, Amendment amendment) {
        return type.cast(Proxy.newProxyInstance(
                PastColumns.class.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
                    try {
                        return amendment.apply(method.getName(), arguments, method.invoke(plain, arguments));
                    } catch (InvocationTargetException failure) {
                        throw failure.getCause();
                    }
                }));
    }
}
