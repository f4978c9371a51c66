package braid.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Sources;
import braid.client.Start;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.Cursor;
import braid.model.Limits;
import braid.model.Position;
import braid.protocol.GroupProtocol.Lag;
import braid.protocol.SourceProtocol.SourceSpec;
import braid.protocol.SourceProtocol.SourceStatus;
import braid.testing.postgres.Postgres;
import braid.wire.Bytes;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the examples as processes, against a real cluster and a real PostgreSQL. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ExamplesTest {
    private static final int KEYS = 200;

    /** Keeps every value that a committed transaction wrote, in the order in which the row had them. */
    private static final String AUDIT = """
            CREATE TABLE audit (id serial, key bytea, value bytea);
            CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
                $$ BEGIN INSERT INTO audit (key, value) VALUES (new.key, new.value); RETURN new; END $$;
            CREATE TRIGGER audit AFTER INSERT OR UPDATE ON braid_rows FOR EACH ROW EXECUTE FUNCTION audit()
            """;

    private static LocalCluster cluster;
    private static BraidClient braid;

    private final List<Process> processes = new ArrayList<>();
    private final Map<String, List<String>> written = new TreeMap<>();
    private int writes;
    private Postgres postgres;

    @BeforeAll
    static void startCluster(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, ClusterPlan.of(3));
        braid = BraidClient.builder()
                .servers(cluster.servers())
                .timeout(Duration.ofSeconds(60))
                .build();
    }

    @AfterAll
    static void stopCluster() {
        braid.close();
        cluster.close();
    }

    @AfterEach
    void stopProcesses() throws Exception {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
        if (postgres != null) {
            postgres.close();
        }
    }

    @Test
    void theFirstConsumerPrintsWhatWasWritten() throws IOException {
        braid.admin().createTable("orders", 16).join();
        braid.writer().put("orders", "order-17", "placed").join();

        try (BufferedReader output =
                launch(FirstConsumer.class, cluster.servers()).inputReader(UTF_8)) {
            assertThat(output.readLine()).isEqualTo("order-17 placed");
        }
    }

    @Test
    void aFeedReachesPostgresExactlyOnceThroughCrashesAndResizes(@TempDir Path folder) throws Exception {
        postgres = new Postgres(folder);
        braid.admin().createTable("stock", 256).join();
        braid.admin().createFeed("changes", List.of("stock"), 4).join();
        try (Connection database = postgres.connect()) {
            PostgresCopy.prepare(database);
            database.setAutoCommit(true);
            try (Statement sql = database.createStatement()) {
                sql.execute("SET idle_in_transaction_session_timeout = 0;" + AUDIT);
            }
            List<Process> copies = new ArrayList<>(List.of(launchCopy(), launchCopy()));
            for (int streams : List.of(7, 3, 5)) {
                writeUntilCopied(database, writes + 1000);
                writeSome(2000);
                copies.remove(0).destroyForcibly();
                braid.admin().resize("changes", streams).join();
                copies.add(launchCopy());
            }
            writeUntilCopied(database, writes + 1000);
            braid.writer().flush().join();
            await(() -> braid.groups().show("copy").join().streams().stream()
                    .allMatch(stream -> stream.lag().changes() == 0));

            assertThat(applied(database)).isEqualTo(written);
        }
    }

    @Test
    void aMirrorEndsEqualToTheDatabaseOfASourceThroughACrashAndANewColumn(@TempDir Path folder) throws Exception {
        postgres = new Postgres(folder);
        String table = """
                CREATE TABLE orders (shop text, id bigint, total numeric, tags text[], at timestamptz, photo bytea,
                    raw json, details jsonb, receipt text, PRIMARY KEY (shop, id))""";
        postgres.execute(table + """
                ; INSERT INTO orders SELECT 'Zoë''s', 9007199254740993 + n, n / 7.0, ARRAY['a"b', NULL], now(),
                    sha256(n::text::bytea), '{"b": 1.10,  "a": null}', 'null' FROM generate_series(1, 300) n;
                UPDATE orders SET receipt = (SELECT string_agg(md5(n::text), '') FROM generate_series(1, 500) n)""");
        postgres.execute("CREATE DATABASE mirror");
        String mirrorUrl = postgres.url().replace("/postgres?", "/mirror?");
        String url = "postgresql://postgres@127.0.0.1:" + postgres.port() + "/postgres";
        Sources sources = braid.admin().sources();
        SourceStatus source = sources.add(new SourceSpec("shop", url, "", "", List.of("*.*"), List.of(), "shop", 64))
                .join();
        String digest = "SELECT hashtext(string_agg(orders::text, '' ORDER BY id)) FROM orders";
        try (Connection first = postgres.connect();
                Connection second = DriverManager.getConnection(mirrorUrl);
                Statement inMirror = second.createStatement()) {
            inMirror.execute(table);
            Process mirror = launch(PostgresMirror.class, cluster.servers(), "shop.public.orders", "mirror", mirrorUrl);
            await(() -> count(second, digest) == count(first, digest));

            postgres.execute("UPDATE orders SET id = -id, total = 'NaN' WHERE id % 3 = 0");
            postgres.execute("DELETE FROM orders WHERE id % 5 = 0");
            mirror.destroyForcibly().waitFor();
            postgres.execute("ALTER TABLE orders ADD state text DEFAULT 'new'");
            mirror = launch(PostgresMirror.class, cluster.servers(), "shop.public.orders", "mirror", mirrorUrl);
            assertThat(mirror.waitFor()).isOne();

            inMirror.execute("ALTER TABLE orders ADD state text");
            launch(PostgresMirror.class, cluster.servers(), "shop.public.orders", "mirror", mirrorUrl);
            await(() -> count(second, digest) == count(first, digest));
        }
        sources.drop(source, false).join();
    }

    @Test
    void aMirrorKeepsRowsWhoseKeysChangeTheirFormAndStoresEachValueAsItIs(@TempDir Path folder) throws Exception {
        postgres = new Postgres(folder);
        String table = """
                CREATE EXTENSION citext; CREATE DOMAIN digest AS bytea; CREATE DOMAIN document AS jsonb;
                CREATE DOMAIN words AS text[];
                CREATE TABLE users (id int, email citext, hash digest, about document, photos bytea[], notes json[],
                    shapes box[], code char(3), flags bit(3), zero float8, zeros real[], lines words[], pages words[],
                    PRIMARY KEY (id, email))""";
        postgres.execute(table + """
                ; INSERT INTO users SELECT n, 'Ada', '\\x00ff10', '{"a": 1}', '{{"\\\\x01",NULL},{"\\\\x",NULL}}',
                    ARRAY['{"b": "\\\\"}'::json, 'null'], '{(1,1),(0,0);(2,2),(1,1)}', 'ab', '101', '-0', '{0,-0,-0.05}',
                    $${"{\\"a -0.0\\",NULL}",NULL,"{}","{{b},{c}}"}$$, '{{"{a}"},{"{b}"}}'
                    FROM generate_series(1, 300) n""");
        postgres.execute("CREATE DATABASE mirror");
        String mirrorUrl = postgres.url().replace("/postgres?", "/mirror?");
        String url = "postgresql://postgres@127.0.0.1:" + postgres.port() + "/postgres";
        Sources sources = braid.admin().sources();
        SourceStatus source = sources.add(new SourceSpec("site", url, "", "", List.of("*.*"), List.of(), "site", 64))
                .join();
        String digest = "SELECT hashtext(string_agg(users::text, '' ORDER BY id)) FROM users";
        String[] arguments = {cluster.servers(), "site.public.users", "users", mirrorUrl};
        try (Connection first = postgres.connect();
                Connection second = DriverManager.getConnection(mirrorUrl);
                Statement inMirror = second.createStatement()) {
            inMirror.execute(table);
            Process mirror = launch(PostgresMirror.class, arguments);
            awaitEqual(digest, first, second, mirror);
            mirror.destroyForcibly().waitFor();

            String addColumn = "ALTER TABLE users ADD state text; ALTER TABLE users ALTER state SET DEFAULT 'new'";
            inMirror.execute(addColumn);
            postgres.execute("UPDATE users SET email = 'ada'");
            postgres.execute(addColumn);
            postgres.execute("DELETE FROM users WHERE id = 1");
            String erased = "{\"id\":1,\"email\":\"ada\"}";
            await(() -> changesOf("site.public.users").stream()
                    .anyMatch(change -> change.isDelete() && change.keyText().equals(erased)));
            braid.admin().erase("site.public.users", Bytes.utf8(erased)).join();
            mirror = launch(PostgresMirror.class, arguments);
            awaitEqual(digest, first, second, mirror);

            inMirror.execute("ALTER TABLE users ALTER id TYPE bigint");
            postgres.execute("ALTER TABLE users ALTER id TYPE bigint");
            await(() -> changesOf("site.public.users").stream()
                            .filter(change ->
                                    change.isDelete() && change.keyText().matches(".\"id\":\\d+,\"email\":\"ada.*"))
                            .map(Change::keyText)
                            .distinct()
                            .count()
                    == 300);
            await(() -> braid.groups().show("users").join().streams().stream()
                    .allMatch(stream -> stream.lag().equals(Lag.NONE)));
            assertThat(count(second, digest)).isEqualTo(count(first, digest));
        }
        sources.drop(source, false).join();
    }

    @Test
    void aMirrorLeavesTheRowsOfATableThatInherits(@TempDir Path folder) throws Exception {
        postgres = new Postgres(folder);
        String tables = "CREATE TABLE bills (id int PRIMARY KEY); CREATE TABLE old (PRIMARY KEY (id)) INHERITS (bills);"
                + "INSERT INTO old VALUES (1), (2)";
        postgres.execute(tables + "; INSERT INTO bills VALUES (1), (2)");
        postgres.execute("CREATE DATABASE mirror");
        String mirrorUrl = postgres.url().replace("/postgres?", "/mirror?");
        String url = "postgresql://postgres@127.0.0.1:" + postgres.port() + "/postgres";
        Sources sources = braid.admin().sources();
        SourceStatus source = sources.add(new SourceSpec("books", url, "", "", List.of("*.*"), List.of(), "books", 64))
                .join();
        try (Connection first = postgres.connect();
                Connection second = DriverManager.getConnection(mirrorUrl);
                Statement inMirror = second.createStatement()) {
            inMirror.execute(tables);
            Process mirror = launch(PostgresMirror.class, cluster.servers(), "books.public.bills", "bills", mirrorUrl);
            awaitEqual("SELECT count(*) FROM ONLY bills", first, second, mirror);
            postgres.execute("DELETE FROM ONLY bills WHERE id = 1");
            awaitEqual("SELECT count(*) FROM ONLY bills", first, second, mirror);

            assertThat(count(second, "SELECT count(*) FROM old")).isEqualTo(2);
        }
        sources.drop(source, false).join();
    }

    @Test
    void aMirrorWaitsForACopyThatOutlastsItsClientsTimeout(@TempDir Path folder) throws Exception {
        postgres = new Postgres(folder);
        String table = "CREATE TABLE items (id int PRIMARY KEY)";
        postgres.execute(table);
        postgres.execute("CREATE DATABASE mirror");
        String mirrorUrl = postgres.url().replace("/postgres?", "/mirror?");
        String url = "postgresql://postgres@127.0.0.1:" + postgres.port() + "/postgres";
        Sources sources = braid.admin().sources();
        SourceStatus source = sources.add(new SourceSpec("slow", url, "", "", List.of("*.*"), List.of(), "slow", 64))
                .join();
        try (Connection first = postgres.connect();
                Statement writer = first.createStatement();
                Connection second = DriverManager.getConnection(mirrorUrl);
                Statement inMirror = second.createStatement()) {
            postgres.execute(table.replace("items", "late"));
            writer.execute("BEGIN; INSERT INTO late VALUES (1)"); // The table's copy waits for this.
            await(() -> sources.show("slow").join().progress().tables().size() == 2);
            inMirror.execute(table.replace("items", "late"));
            Process mirror = launch(PostgresMirror.class, cluster.servers(), "slow.public.late", "late", mirrorUrl);

            assertThat(mirror.waitFor(20, TimeUnit.SECONDS)).isFalse();
            writer.execute("COMMIT");
            awaitEqual("SELECT count(*) FROM late", first, second, mirror);
        }
        sources.drop(source, false).join();
    }

    @Test
    void aMirrorFindsEachRowByItsKey(@TempDir Path folder) throws Exception {
        postgres = new Postgres(folder);
        String table = "CREATE TABLE items (id int PRIMARY KEY) WITH (autovacuum_enabled = off)";
        postgres.execute(table + "; INSERT INTO items SELECT generate_series(1, 500)");
        postgres.execute("CREATE DATABASE mirror");
        String mirrorUrl = postgres.url().replace("/postgres?", "/mirror?");
        String url = "postgresql://postgres@127.0.0.1:" + postgres.port() + "/postgres";
        Sources sources = braid.admin().sources();
        SourceStatus source = sources.add(new SourceSpec("stock", url, "", "", List.of("*.*"), List.of(), "stock", 64))
                .join();
        String statistics = "SELECT %s FROM pg_stat_user_tables WHERE relname = 'items'";
        try (Connection second = DriverManager.getConnection(mirrorUrl);
                Statement inMirror = second.createStatement()) {
            inMirror.execute(table);
            Process mirror = launch(PostgresMirror.class, cluster.servers(), "stock.public.items", "items", mirrorUrl);
            await(() -> count(second, "SELECT count(*) FROM pg_class WHERE relname = 'braid_owners'") == 1);
            await(() -> count(second, "SELECT count(*) FROM braid_owners") == 500);
            mirror.destroyForcibly().waitFor(); // A session reports its statistics when it ends.
            await(() -> count(second, statistics.formatted("n_tup_ins")) >= 500);

            assertThat(count(second, statistics.formatted("seq_tup_read"))).isLessThan(500);
        }
        sources.drop(source, false).join();
    }

    @Test
    void aWorkerThatLostItsStreamCannotSave(@TempDir Path folder) throws Exception {
        postgres = new Postgres(folder);
        braid.admin().createTable("prices", 1).join();
        braid.writer().put("prices", "milk", "89").join();
        try (Connection database = postgres.connect()) {
            PostgresCopy.prepare(database);
            PostgresCursors cursors = new PostgresCursors(database, "fenced");
            GroupOptions options = GroupOptions.of("fenced", "prices")
                    .startingAt(Start.earliest())
                    .ownCursors(cursors)
                    .streams(0);
            try (GroupWorker first = braid.join(options)) {
                Batch stale = firstChanges(first);
                try (GroupWorker second = braid.join(options)) {
                    Batch fresh = firstChanges(second);

                    assertThat(PostgresCopy.save(stale, cursors, database)).isFalse();
                    assertThat(PostgresCopy.save(fresh, cursors, database)).isTrue();
                    assertThat(count(database, "SELECT sum(changes) FROM braid_rows"))
                            .isOne();
                }
            }
        }
    }

    @Test
    void aSessionThatFrozeWithTheCursorsRowDoesNotKeepItsSuccessorOut(@TempDir Path folder) throws Exception {
        postgres = new Postgres(folder);
        try (Connection successor = postgres.connect();
                Connection frozen = postgres.connect();
                Statement sql = frozen.createStatement()) {
            PostgresCopy.prepare(successor);
            frozen.setAutoCommit(false);
            assertThat(new PostgresCursors(frozen, "copy").gained(0, 1)).isNull();
            // It has no timeout for idle transactions, as none applies in the middle of a batch.
            sql.execute("UPDATE braid_cursors SET cursor = 'never committed'");

            assertThat(new PostgresCursors(successor, "copy").gained(0, 2)).isNull();
        }
    }

    @Test
    void theLongestKeyIsCopiedAlsoIntoATableThatHasAPrimaryKey(@TempDir Path folder) throws Exception {
        postgres = new Postgres(folder);
        byte[] key = new byte[Limits.KEY_BYTES];
        new Random(1).nextBytes(key);
        braid.admin().createTable("long", 1).join();
        braid.writer().put("long", Bytes.of(key), Bytes.utf8("value")).join();
        try (Connection database = postgres.connect();
                Statement sql = database.createStatement()) {
            sql.execute("""
                    CREATE TABLE braid_rows (
                        table_name text, key bytea, value bytea, changes bigint NOT NULL, PRIMARY KEY (table_name, key))""");
            Process copy = launch(PostgresCopy.class, cluster.servers(), "long", "long", postgres.url());
            await(() -> !copy.isAlive() || count(database, "SELECT count(*) FROM braid_rows") > 0);

            assertThat(count(database, "SELECT count(*) FROM braid_rows")).isOne();
        }
    }

    @Test
    void aKeyInTwoPartitionsEndsOnTheValueThatWasSavedLast(@TempDir Path folder) throws Exception {
        postgres = new Postgres(folder);
        try (Connection database = postgres.connect()) {
            PostgresCopy.prepare(database);

            PostgresCopy.apply(List.of(change(1, 20, "paid"), change(0, 10, "placed")), database);
            assertThat(count(database, "SELECT count(*) FROM braid_rows WHERE value = 'paid'"))
                    .isOne();

            PostgresCopy.apply(List.of(change(0, 30, "shipped")), database);
            assertThat(count(database, "SELECT count(*) FROM braid_rows WHERE value = 'shipped'"))
                    .isOne();
        }
    }

    private static Change change(int partition, long stamp, String value) {
        Cursor cursor = new Cursor(1, partition, Position.endOf(stamp), 0);
        return new Change(
                "orders",
                partition,
                1,
                stamp,
                Bytes.utf8("key"),
                Bytes.utf8(value),
                List.of(),
                cursor,
                true,
                null,
                Instant.EPOCH);
    }

    private Process launchCopy() throws IOException {
        return launch(PostgresCopy.class, cluster.servers(), "changes", "copy", postgres.url());
    }

    private Process launch(Class<?> program, String... arguments) throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> command = new ArrayList<>(List.of(
                java,
                "-Xmx128m",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                program.getName()));
        command.addAll(List.of(arguments));
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        processes.add(process);
        return process;
    }

    private void writeUntilCopied(Connection database, int changes) throws Exception {
        await(() -> {
            writeSome(20);
            return count(database, "SELECT count(*) FROM audit") >= changes;
        });
    }

    private void writeSome(int count) {
        for (int i = 0; i < count; i++) {
            String key = "item-" + writes % KEYS;
            String value = ++writes % 7 == 0 ? null : "" + writes;
            written.computeIfAbsent(key, unused -> new ArrayList<>()).add(value);
            var unused = value == null
                    ? braid.writer().delete("stock", key)
                    : braid.writer().put("stock", key, value);
        }
    }

    private static Map<String, List<String>> applied(Connection database) throws SQLException {
        Map<String, List<String>> applied = new TreeMap<>();
        try (Statement sql = database.createStatement();
                ResultSet rows = sql.executeQuery(
                        "SELECT convert_from(key, 'UTF8'), convert_from(value, 'UTF8') FROM audit ORDER BY id")) {
            while (rows.next()) {
                applied.computeIfAbsent(rows.getString(1), unused -> new ArrayList<>())
                        .add(rows.getString(2));
            }
        }
        return applied;
    }

    private static long count(Connection database, String query) throws SQLException {
        try (Statement sql = database.createStatement();
                ResultSet row = sql.executeQuery(query)) {
            row.next();
            return row.getLong(1);
        }
    }

    private static void awaitEqual(String query, Connection first, Connection second, Process mirror) throws Exception {
        await(() -> {
            assertThat(mirror.isAlive()).isTrue();
            return count(second, query) == count(first, query);
        });
    }

    private static List<Change> changesOf(String table) {
        List<Change> changes = new ArrayList<>();
        try (Reader reader =
                braid.reader(ReadOptions.feed(table).from(Start.earliest()).untilNow())) {
            while (!reader.isFinished()) {
                Batch batch = reader.poll(Duration.ofSeconds(1));
                if (batch != null) {
                    changes.addAll(batch.changes());
                }
            }
        }
        return changes;
    }

    private static Batch firstChanges(GroupWorker worker) {
        Batch batch = null;
        while (batch == null || batch.isEmpty()) {
            batch = worker.poll(Duration.ofSeconds(1));
        }
        return batch;
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(20);
        }
    }
}
