package braid.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Host;
import braid.host.faults.FaultProtocol.Cut;
import braid.host.faults.FaultSwitch;
import braid.link.Dispatcher;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.protocol.StatsProtocol.GetStats;
import braid.protocol.StatsProtocol.Stats;
import braid.testing.World;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the event {@code cut} does to three nodes and a client. */
class FaultSwitchTest {
    private static final long CUT_MICROS = 30_000_000;

    private final World world = new World(1);
    private final List<Links> nodes = new ArrayList<>();
    private final Links client = links(world.host("client"), LinkProtocol.CLIENT);

    @BeforeEach
    void startNodes() throws IOException {
        for (int node = 0; node < 3; node++) {
            nodes.add(links(FaultSwitch.fit(world.host("n" + node)), node));
            nodes.get(node).listen(address(node));
        }
    }

    @Test
    void aCutPartsItsNodesFromTheOthersButNotFromEachOtherOrFromClients() {
        cut(List.of(0, 1), false);

        assertThat(reaches(nodes.get(0), 2)).isFalse();
        assertThat(reaches(nodes.get(2), 0)).isFalse();
        assertThat(reaches(nodes.get(0), 1)).isTrue();
        assertThat(reaches(client, 0)).isTrue();

        world.runFor(CUT_MICROS);
        assertThat(reaches(nodes.get(0), 2)).isTrue();
        assertThat(reaches(nodes.get(2), 0)).isTrue();
    }

    @Test
    void clientsCanBeCutOffToo() {
        cut(List.of(0), true);

        assertThat(reaches(client, 0)).isFalse();
        assertThat(reaches(client, 1)).isTrue();
    }

    @Test
    void anOpenLinkFallsSilentRatherThanBeingReset() {
        Link link = nodes.get(2).dial(address(0));
        world.await(link.call(new GetStats()));
        cut(List.of(0), false);
        nodes.get(0).close();

        world.runFor(Duration.ofMillis(300));
        assertThat(link.isOpen()).isTrue();
        world.runFor(Duration.ofSeconds(1));
        assertThat(link.isOpen()).isFalse();
    }

    private void cut(List<Integer> side, boolean clients) {
        Cut cut = new Cut(side, side.stream().map(FaultSwitchTest::address).toList(), clients, CUT_MICROS);
        side.forEach(node -> world.await(client.dial(address(node)).call(cut)));
    }

    private boolean reaches(Links from, int node) {
        return world.await(from.dial(address(node)).call(new GetStats()).handle((reply, failure) -> failure == null));
    }

    private static Links links(Host host, int node) {
        Dispatcher dispatcher = new Dispatcher();
        dispatcher.serve(
                GetStats.class, (link, request) -> CompletableFuture.completedFuture(new Stats(node, List.of())));
        return new Links(host.loop(), host.network(), dispatcher, () -> Hello.of(1, node, ""));
    }

    private static String address(int node) {
        return "n" + node + ":7400";
    }
}
