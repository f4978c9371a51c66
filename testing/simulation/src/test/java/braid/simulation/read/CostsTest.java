package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.model.Cursor;
import braid.model.PartitionIds;
import braid.model.View;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.SimReader;
import braid.simulation.Story;
import braid.simulation.check.Write;
import braid.testing.SimHost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Costs that grew in other change feeds with partitions, readers or history. Work is counted here, never timed. */
class CostsTest extends Story {
    /** CockroachDB, issue 67191: progress traffic swamped a quiet feed. */
    @Test
    void aQuietFeedCostsTheSameWithAHundredTimesThePartitions() {
        start(6, 12, 1, 1);
        List<Long> bytesSent = new ArrayList<>();
        for (int partitions : List.of(4_000, 40_000, 400_000)) {
            orders = cluster.createTable("table" + partitions, partitions, "");
            changes = cluster.createFeed("feed" + partitions, List.of(orders.name()), List.of(), 32);
            List<SimReader> teams = IntStream.range(0, 60)
                    .mapToObj(i -> team().via(node(i % 6)).fromLatest().open())
                    .toList();
            pass(15);
            long sent = network.bytesSent();
            long read = sum(node -> node.host.disk().bytesRead() + node.counter("partition_reads_total"));
            pass(10);
            bytesSent.add(network.bytesSent() - sent);
            assertThat(sum(node -> node.host.disk().bytesRead() + node.counter("partition_reads_total")))
                    .isEqualTo(read);
            Write lone = writer.write(orders, "key", "value");
            pass(1);
            assertThat(teams).allSatisfy(team -> assertThat(team.changes).containsExactly(lone));
            teams.forEach(team -> team.host.kill());
        }
        assertThat(bytesSent).allSatisfy(bytes -> assertThat(bytes).isCloseTo(bytesSent.get(0), withinPercentage(20)));
    }

    /** With tiny segments the journal has a file for every few hundred partitions, so its files are counted at the real sizes. */
    @Test
    void partitionsThatHaveGoneIdleCostNoFileOfTheJournalEither() {
        start(new Plan(3, 3, Policy.DEFAULT, Tuning.DEFAULT), 100_000, 3);
        team().fromLatest().open();
        List<Long> files = new ArrayList<>();
        for (int keys : List.of(10, 5_000)) {
            save(5_000, i -> "key" + i % keys);
            pass(15);
            files.add(sum(node -> node.host.disk().list("").size()));
        }
        assertThat(files.get(1)).isEqualTo(files.get(0));
    }

    @Test
    void partitionsThatHaveGoneIdleCostNoFileAndNoTimer() {
        start(3, 3, 100_000, 3);
        team().fromLatest().open();
        List<Long> files = new ArrayList<>();
        List<Long> bytes = new ArrayList<>();
        List<Long> tasks = new ArrayList<>();
        for (int keys : List.of(10, 5_000)) {
            long filesBefore = filesBesideJournals();
            long bytesBefore = sum(node -> node.host.disk().usedBytes());
            save(5_000, i -> "key" + i % keys);
            pass(15);
            files.add(filesBesideJournals() - filesBefore);
            bytes.add(sum(node -> node.host.disk().usedBytes()) - bytesBefore);
            long tasksBefore = world.tasksScheduled();
            pass(10);
            tasks.add(world.tasksScheduled() - tasksBefore);
        }
        assertThat(files.get(1)).isLessThanOrEqualTo(2 * files.get(0));
        // A checkpoint has up to 10 bytes for each partition, and a journal up to 24 times the bytes of its
        // checkpoints.
        assertThat((bytes.get(1) - bytes.get(0)) / 3 / 5_000)
                .as("bytes for a partition on a node")
                .isLessThan(24 * 10);
        assertThat(tasks.get(1)).isCloseTo(tasks.get(0), withinPercentage(20));
    }

    /** TiCDC, issue 3110: one node's restart caused an hour of scanning. */
    @Test
    void aRestartReadsTheSameWithSixtyTeamsAsWithOne() {
        start(3, 6, 2_500, 4);
        fillHistory(40);
        List<SimReader> teams = new ArrayList<>(List.of(team().fromLatest().open()));
        readByARestart(teams);
        assertThat(node(0).counter("history_read_bytes_total")).isZero();
        Stream.generate(() -> team().fromLatest().open()).limit(59).forEach(teams::add);
        BytesRead withSixty = readByARestart(teams);
        assertThat(node(0).counter("history_read_bytes_total")).isZero();
        assertThat(withSixty.onceStarted()).as("the open files' indexes").isLessThan(withSixty.inAll() / 5);
    }

    @Test
    void aRestartReadsAboutTheSameWithTenTimesTheHistory() {
        start(new Plan(3, 2, Policy.DEFAULT, tuning(16_384, 16, 1_024, 64 << 10)), 833, 1);
        fillHistory(200); // Enough for the journal to have reached its full size.
        long withLittle = readByARestart(List.of()).inAll();
        fillHistory(1_800);
        assertThat(readByARestart(List.of()).inAll()).isLessThan(withLittle * 3 / 2);
    }

