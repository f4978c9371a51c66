package braid.link;

import static org.assertj.core.api.Assertions.assertThat;

import braid.link.LinkProtocol.Hello;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.ReadProtocol.Credit;
import braid.protocol.StatsProtocol.GetStats;
import braid.protocol.StatsProtocol.Stats;
import braid.testing.SimHost;
import braid.testing.World;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LinkTest {
    private final World world = new World(1);
    private final SimHost server = world.host("server");
    private final SimHost client = world.host("client");
    private final List<BraidException> closures = new ArrayList<>();

    @Test
    void aQuietLinkStaysOpenAndASilentOneClosesWithinASecond() throws IOException {
        Link link = connect(Hello.of(7, 0, ""), Hello.of(0, LinkProtocol.CLIENT, ""));
        world.runFor(Duration.ofMinutes(1));
        assertThat(world.await(link.call(new GetStats())).node()).isEqualTo(3);
        server.pause();
        world.runFor(Duration.ofSeconds(1));
        assertThat(closures).extracting(BraidException::code).containsExactly(ErrorCode.UNAVAILABLE);
    }

    @Test
    void aProcessThatWasItselfPausedBlamesNobody() throws IOException {
        Link link = connect(Hello.of(7, 0, ""), Hello.of(7, 1, ""));
        client.pause();
        world.runFor(Duration.ofSeconds(5));
        client.resume();
        world.runFor(Duration.ofSeconds(1));
        assertThat(link.isOpen()).isTrue();
    }

    @Test
    void aNodeThatIsNoLongerHeardFindsOutWithinSixSeconds() throws IOException {
        Link link = connect(Hello.of(7, 0, ""), Hello.of(7, 1, ""));
        world.network().cutOneWay("client", "server");
        world.runFor(Duration.ofSeconds(6));
        assertThat(link.isOpen()).isFalse();
    }

    @Test
    void aNodeThatIsTalkedToButNoLongerHeardFindsOutWithinTwoSeconds() throws IOException {
        Dispatcher talker = new Dispatcher();
        talker.on(Credit.class, (back, first) -> server.loop().every(100_000, () -> back.send(first)));
        new Links(server.loop(), server.network(), talker, () -> Hello.of(7, 0, "")).listen("server:1");
        Dispatcher listener = new Dispatcher();
        listener.on(Credit.class, (from, ignored) -> {});
        Link link = new Links(client.loop(), client.network(), listener, () -> Hello.of(7, 1, "")).dial("server:1");
        link.send(new Credit(1, 1));
        world.runFor(Duration.ofMinutes(1));
        assertThat(link.isOpen()).isTrue();

        world.network().cutOneWay("client", "server");
        world.runFor(Duration.ofSeconds(2));
        assertThat(link.isOpen()).isFalse();
    }

    @Test
    void anotherClusterIsRefusedForGood() throws IOException {
        connect(Hello.of(7, 0, ""), Hello.of(8, 1, ""));
        assertThat(closures).extracting(BraidException::code).containsExactly(ErrorCode.WRONG_CLUSTER);
    }

    @Test
    void versionsThatOverlapAgree() throws IOException {
        assertThat(connect(new Hello(3, 1, 7, 0, ""), new Hello(1, 1, 7, 1, "")).isOpen())
                .isTrue();
    }

    @Test
    void versionsThatDoNotOverlapAreRefused() throws IOException {
        connect(new Hello(3, 2, 7, 0, ""), new Hello(1, 1, 7, 1, ""));
        assertThat(closures).extracting(BraidException::code).containsExactly(ErrorCode.UNSUPPORTED_VERSION);
    }

    private Link connect(Hello serverHello, Hello clientHello) throws IOException {
        Dispatcher dispatcher = new Dispatcher();
        dispatcher.serve(GetStats.class, (link, get) -> CompletableFuture.completedFuture(new Stats(3, List.of())));
        new Links(server.loop(), server.network(), dispatcher, () -> serverHello).listen("server:1");
        Link link = new Links(client.loop(), client.network(), new Dispatcher(), () -> clientHello).dial("server:1");
        link.onClosed(closures::add);
        world.runFor(Duration.ofMillis(100));
        return link;
    }
}
