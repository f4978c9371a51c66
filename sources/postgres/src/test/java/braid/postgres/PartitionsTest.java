package braid.postgres;

import static braid.postgres.CapturedChange.Op.CREATE;
import static braid.postgres.CapturedChange.Op.DELETE;
import static braid.postgres.CapturedChange.Op.DROP;
import static braid.postgres.CapturedChange.Op.READ;
import static braid.postgres.CapturedChange.Op.SUSPEND;
import static braid.postgres.CapturedChange.Op.UPDATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.postgres.MemorySink.Saved;
import com.fasterxml.jackson.databind.JsonNode;
import java.sql.Connection;
import java.sql.Statement;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PartitionsTest extends SourceFixture {
    private static final String OLD = "public.jobs_old";
    private static final String REST = "public.jobs_rest";
    private static final String NEXT = "public.jobs_next";
    private static final String MAKE_NEXT = "create table jobs_next partition of jobs for values from (200) to (300)";
    private static final String USE_NEXT =
            "insert into jobs values (200, 0); update jobs set n = 1 where id = 200; delete from jobs where id = 200";

    @BeforeEach
    void makeJobs() throws Exception {
        sql("""
                create table jobs (id int primary key, n int) partition by range (id);
                create table jobs_old partition of jobs for values from (0) to (100);
                create table jobs_rest partition of jobs for values from (100) to (200);
                insert into jobs values (1, 1), (2, 2), (100, 100)""");
    }

    @Test
    void aNewPartitionsChangesArriveFromItsFirstRow() throws Exception {
        follow();

        whileStopped(MAKE_NEXT, USE_NEXT);

        assertThat(sink.changes(NEXT, CREATE, UPDATE, DELETE)).hasSize(3);
        assertThat(sink.changes(NEXT, SUSPEND)).hasSize(isRelease14() ? 1 : 0);
        assertThat(sink.changes(REST, READ)).hasSize(1);
    }

    @Test
    void aTransactionThatSpansTheSurveyOfItsNewPartitionLosesNoChange() throws Exception {
        follow();
        stopCapture();
        sql(MAKE_NEXT);
        try (Connection open = postgres.connect();
                Statement statement = open.createStatement()) {
            statement.execute("begin; " + USE_NEXT);
            startCapture();
            await("the survey", () -> sink.checkpoint().tables().containsKey(NEXT));
            statement.execute("commit");
        }

        catchUp();
        assertThat(sink.changes(NEXT, CREATE, UPDATE, DELETE)).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNewPartitionThatCannotBeListedYetLosesNoChange(boolean usedBeforeTheSurvey) throws Exception {
        follow();
        stopCapture();
        sql(MAKE_NEXT + "; " + (usedBeforeTheSurvey ? USE_NEXT : ""));
        try (Connection indexing = postgres.connect();
                Statement statement = indexing.createStatement()) {
            statement.execute("begin; lock table jobs_next in share update exclusive mode");
            startCapture();
            hearAll();
            sql(USE_NEXT + "; insert into jobs values (201, 0)");
            hearAll();
            statement.execute("commit");
        }

        assertCopied(NEXT);
        assertThat(sink.changes(NEXT, CREATE, UPDATE, DELETE)).hasSize(usedBeforeTheSurvey ? 7 : 4);
        assertThat(sink.changes(NEXT, SUSPEND)).hasSize(isRelease14() ? 1 : 0);
    }

    @Test
    void aNewPartitionsChangesAreSentAgainAfterACrashThoughItIsGoneByThen() throws Exception {
        follow();
        stopCapture();
        sql(MAKE_NEXT + "; " + USE_NEXT);
        sink.watcher = change -> sink.hold();
        startCapture();
        await("its changes", () -> sink.unsaved().stream().anyMatch(change -> change.op() == DELETE));
        stopCapture();
        sink.watcher = change -> {};
        sink.crash(new Random(1));

        whileStopped("drop table jobs_next");

        assertThat(sink.changes(NEXT, CREATE, UPDATE, DELETE)).hasSize(3);
    }

    @Test
    void aPartitionThatCameAndWentUnseenIsAnnounced() throws Exception {
        follow();

        whileStopped(MAKE_NEXT, USE_NEXT, "drop table jobs_next");

        await("the drop", () -> !sink.changes(NEXT, DROP).isEmpty());
        assertThat(sink.changes(NEXT)).extracting(Saved::op).containsExactly(SUSPEND, DROP);
    }

    @Test
    void aTableThatMayHaveBeenAnotherRootsIsAnnouncedAndNotGuessed() throws Exception {
        sql("create table done (like jobs including all) partition by range (id);"
                + " create table done_0 partition of done for values from (0) to (100)");
        follow();

        whileStopped(
                "create table jobs_next partition of done for values from (200) to (300); insert into done values (200, 0)",
                "alter table done detach partition jobs_next",
                "alter table jobs attach partition jobs_next for values from (200) to (300)");

        assertThat(sink.changes(NEXT, SUSPEND, CREATE, READ))
                .extracting(Saved::op)
                .containsExactlyInAnyOrder(SUSPEND, READ);
    }

    @Test
    void untilTheClusterIsUpgradedNoRootIsPublishedAndANewPartitionsGapIsAnnounced() throws Exception {
        sink.clusterVersion = 8;
        follow();

        whileStopped(MAKE_NEXT, USE_NEXT);

        assertThat(sink.changes(NEXT, SUSPEND, CREATE)).extracting(Saved::op).containsExactly(SUSPEND);
    }

    @Test
    void rowsThatMoveOutOfADetachedPartitionStay() throws Exception {
        follow();

        whileStopped("""
                alter table jobs detach partition jobs_old; create table jobs_next partition of jobs default;
                insert into jobs select * from jobs_old where id = 1; delete from jobs_old where id = 1;
                insert into jobs_old values (100, -1)""");

        await("the drop", () -> !sink.changes(OLD, DROP).isEmpty());
        assertJobsCopied();
    }

    @Test
    void aPartitionThatWasAwayForAMomentIsMended() throws Exception {
        follow();

        whileStopped(
                "alter table jobs detach partition jobs_old",
                "insert into jobs_old values (100, -1); delete from jobs_old where id = 100",
                "alter table jobs attach partition jobs_old for values from (0) to (100)");

        assertJobsCopied();
    }

    @Test
    void droppingAQuietPartitionCopiesNoOther() throws Exception {
        follow();

        whileStopped("truncate jobs_old", "drop table jobs_old");

        await("the drop", () -> !sink.changes(OLD, DROP).isEmpty());
        assertJobsCopied();
        assertThat(sink.changes(REST, READ, SUSPEND)).hasSize(1);
    }

    @Test
    void aPartitionWhoseDetachmentWasInterruptedIsNoLongerTheRoots() throws Exception {
        follow();
        try (Connection reader = postgres.connect();
                Statement reading = reader.createStatement();
                Connection migrator = postgres.connect();
                Statement migrating = migrator.createStatement()) {
            reading.execute("begin; select from jobs");
            migrating.execute("set lock_timeout = 200");
            assertThatThrownBy(() -> migrating.execute("alter table jobs detach partition jobs_old concurrently"))
                    .hasMessageContaining("lock timeout");
        }

        await("the drop", () -> !sink.changes(OLD, DROP).isEmpty());
        awaitCopied(OLD);
        assertThat(sink.checkpoint().tables().get(OLD).root()).containsExactly("public", "jobs_old");
    }

    @Test
    void whileTheRootsKeyIsReplacedItsRowsStayAndItsWritesWork() throws Exception {
        select("public.jobs");
        follow();

        whileStopped("alter table jobs drop constraint jobs_pkey");
        sql("update jobs set n = 0");
        whileStopped("alter table jobs_old add primary key (n, id)");

        assertThat(sink.checkpoint().suspended().values())
                .extracting(suspension -> suspension.table().root())
                .containsExactly(List.of("public", "jobs"), List.of("public", "jobs"));
        whileStopped("alter table jobs add primary key (n, id)");
        assertJobsCopied();
        assertThat(sink.changes(OLD, DROP)).isEmpty();
    }

    @Test
    void patternsCoverEveryTableThatAPartitionBelongsTo() throws Exception {
        sql("""
                create table logs (id int) partition by range (id);
                create table logs_a partition of logs for values from (0) to (10) partition by range (id);
                create table a0 partition of logs_a (primary key (id)) default;
                create table b partition of logs (primary key (id)) default""");
        source = new SourceConfig(
                "shop", source.url(), source.password(), List.of("public.logs"), List.of("public.logs_a"), 0);

        follow();

        assertThat(sink.checkpoint().tables()).containsOnlyKeys("public.b");
    }

    @Test
    void anExcludedNewPartitionIsNeitherPassedOnNorLeftPublished() throws Exception {
        source = new SourceConfig("shop", source.url(), source.password(), source.tables(), List.of(NEXT + "*"), 0);
        follow();

        whileStopped(MAKE_NEXT, USE_NEXT);

        assertThat(sink.changes(NEXT)).isEmpty();
        assertThat(postgres.query("select tablename from pg_publication_tables"))
                .containsExactlyInAnyOrder("jobs_old", "jobs_rest");
    }

    private void select(String pattern) {
        source = new SourceConfig("shop", source.url(), source.password(), List.of(pattern));
    }

    private boolean isRelease14() throws Exception {
        return number("show server_version_num") < 150_000;
    }

    /** After its drop, a detached partition goes to a table of its own. */
    private Stream<Saved> changesAsPartition(String partition) {
        return Stream.concat(
                sink.changes(partition).stream().takeWhile(change -> change.op() != DROP),
                sink.changes(partition, DROP).stream().limit(1));
    }

    /** Holds the database against a reader of one table into which all partitions go, as they do in Braid. */
    private void assertJobsCopied() throws Exception {
        catchUp();
        Map<JsonNode, Saved> latest = new HashMap<>();
        Stream.of(OLD, REST, NEXT)
                .flatMap(this::changesAsPartition)
                .sorted(Comparator.comparing(Saved::position))
                .forEach(change -> {
                    if (change.key() != null) {
                        latest.put(change.key(), change);
                    } else if (change.op() == DROP || change.value().has("older_than")) {
                        String bound = change.value()
                                .path("older_than")
                                .asText(change.position().toString());
                        latest.values()
                                .removeIf(row -> row.table().equals(change.table())
                                        && row.position().toString().compareTo(bound) < 0);
                    }
                });
        assertThat(latest.values().stream().filter(row -> row.op() != DELETE).map(Saved::after))
                .containsExactlyInAnyOrderElementsOf(postgres.query("select to_json(j) from jobs j").stream()
                        .map(MemorySink::json)
                        .toList());
    }
}
