package braid.link;

import static org.assertj.core.api.Assertions.assertThat;

import braid.link.LinkProtocol.Hello;
import braid.protocol.ReadProtocol.Credit;
import braid.testing.SimHost;
import braid.testing.World;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One process with busy links to three others. */
final class SpellTest {
    private final World world = new World(1);
    private final SimHost client = world.host("client");
    private final Links links = new Links(client.loop(), client.network(), new Dispatcher(), () -> Hello.of(7, 9, ""));
    private final List<SimHost> servers = new ArrayList<>();
    private final List<Links> serversLinks = new ArrayList<>();
    private final List<Integer> doubted = new ArrayList<>();

    @BeforeEach
    void connect() throws IOException {
        for (int i = 0; i < 3; i++) {
            int node = i;
            SimHost server = world.host("server" + node);
            servers.add(server);
            Dispatcher far = new Dispatcher();
            far.on(Credit.class, (back, credit) -> {});
            serversLinks.add(new Links(server.loop(), server.network(), far, () -> Hello.of(7, node, "")));
            serversLinks.get(node).listen("server" + node + ":1");
            Link link = dial(node);
            client.loop().every(20_000, () -> link.send(new Credit(0, 0)));
        }
        world.runFor(Duration.ofSeconds(20));
    }

    @Test
    void allLinksThatOneFaultHitsAreDoubtedQuickly() {
        servers.get(0).pause();
        servers.get(1).pause();
        world.runFor(333_000);
        assertThat(doubted).containsExactlyInAnyOrder(0, 1);
    }

    @Test
    void aNodeThatIsLateAfterAnothersFaultIsNotDoubted() {
        servers.get(0).pause();
        world.runFor(333_000);
        for (int i = 0; i < 5; i++) {
            stall(1 + i % 2);
        }
        assertThat(doubted).containsExactly(0);
    }

    @Test
    void norIsANodeThatIsLateToGreet() {
        servers.get(0).pause();
        world.runFor(1_500_000);
        dial(1);
        stall(1);
        assertThat(doubted).containsExactly(0);
    }

    @Test
    void aSecondFaultIsNoticedWithinTheLongestWait() {
        servers.get(0).pause();
        world.runFor(1_500_000);
        servers.get(1).pause();
        world.runFor(1_000_000);
        assertThat(doubted).containsExactly(0, 1);
    }

    @Test
    void aCalmBuysAnotherQuickDoubt() {
        servers.get(0).pause();
        world.runFor(Duration.ofSeconds(5));
        long trouble = links.troubleMicros();
        world.runFor(Duration.ofSeconds(5));
        assertThat(links.troubleMicros()).isPositive().isEqualTo(trouble);

        servers.get(1).pause();
        world.runFor(333_000);
        assertThat(doubted).containsExactly(0, 1);
    }

    @Test
    void aNodeThatIsKnownToBeSilentIsNotWaitedForAgain() {
        servers.get(0).pause();
        world.runFor(1_500_000);
        dial(0);
        world.runFor(333_000);
        assertThat(doubted).containsExactly(0, 0);
    }

    @Test
    void aSpellOutlastsTheReturnOfASilentNode() {
        servers.get(0).pause();
        client.loop().every(1_000_000, () -> links.dial("server0:1"));
        world.runFor(Duration.ofMillis(6_950));
        servers.get(0).resume();
        world.runFor(200_000);
        stall(1);
        assertThat(doubted).containsExactly(0);
        assertThat(links.wrongDoubts()).isZero();
    }

    @Test
    void aWrongDoubtInASpellIsNotRepeatedOnAnotherLink() {
        servers.get(0).pause();
        world.runFor(1_500_000);
        stall(1, 780_000);
        stall(2, 780_000);
        assertThat(doubted).containsExactly(0, 1);
    }

    @Test
    void aNodeThatHasLostAnotherIsGivenTimeForItsBacklog() {
        Link onward = serversLinks.get(1).dial("server0:1");
        servers.get(1).loop().every(20_000, () -> onward.send(new Credit(0, 0)));
        world.runFor(Duration.ofSeconds(20));
        world.network().cut("server1", "server0");
        world.runFor(333_000);
        stall(1);
        assertThat(doubted).isEmpty();
    }

    private void stall(int node) {
        stall(node, 450_000);
    }

    private void stall(int node, long micros) {
        servers.get(node).pause();
        world.runFor(micros);
        servers.get(node).resume();
        world.runFor(200_000);
    }

    private Link dial(int node) {
        Link link = links.dial("server" + node + ":1");
        link.onDoubted(why -> doubted.add(node));
        link.onClosed(why -> {
            if (!doubted.contains(node)) {
                doubted.add(node);
            }
        });
        return link;
    }
}
