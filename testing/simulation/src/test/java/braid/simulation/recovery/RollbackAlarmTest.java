package braid.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Start;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Lineage;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.simulation.ExpectedToFail;
import braid.simulation.SimNode;
import braid.simulation.Story;
import braid.testing.SimDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No node can tell a rollback of all disks from a power cut, but a reader's cursor can. */
final class RollbackAlarmTest extends Story {
    @BeforeEach
    void startACluster() {
        start(3, 2, 20, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theDoctorReportsARollbackThatACursorHasShownUntilItIsAnnounced(boolean wasRestoredBefore) {
        if (wasRestoredBefore) {
            restore(backUp(), Duration.ZERO);
        }
        List<SimDisk.Image> snapshot =
                cluster.nodes.stream().map(node -> node.host.disk().copy()).toList();
        Cursor lost = writeAndRead();
        cluster.nodes.forEach(node -> node.host.kill());
        cluster.nodes.forEach(node -> node.host.disk().restore(snapshot.get(node.id())));
        cluster.nodes.forEach(SimNode::restart);
        awaitHealth();
        assertThat(isAlarmed()).isFalse();

        assertIsRefused(lost);

        assertThat(isAlarmed()).isTrue();
        world.await(client().admin().recordRestore(List.of()));
        assertIsRefused(lost);
        assertThat(isAlarmed()).isFalse();
    }

    @Test
    void aCursorThatANamedRestoreHasLostRaisesNoAlarm() {
        List<SimDisk.Image> snapshot = backUp();
        Cursor lost = writeAndRead();
        restore(snapshot, Duration.ZERO);

        assertIsRefused(lost);

        assertThat(isAlarmed()).isFalse();
    }

    @Test
    void aCursorFromAnEarlierRestoreOfTheSameBackupRaisesNoAlarm() {
        List<SimDisk.Image> snapshot = backUp();
        restore(snapshot, Duration.ZERO);
        Cursor lost = writeAndRead();
        restore(snapshot, Duration.ZERO);

        assertIsRefused(lost);

        assertThat(isAlarmed()).isFalse();
    }

    private Cursor writeAndRead() {
        world.await(client().writer().put("orders", "key", "lost"));
        List<Change> changes =
                read(ReadOptions.feed("orders").from(Start.earliest()).untilNow());
        return changes.get(changes.size() - 1).cursor();
    }

    @Test
    void aCursorThatAReaderHasMadeUpRaisesNoAlarmThoughNodesHaveRestartedInTurn() {
        for (SimNode node : cluster.nodes) {
            node.host.kill();
            node.restart();
            awaitHealth();
        }

        assertIsRefused(madeUpFrom(writeAndRead()));

        assertThat(isAlarmed()).isFalse();
    }

    @ExpectedToFail
    void aCursorThatAReaderHasMadeUpRaisesNoAlarm() {
        backUp();

        assertIsRefused(madeUpFrom(writeAndRead()));

        assertThat(isAlarmed()).as(ExpectedToFail.SYMPTOM).isFalse();
    }

    private static Cursor madeUpFrom(Cursor real) {
        Lineage other = real.lineage().withEpoch(real.lineage().leaderEpoch() + 1);
        return new Cursor(real.feedIdentity(), real.stream(), real.position(), other);
    }

    private void assertIsRefused(Cursor cursor) {
        assertRefused(
                ErrorCode.CURSOR_UNSAFE,
                () -> read(ReadOptions.feed("orders").from(Start.after(cursor)).untilNow()));
    }

    private boolean isAlarmed() {
        pass(5);
        boolean isFound = world.await(client().call(new Diagnose())).findings().stream()
                .anyMatch(finding -> finding.ailment() == Ailment.ROLLED_BACK);
        assertThat(sum(node -> node.isRunning()
                                ? node.node().context().counters().valueOf("rolled_back")
                                : 0)
                        > 0)
                .as("the gauge on which the alert fires")
                .isEqualTo(isFound);
        return isFound;
    }

    private BraidClient client() {
        return cluster.client(cluster.newHost("application"));
    }
}
