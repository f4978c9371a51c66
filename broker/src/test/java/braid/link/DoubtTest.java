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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** When a busy link comes into doubt, whichever way its traffic goes. */
final class DoubtTest {
    enum Traffic {
        OUT,
        IN,
        BOTH
    }

    private final World world = new World(1);
    private final SimHost server = world.host("server");
    private final SimHost client = world.host("client");
    private final List<Long> doubtedAt = new ArrayList<>();

    @ParameterizedTest
    @EnumSource
    void aPauseIsNoticedWithinAThirdOfASecond(Traffic traffic) throws IOException {
        connect(traffic);
        server.pause();
        world.runFor(333_000);
        assertThat(doubtedAt).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"OUT", "BOTH"})
    void aCutInOneDirectionIsNoticedWithinAThirdOfASecond(Traffic traffic) throws IOException {
        connect(traffic);
        world.network().cutOneWay("client", "server");
        world.runFor(500_000);
        assertThat(doubtedAt).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource
    void aWrongDoubtKeepsTheLinkAndIsNotRepeated(Traffic traffic) throws IOException {
        Link link = connect(traffic);
        for (int i = 0; i < 10; i++) {
            server.pause();
            world.runFor(400_000);
            server.resume();
            world.runFor(1_000_000);
        }
        assertThat(doubtedAt).hasSize(1);
        assertThat(link.answers()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void aSlowNetworkRaisesNoDoubt(Traffic traffic) throws IOException {
        world.network().setLatency(100_000, 200_000);
        Link link = connect(traffic);
        world.runFor(Duration.ofMinutes(1));
        assertThat(doubtedAt).isEmpty();
        assertThat(link.answers()).isTrue();
    }

    private Link connect(Traffic traffic) throws IOException {
        Credit any = new Credit(0, 0);
        Credit first = new Credit(1, 1);
        Dispatcher far = new Dispatcher();
        far.on(Credit.class, (back, credit) -> {
            if (credit.equals(first) && traffic != Traffic.OUT) {
                server.loop().every(20_000, () -> back.send(any));
            }
        });
        new Links(server.loop(), server.network(), far, () -> Hello.of(7, 0, "")).listen("server:1");
        Dispatcher near = new Dispatcher();
        near.on(Credit.class, (from, ignored) -> {});
        Link link = new Links(client.loop(), client.network(), near, () -> Hello.of(7, 1, "")).dial("server:1");
        link.onDoubted(why -> doubtedAt.add(world.nowMicros()));
        link.send(first);
        if (traffic != Traffic.IN) {
            client.loop().every(20_000, () -> link.send(any));
        }
        world.runFor(Duration.ofSeconds(20));
        return link;
    }
}
