package braid.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.MonitorProtocol.Readiness;
import org.junit.jupiter.api.Test;

/** An orchestrator may wait for each node to be ready before it starts the next. */
final class FormingTest {
    @Test
    void nodesAreReadyWhileTheyWaitForTheRestOfANewCluster() {
        for (int size : new int[] {3, 6}) { // Without all its founders, and with them.
            Ward ward = Ward.unformed(size);
            for (int node = 0; node < size - 1; node++) {
                assertThat(ward.askMonitor(node, Monitor::readiness).reasons()).isEmpty();
                assertThat(ward.askMonitor(node, Monitor::readiness).waitingFor())
                        .contains("braid cluster init");
            }

            ward.start(size - 1);
            ward.world.await(ward.client.admin().initCluster());
            ward.runFor(5);
            assertThat(ward.askMonitor(0, Monitor::readiness).reasons()).isEmpty();
            assertThat(ward.askMonitor(0, Monitor::readiness).forming()).isFalse();
        }
    }

    @Test
    void aMemberThatRestartsAndReachesNobodyIsNeverReady() {
        Ward ward = new Ward(3);
        for (int node = 0; node < 3; node++) {
            ward.host(node).kill();
        }
        ward.start(0);
        ward.runFor(60);

        Readiness readiness = ward.askMonitor(0, Monitor::readiness);
        assertThat(readiness.reasons()).isNotEmpty();
    }
}
