package braid.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Properties;
import java.util.stream.Collectors;

/** A connection to a source's database. All of them print a value in the same way, whatever the server's defaults. */
final class Database implements AutoCloseable {
    /** How long the server may take to answer. */
    static final Duration PATIENCE = Duration.ofSeconds(60);

    private static final Duration LOGIN_PATIENCE = Duration.ofSeconds(8);

    private static final String SETTINGS = """
            SET DateStyle = ISO; SET TimeZone = UTC; SET IntervalStyle = iso_8601; SET extra_float_digits = 3;
            SET bytea_output = hex; SET search_path = pg_catalog; SET row_security = off;
            SET default_transaction_isolation = 'read committed'; SET synchronous_commit = local; SET jit = off""";

    /** Money is stored without its scale, so the locale C prints it rightly only if the database's own has two decimals too. */
    private static final String PIN_CURRENCY = """
            SELECT set_config('lc_monetary',
                CASE scale(1::money::numeric) WHEN 2 THEN 'C' ELSE current_setting('lc_monetary') END, false)""";

    private static final String DATA_EXCEPTION = "22";

    interface RowReader<T> {
        T read(ResultSet row) throws SQLException;
    }

    private final Connection connection;
    private final ServerText text;
    private final MessageLimit limit;

    private Database(SourceConfig source, Properties options) throws SQLException {
        DatabaseUrl url = source.url();
        options.putAll(url.tls());
        options.setProperty("user", url.user());
        options.setProperty("password", source.password().read());
        options.setProperty("ApplicationName", source.application());
        options.setProperty("loginTimeout", Long.toString(LOGIN_PATIENCE.toSeconds()));
        options.setProperty("assumeMinServerVersion", "10");
        options.setProperty("binaryTransfer", "false");
        options.setProperty("socketTimeout", Long.toString(PATIENCE.toSeconds()));
        connection = DriverManager.getConnection(
                "jdbc:postgresql://" + url.host() + ":" + url.port() + "/" + URLEncoder.encode(url.database(), UTF_8),
                options);
        try {
            execute(SETTINGS);
            pinCurrency();
            text = new ServerText(this, row("SHOW server_encoding", row -> row.getString(1)));
            limit = MessageLimit.impose(connection);
        } catch (SQLException e) {
            close();
            throw e;
        }
    }

    private void pinCurrency() throws SQLException {
        try {
            execute(PIN_CURRENCY);
        } catch (SQLException e) {
            if (!isBadData(e)) {
                throw e;
            }
            execute("SET lc_monetary = 'C'"); // The database's encoding lacks the currency's sign.
        }
    }

    /** Returns whether the server could not convert some value. */
    static boolean isBadData(SQLException e) {
        return String.valueOf(e.getSQLState()).startsWith(DATA_EXCEPTION);
    }

    static Database forQueries(SourceConfig source) throws SQLException {
        return new Database(source, new Properties());
    }

    /**
     * Connects for queries, and ends the source's other connections of this epoch and earlier ones. A process that is paused or
     * cut off would otherwise keep the slot, and perhaps a lock, until the server's timeouts.
     */
    static Database takeOver(SourceConfig source) throws SQLException {
        String sql = """
                SELECT pg_terminate_backend(pid, 2000) FROM pg_stat_activity
                WHERE usename = current_user AND datname = current_database() AND pid <> pg_backend_pid()
                    AND starts_with(application_name, ?) AND application_name COLLATE "C" <= ?""";
        Database database = forQueries(source);
        try {
            database.rows(sql, row -> true, source.slot() + " ", source.application());
            return database;
        } catch (SQLException e) {
            database.close();
            throw e;
        }
    }

    static Database forReplication(SourceConfig source) throws SQLException {
        Properties options = new Properties();
        options.setProperty("replication", "database");
        options.setProperty("preferQueryMode", "simple");
        options.setProperty("allowEncodingChanges", "true");
        return new Database(source, options);
    }

    static String quote(String identifier) {
        return '"' + identifier.replace("\"", "\"\"") + '"';
    }

    Connection connection() {
        return connection;
    }

    ServerText text() {
        return text;
    }

    void admitLargeMessagesBy(MessageLimit.Admission admission) {
        limit.admission = admission;
    }

    /** Sets how long the server may take to answer, or with zero no limit. */
    void setPatience(Duration patience) throws SQLException {
        connection.setNetworkTimeout(Runnable::run, Math.toIntExact(patience.toMillis()));
    }

    void execute(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** The server reads each parameter as text of the type that its place calls for. */
    PreparedStatement prepare(String sql, List<?> parameters) throws SQLException {
        PreparedStatement statement = connection.prepareStatement(sql);
        for (int i = 0; i < parameters.size(); i++) {
            statement.setObject(i + 1, parameters.get(i).toString(), Types.OTHER);
        }
        return statement;
    }

    <T> List<T> rows(String sql, RowReader<T> reader, Object... parameters) throws SQLException {
        return rowsInPages(0, sql, reader, parameters);
    }

    /** Keeps each answer below the {@link MessageLimit}. Outside a transaction, the driver fetches all rows at once. */
    <T> List<T> rowsInPages(int pageRows, String sql, RowReader<T> reader, Object... parameters) throws SQLException {
        try (PreparedStatement statement = prepare(sql, List.of(parameters))) {
            statement.setFetchSize(pageRows);
            try (ResultSet result = statement.executeQuery()) {
                List<T> rows = new ArrayList<>();
                while (result.next()) {
                    rows.add(reader.read(result));
                }
                return rows;
            }
        }
    }

    /** Returns the text of an array, for a parameter. */
    static String arrayOf(Collection<Long> numbers) {
        return numbers.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
    }

    int majorVersion() throws SQLException {
        return connection.getMetaData().getDatabaseMajorVersion();
    }

    <T> T row(String sql, RowReader<T> reader, Object... parameters) throws SQLException {
        return rows(sql, reader, parameters).get(0);
    }

    long currentLsn() throws SQLException {
        return row("SELECT pg_current_wal_lsn() - '0/0'", row -> row.getLong(1));
    }

    Snapshot snapshot() throws SQLException {
        return row("SELECT pg_current_snapshot()", row -> Snapshot.parse(row.getString(1)));
    }

    /** Waits until queries see a commit that the slot has sent, which it does even while that waits for a standby. */
    void awaitVisible(int xid) throws SQLException {
        try {
            for (long pauseMs = 1; !snapshot().sees(xid); pauseMs = Math.min(2 * pauseMs, 200)) {
                Thread.sleep(pauseMs);
            }
        } catch (InterruptedException e) {
            throw interrupted(e);
        }
    }

    /** For a wait in the midst of a statement's work. The thread stays interrupted. */
    static SQLException interrupted(InterruptedException e) {
        Thread.currentThread().interrupt();
        return new SQLException("The source is stopping.", e);
    }

    /** Closes the socket without waiting for the server. Any thread may call it. */
    @Override
    public void close() {
        try {
            connection.abort(Runnable::run);
        } catch (SQLException e) {
            throw new IllegalStateException("The driver refuses only a missing executor.", e);
        }
    }
}
