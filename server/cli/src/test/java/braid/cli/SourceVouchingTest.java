package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import braid.client.Batch;
import braid.client.Change;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.Start;
import braid.local.ClusterPlan;
import braid.model.ErrorCode;
import braid.protocol.SourceProtocol.SourceState;
import braid.protocol.SourceProtocol.TableState;
import com.fasterxml.jackson.databind.JsonNode;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** "Complete", "erased" and a progress record are true of a source's tables wherever a reader meets them. */
final class SourceVouchingTest extends SourceFixture {
    private static final String USERS = "shop.public.users";

    @BeforeEach
    void startOneNode() throws Exception {
        start(ClusterPlan.of(1));
    }

    @Test
    void aProgressRecordNeverOvertakesTheRowsOfItsFeed() throws Exception {
        sql("create table users (id int primary key); insert into users select generate_series(1, 100)");
        add().succeeded();
        catchUp("shop");
        await("a record", () -> !read("shop.progress", Start.snapshot()).isEmpty());
        String tables = USERS + ",shop.progress";
        shell.run("feed", "create", "team", "--tables", tables).succeeded();

        assertThat(read("team", Start.snapshot()).subList(0, 100))
                .allMatch(row -> jsonOf(row).has("after"));
        assertThat(braid.await(braid.describe("team")).streams()).isEqualTo(1);
        shell.run("feed", "resize", "team", "--streams", "2").failedWith(ErrorCode.INVALID_ARGUMENT, "has one stream");
        shell.run("feed", "create", "wide", "--tables", tables, "--streams", "2")
                .failedWith(ErrorCode.INVALID_ARGUMENT, "has one stream");
    }

    @Test
    void aGroupThatCatchesUpGetsNoProgressRecordBeforeTheUpdatesOfAHotRow() throws Exception {
        int updates = 10_000;
        sql("create table users (id int primary key, visits int); insert into users select generate_series(1, 40), 0");
        add().succeeded();
        catchUp("shop");
        shell.run("feed", "create", "team", "--tables", USERS + ",shop.progress")
                .succeeded();
        sql("do $$ begin for i in 1.." + updates + " loop update users set visits = i where id = 1; end loop; end $$");
        Instant committed = Instant.now();
        catchUp("shop");

        int visits = 0;
        try (GroupWorker worker = braid.join(GroupOptions.of("team", "team").startingAt(Start.earliest()))) {
            while (true) {
                Batch batch = worker.poll(Duration.ofSeconds(1));
                for (Change change : batch == null ? List.<Change>of() : batch.changes()) {
                    JsonNode value = jsonOf(change);
                    visits = Math.max(visits, value.at("/after/visits").asInt());
                    if (value.has("except")
                            && value.get("except").isEmpty()
                            && Instant.parse(value.get("complete_through").asText())
                                    .isAfter(committed)) {
                        assertThat(visits).isEqualTo(updates);
                        return;
                    }
                }
            }
        }
    }

    @Test
    void aFeedThatIsOlderThanTheMarkOnItsProgressTableGetsOneStream() throws Exception {
        braid.await(braid.admin().createTable("shop.progress", 8192));
        braid.await(braid.admin().createTable(USERS, 64));
        shell.run("feed", "create", "team", "--tables", USERS + ",shop.progress", "--streams", "4")
                .succeeded();
        shell.run("feed", "create", "wide", "--tables", USERS, "--streams", "4").succeeded();
        sql("create table users (id int primary key)");

        add().succeeded();

        await("one stream", () -> braid.await(braid.describe("team")).streams() == 1);
        assertThat(braid.await(braid.describe("wide")).streams()).isEqualTo(4);
    }

