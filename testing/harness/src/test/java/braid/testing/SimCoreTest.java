package braid.testing;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Connection;
import braid.link.LinkProtocol.Done;
import braid.wire.Envelope;
import braid.wire.Message;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimCoreTest {
    /** A message costs 1 ms at each end, and all else is free. */
    private static final Prices PRICES = new Prices() {
        @Override
        public double task() {
            return 0;
        }

        @Override
        public double job() {
            return 0;
        }

        @Override
        public double dial() {
            return 0;
        }

        @Override
        public double socketCall() {
            return 0;
        }

        @Override
        public double sending(Message message, int bytes) {
            return 1_000;
        }

        @Override
        public double reading(Message message, int bytes) {
            return 1_000;
        }
    };

    private final World world = new World(1);
    private final SimHost server = world.host("server");
    private final SimHost client = world.host("client");
    private final List<Long> calls = new ArrayList<>();
    private final List<Long> heardAtMillis = new ArrayList<>();
    private int accepted;

    private final Connection.Listener ear = new Connection.Listener() {
        @Override
        public void onMessage(Envelope envelope) {
            calls.add(envelope.call());
            heardAtMillis.add(world.nowMicros() / 1000);
        }

        @Override
        public void onWritable() {}

        @Override
        public void onClosed(String reason) {}
    };

    @BeforeEach
    void listen() throws IOException {
        server.network().listen("server:1", connection -> {
            accepted++;
            return ear;
        });
    }

    @Test
    void aReaderTakesItsPriceTimesItsFactorForEachMessage() {
        server.charge(PRICES, 5);
        send(3);
        world.runFor(100_000);
        assertThat(heardAtMillis).containsExactly(0L, 5L, 10L);
        assertThat(server.cpuTime().loopMicros()).isEqualTo(15_000);
    }

    @Test
    void messagesLeaveOnceTheyArePaidFor() {
        client.charge(PRICES, 2);
        send(3);
        world.runFor(100_000);
        assertThat(heardAtMillis).containsExactly(6L, 6L, 6L);
        assertThat(client.sent().messages()).isEqualTo(3);
    }

    @Test
    void aTimerWaitsForOneTurnsReadsButNotForTheWholeBacklog() {
        server.charge(PRICES, 1);
        List<Integer> readAtTheTimer = new ArrayList<>();
        server.loop().schedule(1_000, () -> readAtTheTimer.add(calls.size()));
        send(50_000);
        world.runFor(60_000_000);
        assertThat(readAtTheTimer.get(0)).isBetween(1_000, 25_000);
        assertThat(calls).isEqualTo(LongStream.range(0, 50_000).boxed().toList());
    }

    @Test
    void aPauseHoldsABacklogAndACrashDropsIt() {
        server.charge(PRICES, 1);
        send(100);
        world.runUntil(() -> calls.size() == 10);
        server.pause();
        world.runFor(1_000_000);
        assertThat(calls).hasSize(10);

        server.resume();
        world.runUntil(() -> calls.size() == 20);
        server.restart();
        world.runFor(1_000_000);
        assertThat(calls).hasSize(20);
    }

    @Test
    void anAttemptThatIsGivenUpDuringACutNeverArrives() {
        client.charge(PRICES, 1);
        world.network().splitOff(List.of("client"));
        Connection givenUp = send(1);
        send(2);
        world.runFor(1_000_000);
        givenUp.close();
        world.network().heal();
        world.runFor(1_000_000);
        assertThat(accepted).isOne();
        assertThat(calls).containsExactly(0L, 1L);
    }

    private Connection send(int count) {
        Connection connection = client.network().connect("server:1", ear);
        LongStream.range(0, count).forEach(call -> connection.send(new Envelope(call, new Done())));
        return connection;
    }
}
