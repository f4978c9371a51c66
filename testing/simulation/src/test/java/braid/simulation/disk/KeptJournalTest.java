package braid.simulation.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.Admin;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.host.Disk;
import braid.simulation.SimCluster.Plan;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import braid.wire.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** Under heavy load the journal's segments are the history, and the files of each shard only point into them. */
class KeptJournalTest extends Story {
    private static final int VALUE_BYTES = 8_000;
    private static final String SECRET = "Qz7#kW2$pL9!";
    private static final Tuning TUNING = tuning(16_384, 8, 1_024, 64 << 10).keepingFrom(100_000);

    @Test
    void aBusyNodeWritesEachChangeOnceAndReadsItAfterAPowerCut() {
        start(Policy.DEFAULT);
        load(200, i -> i % 2);
        long before = disk(0).bytesWritten();

        load(1_000, i -> i % 2);

        assertThat(disk(0).bytesWritten() - before).isBetween(1_000L * VALUE_BYTES, 1_250L * VALUE_BYTES);
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        assertThat(readToEnd(reader(0)).changes).hasSize(1_200);
        assertThat(sum(node -> node.counter("history_repairs_total"))).isZero();
    }

    @Test
    void aNodeGoesBackToReusingItsJournalWhenTheLoadEnds() {
        start(Policy.DEFAULT);
        load(300, i -> i % 2);
        pass(2);

        for (int i = 0; i < 200; i++) {
            writer.write(orders, keyIn(0), world.noise(VALUE_BYTES));
            pass(1);
        }

        assertThat(disk(0).list("journal-kept"))
                .as("only the file that is ready")
                .hasSize(1);
        assertThat(bytesIn(0, "journal-kept")).isZero();
    }

    @Test
    void retentionByTimeKeepsUpWithASteadyLoadWithoutCopying() {
        start(keeping(Duration.ofSeconds(8)));

        load(2_500, i -> i % 2);

        assertThat(bytesIn(0, "blocks.")).isPositive().isLessThan(2_000L * VALUE_BYTES);
        assertThat(disk(0).bytesWritten()).isLessThan(3_200L * VALUE_BYTES);
        pass(13);
        assertThat(disk(0).list("blocks.")).isEmpty();
        assertThat(nodesWithTheSecret()).isEmpty();
    }

    @Test
    void aQuietShardKeepsItsChangesWithoutKeepingItsNeighboursOverTheSizeLimit() {
        long limit = 8_000_000;
        start(new Policy(Policy.DEFAULT.retention(), limit, Policy.DEFAULT.replaceAfter()));

        load(3_000, i -> i % 20 == 0 ? 1 : 0);
        pass(10);

        assertThat(bytesIn(0, "blocks.")).isPositive().isLessThan(limit);

        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        int quiet = orders.partitionOf(Bytes.utf8(keyIn(1)));
        assertThat(read(ReadOptions.feed("orders")
                        .partition(quiet)
                        .from(Start.earliest())
                        .untilNow()))
                .hasSize(150);
        assertThat(sum(node -> node.counter("history_repairs_total"))).isZero();
    }

    @Test
    void theChangesOfAShardThatHasLeftGoLongBeforeTheOthersExpire() {
        start(keeping(Duration.ofSeconds(100)));
        load(1_000, i -> i % 20 == 0 ? 1 : 0);
        SimNode node = followerOf(1);
        assertThat(nodesWithTheSecret()).contains(node);

        cutFromPeers(node);
        node.node().shards().replicas().remove(1);
        pass(80);

        assertThat(nodesWithTheSecret()).doesNotContain(node);
        assertThat(node.counter("history_stored_bytes")).isGreaterThan(950L * VALUE_BYTES);
    }

    @Test
    void aLostOrDamagedSegmentIsRepairedFromTheOtherReplicas() throws IOException {
        start(Policy.DEFAULT);
        load(1_000, i -> i % 2);
        for (int id = 0; id < 3; id++) { // Each node loses other changes.
            List<String> segments = disk(id).list("blocks.").stream()
                    .sorted(Comparator.comparing(String::length))
                    .toList();
            disk(id).delete(segments.get(3 * id));
            disk(id).flipBit(segments.get(3 * id + 1), 100_000);
        }

        assertThat(readToEnd(reader(0)).changes).hasSize(1_000);
        pass(700);

        assertThat(cluster.nodes).allMatch(node -> node.counter("history_repairs_total") > 0);
        assertThat(cluster.nodes).allMatch(node -> node.counter("history_damaged_shards") == 0);
    }

    @Test
    void aReplicaThatLosesItsJournalDoesNotTrustTheHolesInItsFiles() {
        start(Policy.DEFAULT);
        load(1_000, i -> i % 2);
        node(0).host.crash();
        disk(0).list("journal-").forEach(disk(0)::delete);
        disk(0).list("blocks.").forEach(disk(0)::delete);

        node(0).restart();
        awaitHealth();

        assertThat(node(0).counter("history_copied_bytes_total")).isGreaterThan(900L * VALUE_BYTES);
        assertThat(node(0).counter("history_repairs_total")).isZero();
    }

    @Test
    void disksThatFillInTheMiddleOfAKeptSegmentStillTakeAShorterRetention() {
        start(Policy.DEFAULT);
        load(500, i -> i % 2);

        cluster.nodes.forEach(node -> node.host.disk().fill(0));
        writer.write(orders, keyIn(0), world.noise(VALUE_BYTES));
        pass(2);
        Admin admin = cluster.operator.admin();
        world.await(admin.changeSettings(world.await(admin.previewSettings(Duration.ofSeconds(1), null, null))));

        await(writer::isDone);
        await(() -> disk(0).list("blocks.").isEmpty());
    }

    private void start(Policy policy) {
        start(new Plan(3, 2, policy, TUNING), 20, 1);
    }

    /** Saves large values, one every 5 ms or so, in the shards that a function picks. Those of shard 1 hold the secret. */
    private void load(int writes, IntUnaryOperator shardOf) {
        List<String> keys = List.of(keyIn(0), keyIn(1));
        for (int i = 0; i < writes; i++) {
            int shard = shardOf.applyAsInt(i);
            writer.write(orders, keys.get(shard), (shard == 1 ? SECRET : "") + world.noise(VALUE_BYTES));
            world.runFor(Duration.ofMillis(5));
            world.runUntil(writer::isDone);
        }
    }

    private SimDisk disk(int node) {
        return node(node).host.disk();
    }

    private long bytesIn(int node, String prefix) {
        return disk(node).list(prefix).stream()
                .mapToLong(name -> content(disk(node), name).length())
                .sum();
    }

    private List<SimNode> nodesWithTheSecret() {
        return cluster.nodes.stream()
                .filter(node -> node.host.disk().list("").stream()
                        .anyMatch(name -> content(node.host.disk(), name).contains(SECRET)))
                .toList();
    }

    private static String content(Disk disk, String name) {
        try (Disk.File file = disk.open(name)) {
            byte[] bytes = new byte[(int) file.size()];
            file.read(0, bytes, 0, bytes.length);
            return new String(bytes, ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