    /** etcd, issue 22264: one late reader blocked writes. */
    @Test
    void drainingTenTimesTheBacklogCostsTenTimesAsMuchAndDelaysNoWrite() {
        start(3, 2, 500, 1);
        fillHistory(50);
        long small = bytesReadToDrain();
        fillHistory(450);
        assertThat(bytesReadToDrain()).isBetween(7 * small, 13 * small);
    }

    @Test
    void overSevenDaysASparseReaderSkipsIdleHoursAndOldCursorsResumeExactly() {
        start(new Plan(3, 2, keeping(Duration.ofDays(8)), tuning(4_096, 8, 1_024, 64 << 10)), 5_000, 1);
        List<Write> rare = new ArrayList<>();
        List<Cursor> daily = new ArrayList<>();
        for (int hour = 0; hour < 7 * 24; hour++) {
            // The idle rest of each hour is skipped, since simulating its pings would show nothing.
            Duration elapsed = Duration.ofHours(hour);
            cluster.nodes.forEach(node -> node.setClockOffset(elapsed));
            if (hour % 24 == 0) {
                daily.add(readToEnd(reader(0).fromLatest()).lastCursor());
            }
            if (hour % 80 == 3) {
                rare.add(save("rare"));
            }
            fillHistory(2);
            pass(1);
        }
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();

        long before = sum(node -> node.host.disk().bytesRead());
        SimHost host = cluster.newHost("sparse");
        int partition =
                View.partition(PartitionIds.partition(rare.get(0).position().partition()));
        SimReader sparse =
                new SimReader(cluster, host, cluster.client(host), cluster.feed(orders.id()), List.of(partition));
        assertThat(readToEnd(sparse).changes).isEqualTo(rare);
        long sparseBytes = sum(node -> node.host.disk().bytesRead()) - before;
        assertThat(sparseBytes).isLessThan(bytesReadToDrain() / 10);
        for (int day = 0; day < 7; day++) {
            assertThat(readToEnd(reader(0).after(daily.get(day))).changes.size())
                    .isGreaterThanOrEqualTo((7 - day) * 24 * 200);
        }
    }

    @Test
    void sixtyTeamsThatFellBehindAtDifferentTimesShareTheirHistoryReads() {
        start(
                new Plan(3, 3, Policy.DEFAULT, new Tuning(0, 4_096, 4, 1_024, 64 << 10, 100_000, 16, 0, 1 << 20)),
                500,
                3);
        SimReader live = team().via(node(0)).fromLatest().open();
        List<SimReader> late = new ArrayList<>();
        for (int i = 0; i < 60; i++) {
            fillHistory(1);
            world.runFor(Duration.ofMillis(100));
            late.add(team().via(node(0)).afterStamp(live.lastCursor().position().stamp()));
        }
        fillHistory(60);
        awaitCaughtUp(live);
        pass(1);
        long once = sum(node -> node.counter("merged_changes_total"));

        Collections.shuffle(late, new Random(1));
        for (SimReader team : late) {
            team.options.bufferBytes(8_192);
            team.open();
        }
        awaitCaughtUp(late.toArray(SimReader[]::new));

        // Each alone would merge 45 times as much. The few who start before the hindmost is known do read alone.
        assertThat(sum(node -> node.counter("merged_changes_total")) - once).isLessThan(10 * once);
    }

    private long filesBesideJournals() {
        return sum(node -> node.host.disk().list("").size()
                - node.host.disk().list("journal").size());
    }

    private void fillHistory(int hundreds) {
        IntStream.range(0, hundreds).forEach(round -> save(100, i -> "key" + i * 7));
    }

    /** The start reads the journal, more or less of it as its segments turn over, before any team can connect. */
    private record BytesRead(long inAll, long onceStarted) {}

    private BytesRead readByARestart(List<SimReader> teams) {
        startLoad(i -> "key" + i);
        pass(1);
        SimNode node = node(0);
        long before = node.host.disk().bytesRead();
        node.host.kill();
        pass(1);
        node.restart();
        world.runUntil(node::isRunning);
        long started = node.host.disk().bytesRead();
        awaitHealth();
        pass(1);
        stopLoad();
        assertThat(await(() -> teams.stream().allMatch(SimReader::isCaughtUp))).isLessThan(Duration.ofSeconds(1));
        long after = node.host.disk().bytesRead();
        return new BytesRead(after - before, after - started);
    }

    /** Reads all in small pages, with writes going on that must stay prompt. */
    private long bytesReadToDrain() {
        long before = sum(node -> node.host.disk().bytesRead());
        SimReader late = reader(0).untilNow();
        late.options.bufferBytes(4_096);
        late.open();
        while (!late.isClosed()) {
            long sentAt = world.nowMicros();
            save("live");
            assertThat(world.nowMicros() - sentAt).isLessThan(50_000);
        }
        return sum(node -> node.host.disk().bytesRead()) - before;
    }
}
