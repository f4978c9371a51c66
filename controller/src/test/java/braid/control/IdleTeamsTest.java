package braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.CatalogCopy;
import braid.catalog.Edition;
import braid.catalog.Fact;
import braid.client.Admin;
import braid.client.Batch;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.model.TableRetention;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts the work that a busy team causes beside thousands of idle ones. The whole simulated cluster runs on this thread. */
class IdleTeamsTest {
    private static final int SHARDS = 12;
    private static final int IDLE = 2_000;

    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final TestCluster cluster = TestCluster.of(3);
    private Admin admin = cluster.admin;
    private int made;

    @Test
    void entriesAndCheckpointsVisitNoIdleWatch() {
        GroupWorker busy = join(makeTables(1).get(0));
        List<String> idle = makeTables(IDLE);
        List<Reader> readers = follow(idle);
        cluster.runFor(3_000);
        assertThat(sum("watches")).isGreaterThanOrEqualTo(IDLE * SHARDS);

        long visits = sum("watch_visits_total");
        long pages = sum("merged_pages_total");
        for (int i = 0; i < 200; i++) {
            cluster.await(cluster.client.writer().put("table0", "key" + i, "value"));
            cluster.runFor(10);
            while (busy.poll() != null) {
                // Taking the next batch marks the last as done.
            }
            cluster.await(busy.commit());
        }

        // A walk for each entry would come to 800,000. This allows for the heartbeats of each replica.
        assertThat(sum("watch_visits_total") - visits).isLessThan(30_000);
        assertThat(sum("merged_pages_total") - pages).isLessThan(3L * IDLE);
        readers.forEach(Reader::close);
    }

    @Test
    void everyIdleCursorStillMovesOn() {
        List<Reader> readers = follow(makeTables(600));
        cluster.runFor(2_000);
        long before = readers.stream().mapToLong(IdleTeamsTest::drain).max().orElseThrow();
        cluster.await(cluster.admin.createTable("busy", 1_000));
        for (int second = 0; second < 12; second++) {
            cluster.write("busy", "key", 100);
            cluster.runFor(1_000);
        }

        assertThat(readers).allMatch(reader -> drain(reader) > before);
    }

    @Test
    void aSecondReaderOfAnIdleStreamSoonSharesItsMerger() {
        List<String> tables = makeTables(600);
        follow(tables);
        cluster.await(cluster.admin.createTable("busy", 1_000));
        cluster.write("busy", "key", 100);
        follow(tables);
        cluster.runFor(2_000);
        assertThat(sum("mergers")).isEqualTo(600);
    }

    @Test
    void aNewTableCostsTheSameBesideThousands() {
        makeTables(200);
        long amongFew = allocatedBy(() -> makeTables(100));
        List<String> tables = makeTables(3 * IDLE);
        awaitAll(300, i -> cluster.client.joinAsync(options(tables.get(i))));
        cluster.runFor(3_000);

        assertThat(allocatedBy(() -> makeTables(100))).isLessThan(2 * amongFew);
    }

    @Test
    void aNewTableRewritesNoCopyOfTheCatalog() {
        makeTables(IDLE);
        cluster.runFor(1_000);
        long before = cluster.host(0).disk().bytesWritten();
        for (int i = 0; i < 20; i++) {
            makeTables(1);
            cluster.runFor(1_000);
        }

        assertThat(cluster.host(0).disk().bytesWritten() - before)
                .isLessThan(5 * cluster.copy(0).bytes());
        cluster.kill(0);
        assertThat(factsOnDiskOf(0)).isEqualTo(cluster.copy(1).factsAfter(Edition.NONE));
    }

    @Test
    void idleTablesAndReadersCostNothing() {
        makeTables(1);
        cluster.runFor(20_000);
        long alone = allocatedBy(() -> cluster.runFor(20_000));
        List<String> tables = makeTables(IDLE);
        awaitAll(IDLE, i -> cluster.client.writer().put(tables.get(i), "key", "value"));
        follow(tables);
        cluster.runFor(30_000);

        assertThat(allocatedBy(() -> cluster.runFor(20_000))).isLessThan(alone * 3 / 2);
    }

    @Test
    void idleTablesCostNothingWithOwnRetentionsLatestValuesAndASizeLimit() {
        cluster.await(cluster.admin.changeSettings(cluster.await(cluster.admin.previewSettings(null, 1L << 40, null))));
        admin = admin.keeping(TableRetention.of(Duration.ofDays(3)));
        keepAndWrite(makeTables(2));
        long few = allocatedBy(() -> cluster.runFor(20_000));
        keepAndWrite(makeTables(IDLE));

        assertThat(allocatedBy(() -> cluster.runFor(20_000))).isLessThan(few * 3 / 2);
    }

    private void keepAndWrite(List<String> tables) {
        awaitAll(tables.size(), i -> admin.keepLatest(tables.get(i)));
        awaitAll(5 * tables.size(), i -> cluster.client.writer().put(tables.get(i / 5), "key" + i, "value"));
        cluster.runFor(30_000);
    }

    private List<String> makeTables(int count) {
        List<String> names =
                IntStream.range(made, made + count).mapToObj(i -> "table" + i).toList();
        made += count;
        awaitAll(count, i -> admin.createTable(names.get(i), 64, "", 1));
        return names;
    }

    private List<Reader> follow(List<String> tables) {
        return awaitAll(
                tables.size(),
                i -> cluster.client.openReader(
                        ReadOptions.feed(tables.get(i)).streams(0).from(Start.latest())));
    }

    private GroupWorker join(String table) {
        return cluster.await(cluster.client.joinAsync(options(table)));
    }

    private static GroupOptions options(String table) {
        return GroupOptions.of("team-of-" + table, table).startingAt(Start.latest());
    }

    /** Returns the stamp of a reader's last new cursor, or 0. */
    private static long drain(Reader reader) {
        long stamp = 0;
        for (Batch batch = reader.poll(); batch != null; batch = reader.poll()) {
            stamp = batch.cursor().position().stamp();
        }
        return stamp;
    }

    private <T> List<T> awaitAll(int count, IntFunction<CompletableFuture<T>> call) {
        List<T> results = new ArrayList<>();
        for (int from = 0; from < count; from += 100) {
            IntStream.range(from, Math.min(count, from + 100))
                    .mapToObj(call)
                    .toList()
                    .forEach(each -> results.add(cluster.await(each)));
        }
        return results;
    }

    private List<Fact> factsOnDiskOf(int node) {
        try {
            return CatalogCopy.factsOn(cluster.host(node).disk());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private long allocatedBy(Runnable work) {
        long before = threads.getCurrentThreadAllocatedBytes();
        work.run();
        return threads.getCurrentThreadAllocatedBytes() - before;
    }

    private long sum(String counter) {
        return IntStream.range(0, 3)
                .mapToObj(node -> cluster.node(node).context().counters().read())
                .flatMap(List::stream)
                .filter(each -> each.name().equals(counter))
                .mapToLong(each -> each.value())
                .sum();
    }
}