    @Test
    void aSnapshotWaitsForTheFirstCopyAlsoAcrossAPause() throws Exception {
        sql("create table users (id int primary key); insert into users select generate_series(1, 100)");
        add().succeeded();
        catchUp("shop");
        shell.run("source", "pause", "shop").succeeded();
        awaitState(SourceState.PAUSED);
        sql("create table orders (id int primary key); insert into orders select generate_series(1, 200000)");
        shell.run("source", "resume", "shop").succeeded();
        await(
                "the table",
                () -> !braid.await(braid.admin().tablesKeepingLatest(List.of("shop.public.orders")))
                        .isEmpty());
        shell.run("source", "pause", "shop").succeeded();
        awaitState(SourceState.PAUSED);

        CompletableFuture<List<Change>> orders =
                CompletableFuture.supplyAsync(() -> read("shop.public.orders", Start.snapshot()));
        assertThat(read(USERS, Start.snapshot())).hasSize(100);
        shell.run("source", "resume", "shop").succeeded();
        assertThat(rowsAfter(orders.get()).size()).isEqualTo(200_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"copy again", "drop table", "declare complete"})
    void aCopyThatIsGivenUpHalfWayIsNoSnapshot(String remedy) throws Exception {
        boolean isDropped = !remedy.equals("declare complete");
        sql("create table stock (id int primary key)");
        add().succeeded();
        catchUp("shop");
        shell.run("source", "pause", "shop").succeeded();
        awaitState(SourceState.PAUSED);
        sql("create table users (id int primary key); insert into users values (1)");
        try (Connection connection = postgres.connect();
                Statement statement = connection.createStatement()) {
            statement.execute("begin; insert into users values (2)"); // The table's copy waits for this.
            shell.run("source", "resume", "shop").succeeded();
            await("the copy", () -> status().progress().count(TableState.COPYING) == 1);
            if (isDropped) {
                shell.run("source", "drop", "shop", "--force").succeeded();
            } else {
                add("--replace", "--exclude", "public.users").succeeded();
                await("the exclusion", () -> status().progress().tables().size() == 1);
            }
        }

        assertThatThrownBy(() -> read(USERS, Start.snapshot())).hasMessageContaining("would be incomplete: its source");
        if (remedy.equals("drop table")) {
            sql("drop table users");
            add().succeeded();
            await("a snapshot", () -> catchThrowable(() -> read(USERS, Start.snapshot())) == null);
            assertThat(read(USERS, Start.snapshot())).isEmpty();
        } else if (isDropped) {
            add().succeeded();
            awaitEqual("users");
        } else {
            shell.run("table", "set", USERS, "--keep", "latest", "--complete").succeeded();
            assertThat(read(USERS, Start.snapshot())).isEmpty();
        }
    }

    @Test
    void aSnapshotWaitsForTheCopyAfterAMigration() throws Exception {
        sql("create table users (id int primary key); insert into users select generate_series(1, 50000)");
        add().succeeded();
        catchUp("shop");

        sql("alter table users alter id type bigint");
        await("the copy", () -> status().progress().count(TableState.COPYING) == 1);

        assertThat(rowsAfter(read(USERS, Start.snapshot())).keySet().stream()
                        .filter(key -> key.endsWith("\"}"))
                        .count())
                .isEqualTo(50_000);
        assertThat(read(USERS, Start.snapshot()).size()).isEqualTo(50_000);
    }

    @Test
    void aTableWithoutSnapshotsHoldsUpOnlyItsOwnDeletes() throws Exception {
        sql(
                "create table users (id int primary key); insert into users values (1); create table stock (id int primary key)");
        add().succeeded();
        catchUp("shop");
        shell.run("table", "set", USERS, "--keep", "changes", "--force").succeeded();

        sql("truncate users");
        await("the problem", () -> !status().progress().troubled().isEmpty());
        sql("insert into stock values (1)");

        await("the other row", () -> changes("shop.public.stock").size() == 1);
        assertThat(status().progress().state()).isEqualTo(SourceState.RUNNING);
        shell.run("table", "set", USERS, "--keep", "latest", "--complete").succeeded();
        awaitEqual("users");
    }

    @Test
    void largeErasedRowsWithATimeInTheirKeyAreReadAgainOnce() throws Exception {
        sql("""
                create table users (id int, born timestamptz, photo text, primary key (id, born));
                insert into users select generate_series(1, 12), '2027-01-05', repeat('x', 1000000)""");
        add().succeeded();
        catchUp("shop");
        shell.run("source", "pause", "shop").succeeded();
        awaitState(SourceState.PAUSED);
        for (Change row : changes(USERS)) {
            braid.await(braid.admin().erase(USERS, row.key()));
        }
        shell.run("source", "resume", "shop").succeeded();

        assertThat(read(USERS, Start.snapshot()).size()).isEqualTo(12);
        assertThat(changes(USERS).size()).isEqualTo(24);
    }

