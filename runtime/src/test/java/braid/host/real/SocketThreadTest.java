package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Connection;
import braid.link.LinkProtocol.Time;
import braid.wire.Envelope;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
final class SocketThreadTest {
    private static final int MESSAGES = 20_000;

    @AutoClose
    private final HeldPort held = new HeldPort();

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();

    @Test
    void aBurstCrossesBothWaysInOrderOnTheOwnersLoopAndThenTheCloseDoes() throws IOException {
        String address = "127.0.0.1:" + held.number();
        List<Long> echoed = new ArrayList<>();
        CompletableFuture<Void> closed = new CompletableFuture<>();
        NetworkOptions options = new NetworkOptions(10, 2, channel -> {}, (channel, to) -> {});
        try (NettyLoop loop = new NettyLoop("test", options, failures::add)) {
            loop.execute(() -> {
                loop.sockets()
                        .listen(
                                address,
                                connection -> new Heard(
                                        envelope -> {
                                            assertThat(loop.isCurrentThread()).isTrue();
                                            connection.send(envelope);
                                            if (envelope.message().equals(new Time(MESSAGES - 1, 0, 0))) {
                                                connection.close();
                                            }
                                        },
                                        () -> {}));
                Connection client = loop.network()
                        .connect(
                                address,
                                new Heard(
                                        envelope -> echoed.add(((Time) envelope.message()).micros()),
                                        () -> closed.complete(null)));
                IntStream.range(0, MESSAGES).forEach(i -> client.send(new Envelope(0, new Time(i, 0, 0))));
            });
            closed.join();
        }
        assertThat(failures).isEmpty();
        assertThat(echoed)
                .isEqualTo(IntStream.range(0, MESSAGES).asLongStream().boxed().toList());
    }

    private record Heard(Consumer<Envelope> messages, Runnable end) implements Connection.Listener {
        @Override
        public void onMessage(Envelope envelope) {
            messages.accept(envelope);
        }

        @Override
        public void onWritable() {}

        @Override
        public void onClosed(String reason) {
            end.run();
        }
    }
}
