package braid.testing;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Connection;
import braid.link.LinkProtocol.Hello;
import braid.wire.Envelope;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimNetworkTest {
    private static final Duration MOMENT = Duration.ofSeconds(5);

    private final World world = new World(1);
    private final SimHost server = world.host("server");
    private final Ear serverEar = new Ear();
    private final Ear clientEar = new Ear();
    private Connection connection;

    @BeforeEach
    void connect() throws IOException {
        server.network().listen("server:1", accepted -> serverEar);
        connection = world.host("client").network().connect("server:1", clientEar);
    }

    @Test
    void messagesArriveInOrderAndThenTheClose() {
        sendNumbers(100);
        connection.close();
        world.runFor(MOMENT);
        assertThat(serverEar.calls).isEqualTo(LongStream.range(0, 100).boxed().toList());
        assertThat(serverEar.closed).isTrue();
        assertThat(clientEar.closed).isFalse();
    }

    @Test
    void aCutHoldsMessagesUntilItHeals() {
        world.network().cutOneWay("client", "server");
        sendNumbers(3);
        world.runFor(MOMENT);
        assertThat(serverEar.calls).isEmpty();
        world.network().heal();
        world.runFor(MOMENT);
        assertThat(serverEar.calls).containsExactly(0L, 1L, 2L);
    }

    @Test
    void aKillResetsConnections() {
        server.kill();
        world.runFor(MOMENT);
        assertThat(clientEar.closed).isTrue();
    }

    @Test
    void aPowerCutIsSilentUntilTheRestart() {
        server.crash();
        sendNumbers(3);
        world.runFor(MOMENT);
        assertThat(clientEar.closed).isFalse();
        server.restart();
        world.runFor(MOMENT);
        assertThat(clientEar.closed).isTrue();
        assertThat(serverEar.calls).isEmpty();
    }

    @Test
    void aPausedReceiverPushesBack() {
        server.pause();
        connection.send(new Envelope(0, Hello.of(0, 0, "x".repeat(2 << 20))));
        world.runFor(MOMENT);
        assertThat(connection.isWritable()).isFalse();
        server.resume();
        world.runUntil(() -> clientEar.writable);
        assertThat(serverEar.calls).hasSize(1);
    }

    @Test
    void manglingDropsRepeatsAndReorders() {
        world.network().mangle(message -> true, 0.1);
        sendNumbers(200);
        world.runFor(MOMENT);
        List<Long> distinct = serverEar.calls.stream().distinct().toList();
        assertThat(distinct).hasSizeBetween(150, 199).hasSizeLessThan(serverEar.calls.size());
        assertThat(distinct).isNotEqualTo(distinct.stream().sorted().toList());
    }

    private void sendNumbers(int count) {
        for (int number = 0; number < count; number++) {
            connection.send(new Envelope(number, Hello.of(0, 0, "")));
            world.runFor(30);
        }
    }

    private static final class Ear implements Connection.Listener {
        final List<Long> calls = new ArrayList<>();
        boolean writable;
        boolean closed;

        @Override
        public void onMessage(Envelope envelope) {
            calls.add(envelope.call());
        }

        @Override
        public void onWritable() {
            writable = true;
        }

        @Override
        public void onClosed(String reason) {
            closed = true;
        }
    }
}
