package braid.recovery.restore;

import static org.assertj.core.api.Assertions.assertThat;

import braid.control.TestCluster;
import braid.model.ErrorCode;
import braid.shard.loss.Anchor;
import braid.testing.SimDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes are given a restore's name on their newer folders, and start together with the backups of the others. */
class UnevenBackupsTest {
    private final TestCluster cluster = TestCluster.of(3);
    private final List<String> kept = new ArrayList<>();
    private final List<String> later = new ArrayList<>();
    private List<SimDisk.Image> backup = List.of();

    @ParameterizedTest
    @CsvSource({"0, true", "1, true", "2, true", "0, false", "1, false", "2, false"})
    void itStopsBeforeItBringsAnythingBack(int newer, boolean restarted) {
        restoreAllBut(newer, restarted);

        cluster.kill(0, 1, 2);
        cluster.host(newer).disk().copyIn(backup.get(newer));
        cluster.nameRestore("monday", newer);
        startAll();

        cluster.awaitReady();
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(kept);
    }

    @Test
    void itsChangesStayAtAnOperatorsWord() throws IOException {
        restoreAllBut(2, false);

        cluster.host(2).restart();
        Anchor.nameRestore(cluster.host(2).disk(), "monday", true);
        cluster.start(2);

        cluster.awaitReady();
        kept.addAll(later);
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(kept);
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "2, false", "0, true", "2, true"})
    void anOnlyBackupStopsBeforeItHelpsNewerFoldersToBringAnythingBack(int older, boolean oneIsEmpty) {
        restoreOnly(older, oneIsEmpty);

        cluster.kill(0, 1, 2);
        IntStream.range(0, 3).forEach(node -> cluster.host(node).disk().copyIn(backup.get(node)));
        cluster.nameRestore("monday", 0, 1, 2);
        startAll();

        cluster.awaitReady();
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(kept);
    }

    /** The last node has no replica of the catalog, whose log is short. */
    @Test
    void alsoIfCheckpointsCoverTheirStart() {
        TestCluster six = TestCluster.of(6);
        int[] all = IntStream.range(0, 6).toArray();
        six.await(six.admin.createTable("orders", 48));
        six.kill(all);
        SimDisk.Image older = six.host(5).disk().copy();
        IntStream.of(all).forEach(six::start);
        IntStream.range(0, 30).forEach(megabyte -> six.writeNoise("orders", 5_000));
        six.runFor(1_000);
        six.kill(all);

        six.host(5).disk().copyIn(older);
        six.nameRestore("monday", all);
        IntStream.of(all).forEach(six::start);
        six.runFor(10_000);

        assertThat(six.refusals).containsOnlyKeys("db5");
    }

    @Test
    void itFollowsThemAtAnOperatorsWord() throws IOException {
        restoreOnly(0, false);

        cluster.host(0).restart();
        Anchor.nameRestore(cluster.host(0).disk(), "monday", true);
        cluster.start(0);

        cluster.awaitReady();
        kept.addAll(later);
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(kept);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aBackupIsOfOneMomentThoughItsNodeWasAbsentAtARestartOfTheOthers(int absent) {
        cluster.await(cluster.admin.createTable("orders", 48));
        cluster.kill(absent);
        cluster.runFor(15_000);
        int[] others = IntStream.range(0, 3).filter(node -> node != absent).toArray();
        cluster.kill(others);
        IntStream.of(others).forEach(cluster::start);
        kept.addAll(cluster.write("orders", "old", 50));
        cluster.kill(others);

        cluster.nameRestore("monday", 0, 1, 2);
        startAll();

        cluster.awaitReady();
        assertThat(cluster.refusals).isEmpty();
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(kept);
    }

    private void restoreAllBut(int newer, boolean restarted) {
        backUpAndWriteOn(restarted);
        IntStream.range(0, 3)
                .filter(node -> node != newer)
                .forEach(node -> cluster.host(node).disk().copyIn(backup.get(node)));
        cluster.nameRestore("monday", 0, 1, 2);
        startAll();

        assertOnlyStopOf(newer);
    }

    private void restoreOnly(int older, boolean oneIsEmpty) {
        backUpAndWriteOn(true);
        cluster.host(older).disk().copyIn(backup.get(older));
        cluster.nameRestore("monday", 0, 1, 2);
        if (oneIsEmpty) {
            cluster.host(1).disk().wipe();
        }
        startAll();

        assertOnlyStopOf(older);
    }

    private void backUpAndWriteOn(boolean restarted) {
        cluster.await(cluster.admin.createTable("orders", 48));
        kept.addAll(cluster.write("orders", "old", 50));
        if (restarted) {
            cluster.kill(0, 1, 2);
        }
        backup = IntStream.range(0, 3)
                .mapToObj(node -> cluster.host(node).disk().copy())
                .toList();
        if (restarted) {
            startAll();
        }
        IntStream.range(0, 3).forEach(round -> later.addAll(cluster.write("orders", "later" + round + "-", 50)));
        cluster.runFor(1_000);
        cluster.kill(0, 1, 2);
    }

    private void assertOnlyStopOf(int node) {
        assertThat(cluster.refusals).containsOnlyKeys("db" + node);
        assertThat(cluster.refusals.remove("db" + node))
                .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
                .hasMessageContaining("--keep-newer");
    }

    private void startAll() {
        IntStream.range(0, 3).forEach(cluster::start);
        cluster.runFor(10_000);
    }
}