    @Test
    void aNewPartitionBesideASuspendedOneHoldsNoSnapshotUp() throws Exception {
        sql("""
                create table users (id int primary key) partition by range (id);
                create table users_1 partition of users for values from (0) to (10); insert into users values (1)""");
        add().succeeded();
        awaitEqual("users");
        sql("create unlogged table scratch partition of users for values from (10) to (20)");
        await("the suspension", () -> status().progress().count(TableState.SUSPENDED) == 1);

        sql("create table users_3 partition of users for values from (20) to (30)");
        await("the partition", () -> status().progress().count(TableState.LIVE) == 2);

        assertThat(read(USERS, Start.snapshot())).hasSize(1);
    }

    @Test
    void anErasureLeavesTheRowThatTheDatabaseStillHas() throws Exception {
        sql("""
                create table users (id int primary key, email text); alter table users replica identity full;
                create table files (id bytea primary key); insert into files values ('a');
                insert into users values (17, 'ada@example.org'), (18, 'bob@example.org')""");
        add().succeeded();
        catchUp("shop");
        sql("update users set email = null where id = 17");
        catchUp("shop");
        shell.run("source", "pause", "shop").succeeded();
        awaitState(SourceState.PAUSED);
        for (String key : List.of("{\"id\":17}", "{\"id\":\"x\"}", "{\"id\":99999999999}")) {
            shell.run("erase", USERS, key, "--force").succeeded();
        }
        shell.run("erase", "shop.public.files", "{\"id\":\"YQ==\"}", "--force").succeeded();
        shell.run("source", "resume", "shop").succeeded();

        assertThat(rowsAfter(read(USERS, Start.snapshot()))).containsKeys("{\"id\":17}", "{\"id\":18}");
        assertThat(rowsAfter(read("shop.public.files", Start.snapshot()))).hasSize(1);
        awaitEqual("users");
        assertThat(changes(USERS)).noneMatch(SourceVouchingTest::hasAdasAddress);
    }

    @ParameterizedTest
    @ValueSource(strings = {"truncate users", "drop table users_1", "drop table users"})
    void anErasedRowGetsItsDeleteThoughNoSweepFindsIt(String removal) throws Exception {
        sql("""
                create table users (id int primary key) partition by range (id); create table other (id int primary key);
                create table users_1 partition of users for values from (0) to (10); insert into users values (1), (2)""");
        add().succeeded();
        catchUp("shop");
        shell.run("source", "pause", "shop").succeeded();
        awaitState(SourceState.PAUSED);
        shell.run("erase", USERS, "{\"id\":1}", "--force").succeeded();
        sql(removal);
        shell.run("source", "resume", "shop").succeeded();

        assertThat(read(USERS, Start.snapshot())).isEmpty();
        assertThat(changes(USERS).stream().skip(2).filter(Change::isDelete).map(Change::keyText))
                .containsExactlyInAnyOrder("{\"id\":1}", "{\"id\":2}");
    }

    @Test
    void ofTwoSourcesNeitherDeletesAnErasedRowThatTheOtherStillHas() throws Exception {
        for (int part = 0; part < 2; part++) {
            postgres.execute("create database part" + part + " owner app");
            in(part, "create table users (id int primary key); insert into users values (" + part + ")");
            addPart(part);
            catchUp("p" + part);
        }
        shell.run("source", "pause", "p1").succeeded();
        shell.run("erase", USERS, "{\"id\":1}", "--force").succeeded();
        for (int marker = 0; marker < 4; marker++) {
            catchUp("p0");
        }
        shell.run("source", "resume", "p1").succeeded();

        assertThat(read(USERS, Start.snapshot())).hasSize(2);
        assertThat(changes(USERS).stream().skip(2)).isNotEmpty().noneMatch(Change::isDelete);
    }

    @Test
    void aSnapshotAfterARepairWaitsForASuspendedPartitionUntilThatIsMended() throws Exception {
        sql("""
                create table users (id int primary key) partition by range (id);
                create table users_1 partition of users for values from (0) to (10);
                create table users_2 partition of users for values from (10) to (20); insert into users values (1), (11)""");
        add().succeeded();
        catchUp("shop");
        shell.run("source", "pause", "shop").succeeded();
        awaitState(SourceState.PAUSED);
        sql("delete from users where id = 11; insert into users values (12)");
        sql("alter table users_2 enable row level security, force row level security");
        await(
                "an idle slot",
                () -> postgres.query("select 1 from pg_replication_slots where active")
                        .isEmpty());
        postgres.query("select pg_drop_replication_slot('braid_shop')");
        shell.run("source", "resume", "shop");
        awaitState(SourceState.NEEDS_REPAIR);
        shell.run("source", "repair", "shop").succeeded();
        await("the other partition", () -> status().progress().count(TableState.LIVE) == 1);

        CompletableFuture<List<Change>> users = CompletableFuture.supplyAsync(() -> read(USERS, Start.snapshot()));
        catchUp("shop");
        catchUp("shop");
        assertThat(users).isNotDone();
        sql("alter table users_2 disable row level security");
        assertThat(rowsAfter(users.get())).containsOnlyKeys("{\"id\":1}", "{\"id\":12}");
    }

