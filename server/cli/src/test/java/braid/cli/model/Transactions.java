package braid.cli.model;

import braid.testing.postgres.Postgres;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Runs the application's transactions, and notes when each commit returned. Any thread may use it. */
final class Transactions {
    /**
     * What faults, migrations and other writers may cause: a lost connection, a lock, a conflict, and a key, table, column, type,
     * label or partition that is not there just now.
     */
    private static final String EXPECTED = "08.*|57P0.|55P03|40P01|40001|23505|23514|42P01|42703|42704|42P10|22P02";

    final List<String> unexpectedFailures = new CopyOnWriteArrayList<>();

    private final Postgres postgres;
    private final Map<Long, Long> returnedAt = new ConcurrentHashMap<>();

    Transactions(Postgres postgres) {
        this.postgres = postgres;
    }

    long returnedAt(long xid) {
        return returnedAt.getOrDefault(xid, History.UNKNOWN);
    }

    /** Returns whether it is known to have been committed. */
    boolean run(String statements) {
        try (Client client = new Client()) {
            return client.begin(statements) && client.commit();
        }
    }

    /** One connection, which is made again after a failure. */
    final class Client implements AutoCloseable {
        private Connection connection;
        private long xid;

        boolean begin(String statements) {
            List<String> number = execute(
                    "begin; select pg_current_xact_id(), set_config('model.lsn', (pg_current_wal_insert_lsn() - '0/0')::text, true)");
            if (number == null) {
                return false;
            }
            xid = Long.parseLong(number.get(0));
            returnedAt.remove(xid); // A restored database gives numbers again.
            return add(statements);
        }

        boolean add(String statements) {
            return execute(statements) != null;
        }

        boolean prepare() {
            return execute("prepare transaction '" + xid + "'") != null;
        }

        boolean commit() {
            return end("commit");
        }

        boolean commitPrepared() {
            close(); // The database may have crashed since.
            return end("commit prepared '" + xid + "'");
        }

        boolean isOpen() {
            return connection != null;
        }

        private boolean end(String statement) {
            boolean done = execute(statement) != null;
            if (done) {
                returnedAt.put(xid, History.now());
            }
            return done;
        }

        /** Returns the first column of the last answer, or null after a failure. */
        private List<String> execute(String sql) {
            try {
                if (connection == null) {
                    connection = postgres.connect();
                    execute("set role app; set lock_timeout = 400");
                }
                return connection == null ? null : answerTo(sql);
            } catch (SQLException e) {
                if (!String.valueOf(e.getSQLState()).matches(EXPECTED)) {
                    unexpectedFailures.add("write failed: " + e.getSQLState() + " " + e.getMessage() + " in " + sql);
                }
                close();
                return null;
            }
        }

        private List<String> answerTo(String sql) throws SQLException {
            List<String> values = new ArrayList<>();
            try (Statement statement = connection.createStatement()) {
                for (boolean rows = statement.execute(sql);
                        rows || statement.getUpdateCount() >= 0;
                        rows = statement.getMoreResults()) {
                    for (ResultSet answer = statement.getResultSet(); rows && answer.next(); ) {
                        values.add(answer.getString(1));
                    }
                }
            }
            return values;
        }

        @Override
        public void close() {
            Connection closing = connection;
            connection = null;
            try {
                if (closing != null) {
                    closing.close();
                }
            } catch (SQLException gone) {
                // The server has ended it already.
            }
        }
    }
}
