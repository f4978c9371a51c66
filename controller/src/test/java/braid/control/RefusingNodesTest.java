package braid.control;

import static org.assertj.core.api.Assertions.assertThat;

import braid.link.Dispatcher;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.testing.SimHost;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Node 0 does not reach nodes 1 and 2, which refuse the operator too. */
class RefusingNodesTest {
    private final TestCluster cluster = TestCluster.of(3);

    @Test
    void noRecoveryOverrulesNodesOfAnEarlierRelease() throws IOException {
        runEarlierRelease(cluster.copy(0).cluster());

        assertNoRecovery("protocol versions");
    }

    @ParameterizedTest
    @EnumSource(names = {"OVERLOADED", "UNAVAILABLE"})
    void noRecoveryOverrulesNodesThatTurnClientsAway(ErrorCode code) {
        for (int node = 1; node < 3; node++) {
            Links links = cluster.node(node).context().peers().links();
            links.checkGreetings((link, other) -> {
                if (other.node() < 1) {
                    throw new BraidException(code, "Not now.");
                }
            });
            links.review();
        }
        cluster.runFor(5_000);

        assertNoRecovery("Not now.");
    }

    @Test
    void anotherClustersNodesAtTheirAddressesAreNoObstacle() throws IOException {
        runEarlierRelease(cluster.copy(0).cluster() + 1);

        cluster.await(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        assertThat(cluster.copy(0).recoveries()).isNotEmpty();
    }

    private void runEarlierRelease(long ofCluster) throws IOException {
        cluster.kill(1, 2);
        for (int node = 1; node < 3; node++) {
            SimHost host = cluster.host(node);
            host.restart();
            Hello old = new Hello(LinkProtocol.OLDEST_VERSION - 1, 1, ofCluster, node, "");
            new Links(host.loop(), host.network(), new Dispatcher(), () -> old).listen(TestCluster.address(node));
        }
        cluster.runFor(5_000);
    }

    private void assertNoRecovery(String answer) {
        BraidException refusal =
                cluster.refusal(ForcedRecovery.ofAll(cluster.connect(0).admin()));
        assertThat(refusal.code()).as("%s", refusal).isEqualTo(ErrorCode.CONFLICT);
        assertThat(refusal).hasMessageContaining(answer);
        assertThat(cluster.copy(0).recoveries()).isEmpty();
    }
}
