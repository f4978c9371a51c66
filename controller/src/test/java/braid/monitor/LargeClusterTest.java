package braid.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import braid.monitor.ProbeProtocol.AskAll;
import braid.monitor.ProbeProtocol.Look;
import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.GetOverview;
import braid.protocol.MonitorProtocol.NodeLoad;
import braid.protocol.MonitorProtocol.Overview;
import braid.wire.Envelope;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Watching a cluster in which the reporter reaches most nodes only through others. */
final class LargeClusterTest {
    private static final int NODES = 123;

    private final Ward ward = new Ward(NODES);

    @Test
    void noNodeAsksMoreThanAFewOthers() {
        Map<String, Set<String>> asked = new HashMap<>();
        ward.world.network().intercept((from, to, envelope, forward) -> {
            if (envelope.message() instanceof Look || envelope.message() instanceof AskAll) {
                asked.computeIfAbsent(from, node -> new HashSet<>()).add(to);
            }
            forward.accept(envelope, 0);
        });

        assertSeesAll(NODES);
        assertThat(ward.findings()).isEmpty();
        assertThat(asked.values()).allSatisfy(nodes -> assertThat(nodes).hasSizeLessThan(ProbeTree.BRANCHES + 5));
    }

    @Test
    void aZoneThatIsDownHidesNoOtherNodeAndIsOneFinding() {
        IntStream.range(0, NODES)
                .filter(node -> node % 3 == 0)
                .forEach(node -> ward.host(node).kill());
        ward.runFor(5);

        assertSeesAll(NODES / 3 * 2);
        Finding finding = ward.only(Ailment.NODE_DOWN);
        assertThat(finding.subject()).startsWith("nodes 0, 3, 6");
        assertThat(finding.cause()).isEqualTo("41 of the 41 nodes in zone z0 do not answer.");
    }

    @Test
    void nodesThatIgnoreRemoteQueriesAreGoneAround() {
        ward.world
                .network()
                .intercept((from, to, envelope, forward) -> forward.accept(
                        envelope.message() instanceof AskAll all
                                ? new Envelope(envelope.call(), new AskAll(all.counts(), List.of()))
                                : envelope,
                        0));

        assertSeesAll(NODES);
    }

    private void assertSeesAll(int nodesUp) {
        ward.hire("search", "stuck", 0, 1, 2, 3);
        ward.write(600);
        Overview overview = ward.ask(new GetOverview());

        assertThat(overview.nodes()).hasSize(nodesUp);
        assertThat(overview.nodes().stream().mapToLong(NodeLoad::rate).sum()).isEqualTo(600);
        assertThat(overview.groups().get(0).changes()).isEqualTo(600);
    }
}
