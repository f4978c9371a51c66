package braid.cli.model;

import braid.cli.model.History.Entry;
import braid.testing.postgres.Postgres;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** The database's tables and their writers. A trigger enters each write in a ledger, which the source does not follow. */
final class Application {
    /** It is never altered, so it has hardly any gaps. */
    static final String STEADY = "steady";

    static final String PARTS = "parts";
    static final List<String> MIGRATED = List.of("plain", "whole", "words", "amounts", "coded", PARTS);
    static final List<String> TABLES = List.of(STEADY, "plain", "whole", "words", "amounts", "coded", PARTS);

    /** Each table begins with the ids below this, and a partition has this many. */
    static final int IDS = 600;

    private static final int WRITERS = 3;
    private static final String LARGE = "repeat(md5(random()::text), 70)";

    private static final String LEDGER = """
            create schema model;
            create table model.ledger (number bigserial, name text, id text, put bool, v int, logged bool default true,
                xid int8 default pg_current_xact_id()::text::int8, lsn int8 default current_setting('model.lsn')::int8);
            create function model.enter() returns trigger language plpgsql as $$ begin
                if tg_op = 'DELETE' then
                    execute 'insert into model.ledger (name, id, put, v) select $1, ($2).id, false, 0' using tg_argv[0], old;
                    return null;
                elsif tg_op = 'UPDATE' then
                    execute 'insert into model.ledger (name, id, put, v) select $1, ($2).id, false, 0
                        where ($2).id::text <> ($3).id::text' using tg_argv[0], old, new;
                end if;
                execute 'insert into model.ledger (name, id, put, v) select $1, ($2).id, true, ($2).v' using tg_argv[0], new;
                return null;
            end $$;
            create extension citext; create domain code as int; create type mood as enum ('calm', 'glad');""";

    final Transactions transactions;

    private final Postgres postgres;
    private final AtomicInteger versions = new AtomicInteger();
    private final List<Thread> writers = new ArrayList<>();
    private volatile boolean writing = true;

    /** Grows with the partitions. */
    volatile int partitions = 2;

    Application(Postgres postgres) throws SQLException {
        this.postgres = postgres;
        transactions = new Transactions(postgres);
        postgres.execute("create role app login replication password 'secret';"
                + "grant create on database postgres to app; grant create on schema public to app; set role app;"
                + LEDGER
                + create(STEADY, "int", "") + create("plain", "int", "") + create("whole", "int", "")
                + create("words", "citext", "") + create("amounts", "numeric", "") + create("coded", "code", "")
                + create(PARTS, "int", "partition by range (id)") + createPartition(0) + createPartition(1)
                + "alter table whole replica identity full");
        for (String table : TABLES) {
            postgres.execute("set model.lsn = 0;" + fill(table, 0, table.equals(STEADY) ? 8 * IDS : IDS));
        }
    }

    static boolean isInLedger(String tableInBraid) {
        String name = tableInBraid.substring(History.PREFIX.length());
        return TABLES.contains(name) || name.matches("late\\d+");
    }

    static String create(String table, String keyType, String partitioning) {
        return """
                create table %1$s (id %2$s primary key, v int, note text, mood mood, doc text) %3$s;
                alter table %1$s alter doc set storage external;
                create trigger enter after insert or update or delete on %1$s for each row execute function model.enter('%1$s');
                """.formatted(table, keyType, partitioning);
    }

    static String createPartition(int number) {
        return "create table parts_%d partition of parts %s;".formatted(number, boundsOf(number));
    }

    static String boundsOf(int partition) {
        return "for values from (%d) to (%d)".formatted(partition * IDS, (partition + 1) * IDS);
    }

    /** Enters that a statement on a whole table puts or removes the rows of another, which may be the same. */
    static String enterAll(String table, String rowsOf, boolean put) {
        return "insert into model.ledger (name, id, put, v, logged) select '%s', id, %s, v, false from %s;"
                .formatted(table, put, rowsOf);
    }

    String fill(String table, int from, int count) {
        return ("insert into %s (id, v, note, mood, doc) select n, %d, 'first', (enum_range(null::mood))[1 + n %% 2],"
                        + " case when n %% 10 = 0 then %s end from generate_series(%d, %d) n on conflict do nothing;")
                .formatted(table, versions.incrementAndGet(), LARGE, from, from + count - 1);
    }

