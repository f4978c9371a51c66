package braid.recovery.forced;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import braid.catalog.Catalog;
import braid.control.ForcedRecovery;
import braid.control.TestCluster;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.testing.SimDisk;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write is acknowledged while node 2 is down, and then nodes 0 and 1 both lose it. Clients must be told. */
class TwoLostDisksTest {
    private static final String LOST = "Qz7#kW2$";

    private final TestCluster cluster = TestCluster.of(3);
    private final List<String> kept;
    private final SimDisk.Image older;

    TwoLostDisksTest() {
        cluster.await(cluster.admin.createTable("orders", 48, "", 1));
        kept = cluster.write("orders", "old", 50);
        cluster.runFor(1_000);
        older = cluster.host(1).disk().copy();
        cluster.kill(2);
        cluster.write("orders", LOST, 1);
        cluster.kill(0, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDamagedJournalCountsAsALostDiskAtEveryStart(boolean bothAreDamaged) throws IOException {
        damage(1);
        if (bothAreDamaged) {
            damage(0);
        } else {
            cluster.wipe(0);
        }

        for (int start = 0; start < 2; start++) {
            cluster.kill(0, 1, 2);
            start(0, 1, 2);
            assertThat(cluster.status().available()).isFalse();
        }

        assertThat(cluster.await(cluster.admin.previewRecovery()))
                .as("a damaged journal is no second log")
                .isNotEmpty()
                .allMatch(step -> step.other() == null);
        assertARecoveryRecordsALoss();
        cluster.awaitStatus(ClusterStatus::healthy);
    }

    /** What a power cut keeps of unsynced writes is random, so the cuts come at several moments. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 20, 100, 400, 1_000, 3_000, 9_000})
    void aJournalThatIsDamagedAfterAPowerCutCountsAsALostDisk(int quietMillis) throws IOException {
        String last = "Jx4%pL8&";
        start(0, 1, 2);
        cluster.kill(2);
        cluster.write("orders", last, 1);
        cluster.kill(0);
        cluster.runFor(quietMillis);
        cluster.host(1).crash();
        damage(1, last);
        cluster.wipe(0);

        start(0, 1, 2);

        assertThat(cluster.status().available()).isFalse();
    }

    @Test
    void anOperatorCanRecoverFromADamagedLastWriteWithoutItsMarkBesideAnEmptyDisk() throws IOException {
        damage(1);
        cluster.host(1).disk().delete("journal.end");
        cluster.host(1).disk().syncFolder();
        cluster.wipe(0);

        start(0, 1, 2);

        assertThat(cluster.status().available()).isFalse();
        assertARecoveryRecordsALoss();
        cluster.awaitStatus(ClusterStatus::healthy);
    }

    @Test
    void oneDamagedJournalNeedsNoOperator() throws IOException {
        damage(1);

        start(0, 1, 2);

        assertThat(cluster.readAll("orders")).containsAll(kept).contains(LOST + 0);
    }

    @Test
    void twoSurvivorsThatAgreeRuleOutNoLoss() {
        cluster.host(1).disk().restore(older);
        start(1, 2);
        AtomicBoolean doubtsItsFacts = new AtomicBoolean();
        IntStream.of(1, 2)
                .forEach(node -> cluster.node(node).control().editor().onLoss(draft -> doubtsItsFacts.set(true)));
        assertThat(cluster.await(cluster.admin.previewRecovery())).allMatch(step -> step.other() != null);

        assertARecoveryRecordsALoss();

        assertThat(doubtsItsFacts).isTrue();
    }

    private void assertARecoveryRecordsALoss() {
        cluster.await(ForcedRecovery.ofAll(cluster.admin));

        Catalog catalog = cluster.copy(2);
        assertThat(IntStream.range(0, catalog.foundingShards()))
                .allMatch(shard -> catalog.losses().stream().anyMatch(loss -> loss.concerns(shard)));
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(kept);
    }

    private void damage(int node) throws IOException {
        damage(node, LOST);
    }

    private void damage(int node, String key) throws IOException {
        cluster.host(node).restart();
        String journal = new String(cluster.readFile(node, "journal-0").copy(), ISO_8859_1);
        cluster.host(node).disk().flipBit("journal-0", journal.indexOf(key));
    }

    private void start(int... nodes) {
        IntStream.of(nodes).forEach(cluster::start);
        cluster.runFor(10_000);
    }
}
