package braid.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Host;
import braid.host.faults.FaultProtocol.Cut;
import braid.host.faults.FaultProtocol.Direction;
import braid.host.faults.FaultProtocol.SlowLink;
import braid.host.faults.FaultSwitch;
import braid.link.Dispatcher;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.protocol.ReadProtocol.Credit;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What the events {@code cut} and {@code slow_link} do to three nodes and a client. */
class FaultSwitchTest {
    private static final long CUT_MICROS = 30_000_000;

    private final World world = new World(1);
    private final List<Links> nodes = new ArrayList<>();
    private final List<Integer> reached = new ArrayList<>();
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

    @ParameterizedTest
    @EnumSource
    void noConnectionIsMadeAcrossACut(Direction direction) {
        world.await(
                client.dial(address(0)).call(new Cut(List.of(0), List.of(address(0)), false, CUT_MICROS, direction)));
        int before = nodes.get(0).count();

        for (int attempt = 0; attempt < 5; attempt++) {
            assertThat(reaches(nodes.get(0), 1)).isFalse();
            assertThat(reaches(nodes.get(2), 0)).isFalse();
        }

        assertThat(nodes.get(1).count()).isZero();
        assertThat(nodes.get(0).count()).isEqualTo(before);
    }

    @Test
    void attemptsThatOutlastACutAreReset() {
        cut(List.of(0), false);
        world.runFor(CUT_MICROS - 100_000);
        List<Link> attempts =
                List.of(nodes.get(0).dial(address(1)), nodes.get(2).dial(address(0)));

        world.runFor(50_000);
        assertThat(attempts).allMatch(Link::isOpen);
        world.runFor(100_000);
        assertThat(attempts).noneMatch(Link::isOpen);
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

    @ParameterizedTest
    @EnumSource(names = {"IN", "OUT"})
    void aCutInOneDirectionLetsTheOtherPass(Direction direction) {
        Link out = nodes.get(0).dial(address(1));
        Link in = nodes.get(2).dial(address(0));
        world.runFor(10_000);
        world.await(
                client.dial(address(0)).call(new Cut(List.of(0), List.of(address(0)), false, CUT_MICROS, direction)));

        out.send(new Credit(0, 0));
        in.send(new Credit(0, 0));
        world.runFor(10_000);
        assertThat(reached).containsExactly(direction == Direction.IN ? 1 : 0);
    }

    @Test
    void aSlowLinkDelaysWhatItsNodeSendsUntilItEnds() {
        world.await(client.dial(address(0)).call(new SlowLink(100_000, 0, 0, 1_000_000)));
        assertThat(microsOfACallTo(0)).isBetween(100_000L, 105_000L);
        assertThat(microsOfACallTo(1)).isLessThan(5_000);

        world.runFor(1_000_000);
        assertThat(microsOfACallTo(0)).isLessThan(5_000);
    }

    @Test
    void aLostPacketCostsARetransmission() {
        world.await(client.dial(address(0)).call(new SlowLink(0, 1_000_000, 0, CUT_MICROS)));
        assertThat(microsOfACallTo(0)).isBetween(200_000L, 205_000L);
    }

    @Test
    void aCapHoldsForAllConnectionsTogether() {
        world.await(client.dial(address(0)).call(new SlowLink(0, 0, 1_000, CUT_MICROS)));
        for (Link link : List.of(nodes.get(0).dial(address(1)), nodes.get(0).dial(address(2)))) {
            world.host("ticker").loop().every(1_000, () -> link.send(new Credit(0, 0)));
        }
        world.runFor(800_000);
        assertThat(reached.size()).isBetween(100, 160); // Each has five bytes.
    }

    private long microsOfACallTo(int node) {
        long start = world.nowMicros();
        assertThat(reaches(client, node)).isTrue();
        return world.nowMicros() - start;
    }

    private void cut(List<Integer> side, boolean clients) {
        Cut cut = new Cut(side, side.stream().map(FaultSwitchTest::address).toList(), clients, CUT_MICROS);
        side.forEach(node -> world.await(client.dial(address(node)).call(cut)));
    }

    private boolean reaches(Links from, int node) {
        return world.await(from.dial(address(node)).call(new GetStats()).handle((reply, failure) -> failure == null));
    }

    private Links links(Host host, int node) {
        Dispatcher dispatcher = new Dispatcher();
        dispatcher.serve(
                GetStats.class, (link, request) -> CompletableFuture.completedFuture(new Stats(node, List.of())));
        dispatcher.on(Credit.class, (link, credit) -> reached.add(node));
        return new Links(host.loop(), host.network(), dispatcher, () -> Hello.of(1, node, ""));
    }

    private static String address(int node) {
        return "n" + node + ":7400";
    }
}
