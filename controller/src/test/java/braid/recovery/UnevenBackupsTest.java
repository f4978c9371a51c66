package braid.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.control.TestCluster;
import braid.model.ErrorCode;
import braid.shard.Anchor;
import braid.testing.SimDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One node is given a restore's name on its newer folder, and starts together with the backups of the others. */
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

    private void restoreAllBut(int newer, boolean restarted) {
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
        IntStream.range(0, 3)
                .filter(node -> node != newer)
                .forEach(node -> cluster.host(node).disk().copyIn(backup.get(node)));
        cluster.nameRestore("monday", 0, 1, 2);
        startAll();

        assertThat(cluster.refusals).containsOnlyKeys("db" + newer);
        assertThat(cluster.refusals.remove("db" + newer))
                .hasFieldOrPropertyWithValue("code", ErrorCode.CONFLICT)
                .hasMessageContaining("--keep-newer");
    }

    private void startAll() {
        IntStream.range(0, 3).forEach(cluster::start);
        cluster.runFor(10_000);
    }
}
