package braid.host.real;

import static org.assertj.core.api.Assertions.assertThat;

import braid.host.Connection;
import braid.link.LinkProtocol.Ping;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Envelope;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class TurnsTest implements Connection.Listener {
    private static final int MESSAGES = 20_000;

    @AutoClose
    private final HeldPort held = new HeldPort();

    private final List<Integer> heard = new ArrayList<>();
    private final CompletableFuture<String> closed = new CompletableFuture<>();
    private NettyLoop loop;
    private int inThisTurn;
    private int mostInATurn;

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aClientsBurstIsTakenAFewAtATimeInOrderAndBeforeItsClose(int socketThreads) throws IOException {
        InetAddress local = InetAddress.getLoopbackAddress();
        int port = held.number();
        ByteWriter burst = new ByteWriter();
        burst.writeRaw(Frames.PREAMBLE);
        Frames.Encoder encoder = new Frames.Encoder();
        IntStream.range(0, MESSAGES)
                .forEach(i -> burst.writeRaw(Bytes.join(encoder.encode(new Envelope(0, new Ping(i))))));

        NetworkOptions options = new NetworkOptions(10, socketThreads, channel -> {}, (channel, to) -> {});
        try (NettyLoop started = new NettyLoop("test", options, closed::completeExceptionally)) {
            loop = started;
            CompletableFuture.runAsync(() -> loop.sockets().listen("127.0.0.1:" + port, connection -> this), loop)
                    .join();
            try (Socket socket = new Socket(local, port)) {
                socket.getInputStream().skipNBytes(Frames.PREAMBLE.length());
                socket.getOutputStream().write(burst.toArray());
            }
            assertThat(closed.join()).isEqualTo("closed by the other side");
        }
        assertThat(heard).isEqualTo(IntStream.range(0, MESSAGES).boxed().toList());
        assertThat(mostInATurn).isLessThan(500);
    }

    @Test
    void aSlowTaskThatKeepsQueueingItselfLetsTheSocketsBeReadBetweenItsRuns() throws IOException {
        int port = held.number();
        try (NettyLoop started = new NettyLoop("test", closed::completeExceptionally)) {
            loop = started;
            CompletableFuture<Integer> runsBeforeAccept = new CompletableFuture<>();
            AtomicInteger runs = new AtomicInteger();
            CompletableFuture<Void> dialled = new CompletableFuture<>();
            CompletableFuture<Void> listening = new CompletableFuture<>();
            loop.execute(() -> {
                loop.sockets().listen("127.0.0.1:" + port, connection -> {
                    runsBeforeAccept.complete(runs.get());
                    return this;
                });
                listening.complete(null);
                dialled.join();
                workUntil(runsBeforeAccept, runs);
            });
            listening.join();
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
                assertThat(socket.isConnected()).isTrue();
                dialled.complete(null);
                assertThat(runsBeforeAccept.join()).isLessThan(5);
            }
        }
    }

    private void workUntil(CompletableFuture<?> end, AtomicInteger runs) {
        runs.incrementAndGet();
        for (long began = loop.nowMicros(); loop.nowMicros() - began < 6_000; ) {
            Thread.onSpinWait();
        }
        if (!end.isDone()) {
            loop.execute(() -> workUntil(end, runs));
        }
    }

    @Override
    public void onMessage(Envelope envelope) {
        heard.add(((Ping) envelope.message()).silentSweeps());
        if (inThisTurn++ == 0) {
            loop.execute(() -> inThisTurn = 0);
        }
        mostInATurn = Math.max(mostInATurn, inThisTurn);
    }

    @Override
    public void onWritable() {}

    @Override
    public void onClosed(String reason) {
        closed.complete(reason);
    }
}
