package braid.simulation.disk;

import static org.assertj.core.api.Assertions.assertThat;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.host.Disk;
import braid.shard.Registers.Put;
import braid.simulation.SimCluster;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.wire.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that has filled with history gets its room back with no help by hand. */
class FreeingRoomTest extends Story {
    private static final Tuning LONG_FILES = tuning(4_096, 64, 1_024, 64 << 10);

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "true, true"})
    void retentionFreesASingleFullDisk(boolean copiesOnWrite, boolean toTheLastByte) {
        start(new Plan(3, 3, keeping(Duration.ofSeconds(40)), LONG_FILES), 30, 1);
        if (copiesOnWrite) {
            fillACopyingDisk(node(2), toTheLastByte);
        } else {
            fillWithHistory(node(2));
        }
        List<String> expiring = historyFilesOf(node(2));

        for (int second = 0; second < 60; second++) {
            save(10, i -> "key" + i);
            pass(1);
        }

        assertThat(historyFilesOf(node(2))).doesNotContainAnyElementsOf(expiring);
        await(() -> isReady(node(2)));
    }

    @Test
    void aNodeWhoseFullDiskCopiesOnWriteStartsAndIsFreed() {
        start(new Plan(3, 3, keeping(Duration.ofSeconds(40)), LONG_FILES), 30, 1);
        fillACopyingDisk(node(2), true);

        for (int start = 0; start < 3; start++) {
            node(2).host.kill();
            node(2).host.disk().fill(-100_000); // Others take what its spare files free.
            node(2).restart();
            pass(2);
            assertThat(node(2).isRunning()).isTrue();
        }
        assertThat(isReady(node(2))).isFalse();

        await(() -> isReady(node(2)));
    }

    @Test
    void theJournalTakesNoneOfWhatRetentionFrees() {
        start(new Plan(3, 12, keeping(Duration.ofSeconds(40)), LONG_FILES), 120, 1);
        writeMegabytes(1);
        pass(1);
        node(2).host.disk().fill(0);
        pass(1);
        long journal = bytesOf(node(2), "journal-");

        writeMegabytes(1);
        pass(2);
        node(2).host.disk().fill(20_000);
        pass(2);

        assertThat(bytesOf(node(2), "journal-")).isLessThanOrEqualTo(journal + 16_384);
        await(() -> isReady(node(2)));
    }

    @Test
    void theRetentionCanBeLoweredWithTheHelpOfADiskThatFilledUnderLoad() {
        start(new Plan(3, 3, Policy.DEFAULT, LONG_FILES), 30, 1);
        writeMegabytes(2);
        fillWithHistory(node(2));
        node(2).host.disk().fill(0);
        node(1).host.disk().fill(0);
        node(0).host.kill();
        pass(2);

        lowerTheRetention();
    }

    @Test
    void theRetentionCanBeLoweredThoughAnEntryFitsNoJournal() {
        start(3, 2, 20, 1);
        cluster.nodes.forEach(node -> node.host.disk().fill(0));
        pass(1);
        var tooLarge = SimCluster.shardOn(leaderOf(0), 0)
                .update(List.of(new Put("key", Put.ANY, Bytes.of(new byte[200_000]))));
        pass(1);
        assertThat(tooLarge).isNotDone();

        lowerTheRetention();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "4, false", "5, false", "6, false", "1, true", "4, true", "5, true", "6, true"})
    void aSizeLimitTakesJustEnoughOpenFilesFromFullDisks(int filesThatFit, boolean restart) {
        start(new Plan(3, 6, Policy.DEFAULT, LONG_FILES), 60, 1);
        for (int round = 0; round < 200; round++) {
            for (int shard = 0; shard < 6; shard++) {
                writer.write(orders, keyIn(shard), world.noise(1_000));
            }
            world.runUntil(writer::isDone);
        }
        pass(1);
        List<String> files = historyFilesOf(node(0));
        assertThat(files).hasSize(6);
        long fileBytes = bytesOf(node(0), "history.") / 6;
        cluster.nodes.forEach(node -> node.host.disk().fill(0));
        if (restart) {
            cluster.nodes.forEach(node -> node.host.kill());
            cluster.nodes.forEach(SimNode::restart);
        }
        pass(2);

        var admin = cluster.operator.admin();
        world.await(admin.previewSettings(null, filesThatFit * fileBytes + fileBytes / 2, null)
                .thenCompose(admin::changeSettings));
        pass(30);

        for (SimNode node : cluster.nodes) {
            assertThat(historyFilesOf(node)).filteredOn(files::contains).hasSize(filesThatFit);
        }
        if (filesThatFit < 6) {
            save(6, this::keyIn);
        }
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "2, false", "2, true"})
    void aSizeLimitTakesOneFileThoughFullDisksDisagreeOnTheLargest(int firstToFill, boolean oneIsDown) {
        assertThat(filesLeftOfTwo(firstToFill, oneIsDown ? () -> node(1).host.crash() : () -> {}))
                .isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aSizeLimitTakesOneFileThoughTheDiskThatDisagreesHearsTheOthersLate(int firstToFill) {
        Runnable delay = () -> world.network().delay(node(firstToFill).name(), Duration.ofMillis(600));
        assertThat(filesLeftOfTwo(firstToFill, delay)).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "0, 1", "0, 2", "1, 0", "1, 1", "1, 2", "2, 0", "2, 1", "2, 2"})
    void aSizeLimitTakesOneFileThoughTwoFullDisksCannotHearEachOther(int firstToFill, int link) {
        Runnable cut = () -> {
            network.cut(node(link).name(), node((link + 1) % 3).name());
            pass(30);
            network.heal();
        };
        assertThat(filesLeftOfTwo(firstToFill, cut)).isEqualTo(1);
    }

    /** The second file is the larger, except on the disk that fills first. The limit leaves room for one. */
    private long filesLeftOfTwo(int firstToFill, Runnable fault) {
        start(new Plan(3, 2, Policy.DEFAULT, LONG_FILES), 20, 1);
        for (int i = 0; i < 420; i++) {
            if (i == 380) {
                pass(1);
                node(firstToFill).host.disk().fill(0);
            }
            writer.write(orders, keyIn(i < 200 ? 0 : 1), world.noise(1_000));
            world.runUntil(writer::isDone);
        }
        pass(1);
        List<String> files = historyFilesOf(node(0));
        long limit = bytesOf(node(0), "history.") * 3 / 4;
        cluster.nodes.forEach(node -> node.host.disk().fill(0));
        pass(2);

        var admin = cluster.operator.admin();
        world.await(admin.previewSettings(null, limit, null).thenCompose(admin::changeSettings));
        fault.run();
        pass(30);

        return historyFilesOf(node(0)).stream().filter(files::contains).count();
    }

    @Test
    void aDrainFreesAFullDisk() {
        start(new Plan(3, 3, Policy.DEFAULT, LONG_FILES), 30, 1);
        fillWithHistory(node(2));
        cluster.addNode();
        await(() -> node(0).node().context().catalog().nodes() == 4);

        world.await(cluster.operator.admin().drain(2));

        await(() -> node(2).node().shards().all().isEmpty());
        await(() -> historyFilesOf(node(2)).isEmpty());
    }

    @Test
    void aRebuildLeavesASuccessorThatItHasFilled() {
        start(new Plan(3, 4, new Policy(Policy.DEFAULT.retention(), 0, Duration.ofSeconds(5)), LONG_FILES), 40, 1);
        writeMegabytes(4);
        node(2).destroy();
        pass(7);

        SimNode small = cluster.addNode();
        SimNode large = cluster.addNode();
        pass(1);
        small.host.disk().fill(500_000);

        await(() -> IntStream.range(0, 4)
                .allMatch(shard ->
                        node(0).node().context().catalog().replicasOf(shard).contains(large.id())));
        await(() -> historyFilesOf(small).isEmpty());
        long copied = small.counter("history_copied_bytes_total");
        pass(30);
        assertThat(small.counter("history_copied_bytes_total")).isEqualTo(copied);
    }

    private void lowerTheRetention() {
        var admin = cluster.operator.admin();
        var changed = admin.previewSettings(Duration.ofMinutes(1), null, null).thenCompose(admin::changeSettings);
        pass(30);
        assertThat(changed).isCompleted();
    }

    static long bytesOf(SimNode node, String prefix) {
        long bytes = 0;
        for (String name : node.host.disk().list(prefix)) {
            try (Disk.File file = node.host.disk().open(name)) {
                bytes += file.size();
            } catch (IOException problem) {
                throw new UncheckedIOException(problem);
            }
        }
        return bytes;
    }

    private void fillWithHistory(SimNode node) {
        node.host.disk().fill(1_000_000);
        writeMegabytes(4);
        pass(2);
        assertThat(node.node().shards().replicas().isDiskFull()).isTrue();
    }

    /** The last write that fits can leave a few kilobytes, which with these small windows do not count as full. */
    private void fillACopyingDisk(SimNode node, boolean toTheLastByte) {
        node.host.disk().copyOnWrite();
        node.host.disk().fill(1_000_000);
        writeMegabytes(4);
        assertThat(node.host.disk().freeBytes()).isLessThan(20_000);
        if (toTheLastByte) {
            node.host.disk().fill(0);
        }
        pass(2);
        assertThat(isReady(node)).isFalse();
        if (toTheLastByte) {
            assertThat(node.node().shards().replicas().isDiskFull()).isTrue();
        }
    }

    private void writeMegabytes(int count) {
        for (int round = 0; round < count * 50; round++) {
            for (int i = 0; i < 20; i++) {
                writer.write(orders, "key" + (20 * round + i), world.noise(1_000));
            }
            world.runUntil(writer::isDone);
        }
    }

    private boolean isReady(SimNode node) {
        return world.await(node.node().monitor().readiness()).reasons().isEmpty();
    }

    private static List<String> historyFilesOf(SimNode node) {
        return node.host.disk().list("history.");
    }
}
