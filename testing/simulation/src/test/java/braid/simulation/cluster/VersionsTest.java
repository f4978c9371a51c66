package braid.simulation.cluster;

import braid.link.Dispatcher;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.model.ErrorCode;
import braid.protocol.StatsProtocol.GetStats;
import braid.simulation.Story;
import braid.testing.SimHost;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionsTest extends Story {
    @ParameterizedTest
    @ValueSource(ints = {9, LinkProtocol.CLIENT})
    void aNodeOrClientOfAnEarlierProtocolIsRefused(int node) {
        start(3, 2, 20, 2);
        SimHost host = cluster.newHost("old");
        Hello old = new Hello(LinkProtocol.OLDEST_VERSION - 1, 1, 0, node, "");
        Link link = new Links(host.loop(), host.network(), new Dispatcher(), () -> old).dial(node(0).address());
        assertRefused(ErrorCode.UNSUPPORTED_VERSION, () -> world.await(link.call(new GetStats())));
    }
}
