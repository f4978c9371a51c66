package braid.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.testing.postgres.Postgres;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SourceCheckTest extends SourceFixture {
    @Test
    void otherSettingsLeaveNoSlotBehindOnAServerThatAnswers(@TempDir Path elsewhere) throws Exception {
        String table = "create table orders (id int primary key)";
        sql(table);
        create();
        try (Postgres other = new Postgres(elsewhere)) {
            other.execute(table);
            DatabaseUrl url = DatabaseUrl.parse("postgresql://postgres@127.0.0.1:" + other.port() + "/postgres");
            SourceConfig moved = new SourceConfig("shop", url, source.password(), source.tables());

            assertThatThrownBy(() -> SourceCheck.requireReplacing(moved, source))
                    .hasMessageContaining("would stay behind");
            postgres.stop();
            SourceCheck.requireReplacing(moved, source);
            postgres.start();
        }
    }

    private static final Pattern REMEDY = Pattern.compile("Run (.+?)(, or |, and |\\.$)");

    @Test
    void runningWhatTheCheckSaysMakesTheDatabaseReady() throws Exception {
        postgres.execute("alter system set wal_level = replica");
        restart();
        postgres.execute("""
                alter role app noreplication; revoke create on database postgres from app;
                create role owner; create table theirs (id int primary key); alter table theirs owner to owner;
                insert into theirs values (1);
                create table secured (id int primary key); alter table secured owner to app;
                alter table secured enable row level security, force row level security""");
        sql("""
                create unlogged table scratch (id int primary key);
                create table "No Identity" (id int primary key); alter table "No Identity" replica identity nothing""");

        assertThat(SourceCheck.problems(source)).hasSize(8);
        assertThatThrownBy(() -> SourceCheck.requireNew(source)).hasMessageContaining("wal_level is replica");
        assertThat(postgres.query("select 1 from pg_publication")).isEmpty();

        runRemedies();
        restart();
        follow();
        assertCopied("public.theirs");
    }

    @Test
    void tablesWithoutAUsableKeyAreRefusedBeforeTheyCouldBePublished() throws Exception {
        assertThat(SourceCheck.problems(source)).containsExactly("No table matches public.*. Correct the pattern.");
        sql("""
                create table a (id int); create table b (id int primary key deferrable);
                create table c (n int, id int generated always as (n + 1) stored primary key)""");

        assertThatThrownBy(() -> SourceCheck.requireNew(source))
                .hasMessageContainingAll(
                        "public.a has no primary key", "public.b has a deferrable", "public.c has a generated");
    }

    @Test
    void aSuperusersTablesAreFollowedWithoutItsRights() throws Exception {
        postgres.execute("create table orders (id int primary key); insert into orders values (1)");

        runRemedies();
        follow();

        assertCopied("public.orders");
        assertThat(postgres.query("select pg_has_role('app', 'postgres', 'member')"))
                .containsExactly("f");
    }

    @Test
    void aPatternThatCanOnlyBeAMistakeIsRefused() throws Exception {
        sql("create table orders (id int primary key); create table secrets (id int primary key)");
        List<String> excluded = List.of("public.SECRETS", "public.secret", "PUBLIC.s*", "public.later*");

        assertThat(SourceCheck.problems(
                        new SourceConfig("shop", source.url(), source.password(), source.tables(), excluded, 0)))
                .satisfiesExactly(
                        problem -> assertThat(problem).contains("public.SECRETS", "the case of public.secrets"),
                        problem -> assertThat(problem).contains("public.secret.", "end it with a star"),
                        problem -> assertThat(problem).contains("PUBLIC.s*"));
    }

    @Test
    void aServerWithNoFreeSlotOrSenderIsNamed() throws Exception {
        sql("create table orders (id int primary key)");
        postgres.execute("alter system set max_replication_slots = 0");
        postgres.execute("alter system set max_wal_senders = 0");
        restart();

        assertThat(String.join("\n", SourceCheck.problems(source)))
                .contains("raise max_replication_slots", "Raise max_wal_senders");
    }

    @Test
    void aServerThatWouldTakeTheCaptureForItsSynchronousStandbyIsNamed() throws Exception {
        sql("create table orders (id int primary key)");
        postgres.execute("alter system set synchronous_standby_names = 'any 1 (*)'");
        restart();

        assertThat(SourceCheck.problems(source)).singleElement().asString().contains("synchronous_standby_names");
    }

    @Test
    void aRoleThatMayOnlyReadCanUseAPublicationThatTheOwnerMade() throws Exception {
        postgres.execute("""
                revoke create on database postgres from app;
                create table orders (id int primary key); grant select on orders to app;
                create publication braid_shop for table orders; insert into orders values (1)""");
        follow();
        postgres.execute("insert into orders values (2)");

        assertCopied("public.orders");
    }

    @Test
    void anotherSourceOfTheSameNameDoesNotTakeTheSlotAndADropLeavesNothing() throws Exception {
        sql("create table orders (id int primary key)");
        create();

        assertThatThrownBy(() -> SourceCheck.requireNew(source)).hasMessageContaining("exists already");

        Capture.drop(source);
        assertThat(postgres.query("select 1 from pg_publication union all select 1 from pg_replication_slots"))
                .isEmpty();
    }

    @Test
    void aWrongPasswordIsNotShownAndANewOneNeedsNoRestart() throws Exception {
        sql("create table orders (id int primary key)");
        create();
        postgres.execute("alter role app password 'another'");

        assertThatThrownBy(() -> SourceCheck.problems(source))
                .hasMessageContaining("password authentication failed")
                .hasMessageNotContaining(PASSWORD);
        startCapture();
        await("the failure", () -> capture.status().failure().orElse("").contains("password authentication failed"));
        assertThat(List.of(source, capture.status(), sink.checkpoint()).toString())
                .doesNotContain(PASSWORD);

        Files.writeString(folder.resolve("password"), "another");
        catchUp();
        assertThat(capture.status().failure()).isEmpty();
    }

    private void runRemedies() throws SQLException {
        for (String problem : SourceCheck.problems(source)) {
            Matcher remedy = REMEDY.matcher(problem);
            assertThat(remedy.find()).as(problem).isTrue();
            postgres.execute(remedy.group(1));
        }
    }

    private void restart() throws Exception {
        postgres.stop();
        postgres.start();
    }
}
