package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Change;
import braid.local.ClusterPlan;
import braid.protocol.SourceProtocol.TableState;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Tables are made and written to without a pause, while the source's connections break and its node is killed. */
final class SourceNewTablesTest extends SourceFixture {
    private static final int ROWS = 20;
    private static final int FAULTS = 5;
    private static final int UPDATES = 100;
    private static final String PUBLISHED = "select count(*) from pg_publication_rel";

    @Test
    void eachChangeOfEachTableComesOnceOrItsGapIsAnnounced() throws Exception {
        start(ClusterPlan.of(1));
        sql("create table old (id int primary key)");
        add("--partitions", "16").succeeded();
        catchUp("shop");
        AtomicBoolean ending = new AtomicBoolean();
        FutureTask<Integer> application = new FutureTask<>(() -> makeTablesUntil(ending));
        new Thread(application).start();
        Random random = new Random(1);
        for (int fault = 0; fault < FAULTS; fault++) {
            List<String> before = postgres.query(PUBLISHED);
            await("a new table", () -> !postgres.query(PUBLISHED).equals(before));
            Thread.sleep(random.nextInt(300));
            if (fault % 3 == 0) {
                cluster.kill(0);
                cluster.start(0);
            } else {
                postgres.query("select pg_terminate_backend(pid) from pg_stat_activity where usename = 'app'");
            }
        }
        ending.set(true);
        int tables = application.get();
        for (int table = 0; table < tables; table++) {
            int live = table + 2; // Each copy ends with a look for older rows, and those take turns.
            await("the end of a copy", () -> status().progress().count(TableState.LIVE) >= live);
        }
        catchUp("shop");

        List<String> withGaps = changes("shop.tables").stream()
                .map(SourceFixture::jsonOf)
                .filter(notice -> notice.get("op").asText().equals("suspend"))
                .map(notice -> notice.at("/source/table").asText())
                .distinct()
                .toList();
        assertThat(withGaps.size()).isLessThan(tables);
        for (int table = 0; table < tables; table++) {
            List<Change> changes = changes("shop.public.t" + table);
            for (int id = 0; id < ROWS; id++) {
                List<Integer> versions = versionsOf(id, changes);
                assertThat(versions).as("t%d", table).isSorted().doesNotHaveDuplicates();
                assertThat(withGaps.contains("t" + table) || versions.size() == 1 + UPDATES)
                        .as("t%d has %s", table, versions)
                        .isTrue();
            }
        }
    }

    private int makeTablesUntil(AtomicBoolean ending) throws Exception {
        try (Connection connection = postgres.connect();
                Statement statement = connection.createStatement()) {
            int tables = 0;
            for (; !ending.get(); tables++) {
                statement.execute("""
                        set role app; create table t%1$d (id int primary key, version int);
                        insert into t%1$d select generate_series(0, %2$d), 0""".formatted(tables, ROWS - 1));
                for (int update = 0; update < UPDATES; update++) {
                    statement.execute("update t" + tables + " set version = version + 1; select pg_sleep(0.01)");
                }
            }
            return tables;
        }
    }

    private static List<Integer> versionsOf(int id, List<Change> changes) {
        return changes.stream()
                .filter(change -> change.keyText().equals("{\"id\":" + id + "}"))
                .map(SourceFixture::jsonOf)
                .filter(change -> !change.get("op").asText().equals("r"))
                .map(change -> change.at("/after/version").asInt())
                .toList();
    }
}
