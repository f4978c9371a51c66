package braid.recovery.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.control.TestCluster;
import braid.model.ErrorCode;
import braid.testing.SimDisk;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 0 and 1 are backed up while node 2 is absent, so they can go on without it. It returns on a folder of another history. */
class OtherHistoryTest {
    private final TestCluster cluster = TestCluster.of(3);
    private final List<String> kept = new ArrayList<>();
    private final List<SimDisk.Image> backup;

    OtherHistoryTest() {
        cluster.await(cluster.admin.createTable("orders", 48, "", 1));
        kept.addAll(cluster.write("orders", "old", 50));
        cluster.kill(2);
        cluster.runFor(13_000);
        cluster.kill(0, 1);
        backup = IntStream.range(0, 3)
                .mapToObj(node -> cluster.host(node).disk().copy())
                .toList();
    }

    @Test
    void anAnnouncementShutsOutTheNewerFolderOfASilentReplica() {
        runOn();
        putBack(0, 1);
        start(0, 1);
        cluster.await(cluster.admin.recordRestore());

        assertNodeTwoIsRefused();
    }

    @Test
    void andThatOfANodeWhichRanOnAnotherAtTheAnnouncement() {
        runOn();
        SimDisk.Image newer = cluster.host(2).disk().copy();
        putBack(0, 1, 2);
        start(0, 1, 2);
        cluster.await(cluster.admin.recordRestore());
        cluster.kill(2);
        cluster.host(2).disk().restore(newer);

        assertNodeTwoIsRefused();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aNewerFolderIsRefusedThoughItIsGivenTheRestoresName(int startsSinceTheBackup) {
        IntStream.range(0, startsSinceTheBackup).forEach(start -> runOn());
        restore(0, 1);
        cluster.nameRestore("monday", 2);
        start(0, 1);

        assertNodeTwoIsRefused();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void orRunsBeforeTheAnnouncement(int startsSinceTheBackup) {
        IntStream.range(0, startsSinceTheBackup).forEach(start -> runOn());
        putBack(0, 1);
        start(0, 1);
        start(2);
        cluster.await(cluster.admin.recordRestore());
        kept.addAll(cluster.write("orders", "new", 50));

        assertOnlyNodeTwoHasStopped();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "4, false", "1, true", "4, true"})
    void orNobodyNamesTheRollback(int startsSinceTheBackup, boolean allStartTogether) {
        IntStream.range(0, startsSinceTheBackup).forEach(start -> runOn());
        IntStream.of(0, 1).forEach(node -> cluster.host(node).disk().restore(backup.get(node)));
        start(0, 1);
        kept.addAll(cluster.write("orders", "new", 50));
        if (allStartTogether) {
            cluster.kill(0, 1);
            start(2, 0, 1);
        } else {
            start(2);
        }

        assertOnlyNodeTwoHasStopped();
    }

    @Test
    void aBackupThatMissedTheAnnouncementJoinsOnceItHasTheName() {
        runOn();
        putBack(0, 1, 2);
        start(0, 1);
        cluster.await(cluster.admin.recordRestore());
        kept.addAll(cluster.write("orders", "new", 50));
        start(2);
        String name = cluster.copy(0).historyName();
        assertThat(cluster.refusals.remove("db2")).hasMessageContaining("--history " + name);

        cluster.nameRestore(name, 2);
        start(2);

        assertWhole();
    }

    @Test
    void aSecondRestoreOfOneNameShutsOutTheFirst() {
        restore(0, 1);
        cluster.wipe(2);
        runOn();
        restore(0, 1);
        start(0, 1);

        assertNodeTwoIsRefused();
    }

    @Test
    void alsoIfAllStartTogether() {
        restore(0, 1, 2);
        runOn();
        restore(0, 1);
        start(2, 0, 1);

        assertOnlyNodeTwoHasStopped();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewNameDoesNotJoinBackupsOfTwoHistories(boolean startsLate) {
        runOn();
        restore(0, 1);
        start(0, 1);
        kept.addAll(cluster.write("orders", "new", 50));
        cluster.kill(0, 1);
        cluster.nameRestore("friday", 0, 1, 2);
        if (startsLate) {
            start(0, 1);
            start(2);
        } else {
            start(0, 1, 2);
        }

        assertOnlyNodeTwoHasStopped();
    }

    @Test
    void aBackupThatWasPutOverANewerFolderGetsNoName() throws IOException {
        cluster.host(0).restart();
        Map<String, Bytes> files = new TreeMap<>();
        cluster.host(0).disk().list("").forEach(name -> files.put(name, cluster.readFile(0, name)));
        runOn();
        runOn();
        cluster.host(0).restart();
        files.forEach((name, content) -> cluster.writeFile(0, name, content));

        assertThatThrownBy(() -> cluster.nameRestore("monday", 0)).hasMessageContaining("Empty the folder");
    }

    @Test
    void aBackupThatStartsAfterTheRecordJoins() {
        restore(0, 1, 2);
        start(0, 1);
        kept.addAll(cluster.write("orders", "new", 50));
        start(2);

        assertWhole();
    }

    @Test
    void aFolderThatHasTakenAWriteKnowsItsHistoryAfterAPowerCut() {
        for (int turn = 0; turn < 4; turn++) {
            String name = "name" + turn;
            cluster.nameRestore(name, 0, 1);
            IntStream.of(0, 1).forEach(cluster::start);
            try (var client = cluster.connect(0, 1)) {
                cluster.await(client.writer().put("orders", name, "v"));
                IntStream.of(0, 1).forEach(node -> cluster.host(node).crash());
            }

            IntStream.of(0, 1)
                    .forEach(node -> assertThatThrownBy(() -> cluster.nameRestore(name, node))
                            .hasMessageContaining("already"));
        }
    }

    private void runOn() {
        start(0, 1, 2);
        cluster.awaitReady();
        var writer = cluster.connect(0, 1, 2);
        IntStream.range(0, 50).forEach(key -> cluster.await(writer.writer().put("orders", "given up" + key, "v")));
        writer.close();
        cluster.runFor(1_000);
        cluster.kill(0, 1, 2);
    }

    private void putBack(int... nodes) {
        IntStream.of(nodes).forEach(node -> cluster.host(node).disk().copyIn(backup.get(node)));
    }

    private void restore(int... nodes) {
        putBack(nodes);
        cluster.nameRestore("monday", nodes);
    }

    private void start(int... nodes) {
        IntStream.of(nodes).forEach(cluster::start);
        cluster.runFor(10_000);
    }

    private void assertNodeTwoIsRefused() {
        IntStream.range(0, 30).forEach(round -> kept.addAll(cluster.write("orders", "new" + round + "-", 30)));
        start(2);
        assertOnlyNodeTwoHasStopped();
    }

    private void assertOnlyNodeTwoHasStopped() {
        assertThat(cluster.refusals).containsOnlyKeys("db2");
        assertThat(cluster.refusals.remove("db2"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.WRONG_CLUSTER)
                .hasMessageContaining("braid node salvage");
        cluster.wipe(2);
        start(2);
        assertWhole();
    }

    private void assertWhole() {
        assertThat(cluster.refusals).isEmpty();
        cluster.awaitReady();
        assertThat(cluster.readAll("orders")).containsExactlyInAnyOrderElementsOf(kept);
    }
}
