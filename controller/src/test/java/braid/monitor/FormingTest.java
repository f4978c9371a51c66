package braid.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import braid.protocol.MonitorProtocol.Readiness;
import org.junit.jupiter.api.Test;

/** An orchestrator waits for a new cluster's nodes to be ready before it founds the cluster. */
final class FormingTest {
    @Test
    void nodesAreReadyWhileTheyWaitForTheRestOfANewCluster() {
        Ward ward = Ward.unformed(6);
        for (int node = 0; node < 5; node++) {
            assertThat(ward.askMonitor(node, Monitor::readiness).reasons()).isEmpty();
            assertThat(ward.askMonitor(node, Monitor::readiness).waitingFor()).contains("braid cluster init");
        }

        ward.start(5);
        ward.world.await(ward.client.admin().initCluster());
        ward.runFor(5);
        assertThat(ward.askMonitor(0, Monitor::readiness).reasons()).isEmpty();
        assertThat(ward.askMonitor(0, Monitor::readiness).forming()).isFalse();
    }

    @Test
    void anEmptyNodeThatDoesNotHearAllFoundersIsNeverReady() {
        Ward ward = new Ward(3);
        ward.host(2).kill();
        ward.host(2).disk().wipe();
        ward.world.network().isolate("db2");
        ward.start(2);
        ward.runFor(60);

        assertThat(ward.askMonitor(2, Monitor::readiness).reasons()).isNotEmpty();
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