    @Test
    void anErasureThatTakesNoLiveRowHoldsNoSnapshotUpAndCopiesNothing() throws Exception {
        sql("""
                create table users (id uuid primary key);
                insert into users select md5(n::text)::uuid from generate_series(1, 3) n""");
        add().succeeded();
        catchUp("shop");
        sql("delete from users where id = md5('1')::uuid");
        catchUp("shop");
        shell.run("source", "pause", "shop").succeeded();
        awaitState(SourceState.PAUSED);

        String deleted = "c4ca4238-a0b9-2382-0dcc-509a6f75849b";
        for (String id : List.of(deleted, deleted.substring(1))) {
            shell.run("erase", USERS, "{\"id\":\"" + id + "\"}", "--force").succeeded();
        }

        assertThat(read(USERS, Start.snapshot())).hasSize(2);
        shell.run("source", "resume", "shop").succeeded();
        catchUp("shop");
        assertThat(changes(USERS)).hasSize(4);
    }

    @Test
    void anErasureFindsARowWhoseKeyIsSpeltOtherwiseAndTellsOfOneThatNeverWas() throws Exception {
        sql("""
                create table users (shop int, id bigint, email text, primary key (shop, id));
                insert into users values (1, 17, 'ada@example.org')""");
        add().succeeded();
        catchUp("shop");
        sql("delete from users");
        catchUp("shop");

        assertThat(shell.run("erase", USERS, "{\"user\":17}", "--force").succeeded())
                .contains("Readers could get 0 values", "spelling");
        assertThat(changes(USERS)).anyMatch(SourceVouchingTest::hasAdasAddress);
        shell.run("erase", USERS, "{\"id\": 17, \"shop\": \"1\"}", "--force").succeeded();
        assertThat(changes(USERS)).hasSize(2).noneMatch(SourceVouchingTest::hasAdasAddress);
    }

    @Test
    void anErasureFindsTheValuesFromBeforeItsKeyWasWidened() throws Exception {
        sql("create table users (id int primary key, email text); insert into users values (17, 'ada@example.org')");
        add().succeeded();
        catchUp("shop");
        sql("alter table users alter id type bigint");
        while (changes(USERS).stream()
                        .filter(SourceVouchingTest::hasAdasAddress)
                        .count()
                < 2) {
            catchUp("shop");
        }
        sql("delete from users");
        catchUp("shop");

        String key = "{\"id\":\"17\"}";
        String preview;
        do { // The search gives up after a few seconds, and says so.
            preview = shell.run("erase", USERS, key).succeeded();
        } while (preview.contains("searched quickly"));
        assertThat(preview).contains("Readers can get 2 values");
        shell.run("erase", USERS, key, "--force").succeeded();
        assertThat(changes(USERS)).isNotEmpty().noneMatch(SourceVouchingTest::hasAdasAddress);
    }

    @Test
    void anErasureFindsARowOfATableThatTheDatabaseHasDropped() throws Exception {
        sql("""
                create table users (shop int, id bigint, email text, primary key (shop, id));
                insert into users values (1, 17, 'ada@example.org'), (17, 1, 'bob@example.org')""");
        add().succeeded();
        catchUp("shop");
        sql("drop table users");
        catchUp("shop");

        shell.run("erase", USERS, "{\"id\": 17, \"shop\": \"1\"}", "--force").succeeded();

        assertThat(changes(USERS))
                .noneMatch(SourceVouchingTest::hasAdasAddress)
                .anyMatch(change -> String.valueOf(change.valueText()).contains("bob@"));
    }

    private static boolean hasAdasAddress(Change change) {
        return String.valueOf(change.valueText()).contains("ada@");
    }
}