    String updateAll(String table, String... assignments) {
        String more =
                Arrays.stream(assignments).map(assignment -> ", " + assignment).collect(Collectors.joining());
        return "update %s set v = %d%s;".formatted(table, versions.incrementAndGet(), more);
    }

    /** Half of the writes go to a few rows that have large values. */
    String write(String table, Random random) {
        String id = idIn(table, random);
        String version = "v = " + versions.incrementAndGet();
        String update = "update " + table + " set " + version;
        String where = " where id = " + id + ";";
        return switch (random.nextInt(10)) {
            case 0 -> "delete from " + table + where;
            case 1, 2, 3 ->
                "insert into %s (id, v, doc) values (%s, %d, %s) on conflict (id) do update set %s;"
                        .formatted(table, id, versions.incrementAndGet(), LARGE, version);
            case 4 -> update + ", id = " + idIn(table, random) + where;
            case 5 -> update + ", doc = " + LARGE + where;
            case 6 -> "savepoint s; delete from " + table + where + "rollback to s;" + update + where;
            case 7 -> update + ", note = md5(random()::text)" + where;
            default -> update + where;
        };
    }

    void startWriters(long seed) {
        for (int number = 0; number < WRITERS; number++) {
            Random random = new Random(seed * WRITERS + number);
            Thread writer = new Thread(() -> writeUntilStopped(random), "writer-" + number);
            writer.start();
            writers.add(writer);
        }
    }

    void stopWriters() throws InterruptedException {
        writing = false;
        for (Thread writer : writers) {
            writer.join();
        }
    }

    List<Entry> ledger() throws SQLException {
        List<Entry> entries = new ArrayList<>();
        forEachRow(
                "select * from model.ledger order by number",
                row -> entries.add(new Entry(
                        History.PREFIX + row.getString("name"),
                        row.getString("id"),
                        row.getBoolean("put"),
                        row.getInt("v"),
                        row.getLong("xid"),
                        row.getBoolean("logged"),
                        row.getLong("lsn"),
                        transactions.returnedAt(row.getLong("xid")))));
        return entries;
    }

    /** Returns each table's rows as a source must give them: integers as numbers, and all else here as text. */
    Map<String, Map<String, JsonNode>> rows() throws SQLException {
        Map<String, Map<String, JsonNode>> tables = new HashMap<>();
        for (String table : postgres.query("select relname from pg_class"
                + " where relnamespace = 'public'::regnamespace and relkind in ('r', 'p') and not relispartition")) {
            Map<String, JsonNode> rows = new HashMap<>();
            forEachRow("select * from " + table, row -> rows.put(row.getString("id"), jsonOf(row)));
            tables.put(History.PREFIX + table, rows);
        }
        return tables;
    }

    private static JsonNode jsonOf(ResultSet row) throws SQLException {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
            String name = row.getMetaData().getColumnName(column);
            if (row.getObject(column) instanceof Integer number) {
                json.put(name, number);
            } else {
                json.put(name, row.getString(column));
            }
        }
        return json;
    }

    private interface RowReader {
        void read(ResultSet row) throws SQLException;
    }

    private void forEachRow(String query, RowReader reader) throws SQLException {
        try (Connection connection = postgres.connect();
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(query)) {
            while (rows.next()) {
                reader.read(rows);
            }
        }
    }

    private void writeUntilStopped(Random random) {
        try (Transactions.Client client = transactions.new Client()) {
            while (writing) {
                StringBuilder statements = new StringBuilder();
                for (int left = random.nextInt(3); left >= 0; left--) {
                    statements.append(write(TABLES.get(random.nextInt(TABLES.size())), random));
                }
                if (client.begin(statements.toString())) {
                    client.commit();
                }
                LockSupport.parkNanos(random.nextInt(client.isOpen() ? 30_000_000 : 100_000_000));
            }
        }
    }

    private String idIn(String table, Random random) {
        int ids = IDS * (table.equals(PARTS) ? partitions : 2);
        return "'" + (random.nextBoolean() ? random.nextInt(12) * (ids / 12) : random.nextInt(ids)) + "'";
    }
}
