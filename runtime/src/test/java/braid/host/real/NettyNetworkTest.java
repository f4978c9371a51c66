package braid.host.real;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.host.Connection;
import braid.link.LinkProtocol.Failure;
import braid.link.LinkProtocol.Hello;
import braid.link.LinkProtocol.Ping;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.wire.ByteWriter;
import braid.wire.Envelope;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
final class NettyNetworkTest {
    private static final Envelope PING = new Envelope(0, new Ping(0));
    private static final Envelope AS_NODE = new Envelope(0, Hello.of(0, 1, ""));

    @AutoClose
    private final HeldPort held = new HeldPort();

    @AutoClose
    private final HeldPort refusing = new HeldPort();

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final AtomicInteger writes = new AtomicInteger();
    private final NettyLoop loop = new NettyLoop(
            "test", new NetworkOptions(2, 0, channel -> {}, (channel, to) -> onDial(channel)), failures::add);
    private final Events server = new Events();
    private final Events client = new Events();
    private int port;
    private volatile boolean withHandler;

    @BeforeEach
    void listen() throws IOException {
        port = held.number();
        onLoop(this::listenOnPort);
    }

    @AfterEach
    void nothingWasHarmed() {
        loop.close();
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void messagesOfEverySizeArriveInOrderAndBeforeTheClose(boolean handler) throws Exception {
        withHandler = handler;
        List<Envelope> sent =
                List.of(AS_NODE, PING, text(1), text(40_000), text(5_000_000), PING, text(Limits.FRAME_BYTES - 99));
        onLoop(() -> {
            Connection connection = loop.network().connect("localhost:" + port, client);
            sent.forEach(connection::send);
            connection.close();
            return null;
        });
        for (Envelope envelope : sent) {
            assertThat(server.next().equals(envelope)).isTrue();
        }
        assertThat(server.next()).isEqualTo("closed by the other side");
        assertThat(client.heard).isEmpty();
    }

    @Test
    void aReplyThatFitsNoFrameBecomesARefusalAndTheConnectionStays() throws Exception {
        Connection connection = connect(port);
        loop.execute(() -> List.of(
                        AS_NODE, new Envelope(-7, text(Limits.FRAME_BYTES).message()), PING)
                .forEach(connection::send));

        assertThat(server.next()).isEqualTo(AS_NODE);
        assertThat(server.next()).isInstanceOfSatisfying(Envelope.class, reply -> {
            assertThat(reply.call()).isEqualTo(-7);
            assertThat(((Failure) reply.message()).toException().code()).isEqualTo(ErrorCode.TOO_LARGE);
        });
        assertThat(server.next()).isEqualTo(PING);
    }

    @Test
    void queuedTasksShareAWriteThatDoesNotWaitForLaterOnes() throws Exception {
        withHandler = true;
        Connection connection = connect(port);
        loop.execute(() -> connection.send(PING));
        server.next();
        int before = onLoop(writes::get);
        CompletableFuture<Integer> seenByLater = new CompletableFuture<>();
        loop.execute(() -> {
            loop.execute(() -> {
                connection.send(PING);
                loop.execute(() -> seenByLater.complete(writes.get()));
            });
            connection.send(PING);
        });
        server.next();
        server.next();
        assertThat(seenByLater.get()).isEqualTo(before + 1);
        assertThat(writes).hasValue(before + 1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "474554202f20485454502f312e310d0a", // GET / HTTP/1.1
                "4252414944000002", // a later frame format
                "4252414944000001ffffffff", // a negative length
                "425241494400000101000001", // one byte over the limit
                "425241494400000100000000", // an empty frame
                "425241494400000100000004" + "00ff7f00", // an unknown tag
            })
    void garbageClosesItsConnectionAndNoOther(String hex) throws Exception {
        Connection healthy = connect(port);
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.getOutputStream().write(HexFormat.of().parseHex(hex));
            assertThat(server.next()).asString().doesNotContain("closed by");
        }
        loop.execute(() -> healthy.send(PING));
        assertThat(server.next()).isEqualTo(PING);
    }

    @Test
    void whatAFullSocketLeavesIsSentLaterWhileOthersUseTheBuffer() throws Exception {
        try (ServerSocket slow = loopbackServer()) {
            Connection stalled = connect(slow.getLocalPort());
            Connection healthy = connect(port);
            ByteWriter expected = new ByteWriter();
            expected.writeRaw(Frames.PREAMBLE);
            for (int i = 0; i < 100; i++) {
                Envelope envelope = text(200_000 + i);
                new Frames.Encoder().encode(envelope).forEach(expected::writeRaw);
                loop.execute(() -> {
                    stalled.send(envelope);
                    healthy.send(PING);
                });
                assertThat(server.next()).isEqualTo(PING);
            }
            assertThat(onLoop(stalled::isWritable)).isFalse();
            try (Socket socket = slow.accept()) {
                assertThat(Arrays.mismatch(socket.getInputStream().readNBytes(expected.size()), expected.toArray()))
                        .isEqualTo(-1);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlowReaderPushesBackUntilItReads(boolean handler) throws Exception {
        withHandler = handler;
        try (ServerSocket slow = loopbackServer()) {
            Connection connection = connect(slow.getLocalPort());
            boolean writable = onLoop(() -> {
                connection.send(text(12 * ConnectionOutput.HIGH_WATER_BYTES));
                return connection.isWritable();
            });
            assertThat(writable).isFalse();
            try (Socket socket = slow.accept()) {
                socket.getInputStream().readNBytes(12 * ConnectionOutput.HIGH_WATER_BYTES);
                assertThat(client.next()).isEqualTo("writable");
                assertThat(onLoop(connection::isWritable)).isTrue();
            }
        }
    }

    @Test
    void aReaderThatNeverReadsCostsBoundedMemory() throws Exception {
        try (ServerSocket deaf = loopbackServer()) {
            Connection connection = connect(deaf.getLocalPort());
            Envelope megabyte = text(1 << 20);
            for (int i = 0; i < 2 * (ConnectionOutput.MAX_BACKLOG_BYTES >> 20); i++) {
                loop.execute(() -> connection.send(megabyte));
            }
            Object event;
            do {
                event = client.next();
            } while (event.equals("writable"));
            assertThat(event).asString().contains("64 MiB unread");
        }
    }

    @Test
    void aSenderThatNeverAsksWithinOneTurnCostsBoundedMemory() throws Exception {
        Connection connection = connect(port);
        Envelope megabyte = text(1 << 20);
        loop.execute(() -> Collections.nCopies(2 * (ConnectionOutput.MAX_BACKLOG_BYTES >> 20), megabyte)
                .forEach(connection::send));
        assertThat(client.next()).asString().contains("64 MiB unread");
    }

    @Test
    void connectionsBeyondTheLimitAreRefusedWithARetryHint() throws Exception {
        for (int i = 0; i < 2; i++) {
            Connection connection = connect(port);
            loop.execute(() -> connection.send(PING));
            server.next();
        }
        Connection third = connect(port);
        loop.execute(() -> third.send(PING));
        Failure refusal = (Failure) ((Envelope) client.next()).message();
        assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(refusal.retryAfterMillis()).isPositive();
        assertThat(server.next()).isEqualTo(new Envelope(0, refusal));

        Connection node = connect(port);
        loop.execute(() -> node.send(AS_NODE));
        assertThat(server.next()).isEqualTo(AS_NODE);
    }

    @Test
    void aClosedPortOrABadAddressEndsTheConnection() throws Exception {
        connect(refusing.number());
        assertThat(client.next()).isEqualTo("Connection refused");
        onLoop(() -> loop.network().connect("no port", client));
        assertThat(client.next()).asString().contains("HOST:PORT");
    }

    @Test
    void aPortInUseIsNamed() {
        assertThatThrownBy(() -> onLoop(this::listenOnPort))
                .cause()
                .isInstanceOfSatisfying(
                        BraidException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.PORT_IN_USE))
                .hasMessageContaining(":" + port);
    }

    private boolean listenOnPort() {
        ((NettyNetwork) loop.network()).listen("127.0.0.1:" + port, connection -> server);
        return true;
    }

    private void onDial(SocketChannel channel) {
        if (withHandler) {
            channel.pipeline().addLast(new WriteCounter());
        }
    }

    private Connection connect(int to) {
        return onLoop(() -> loop.network().connect("127.0.0.1:" + to, client));
    }

    private <T> T onLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, loop).join();
    }

    private static ServerSocket loopbackServer() throws IOException {
        return new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    }

    private static Envelope text(int length) {
        return new Envelope(length, new Failure(ErrorCode.BUSY, "x".repeat(length), 0));
    }

    private final class WriteCounter extends ChannelOutboundHandlerAdapter {
        @Override
        public void flush(ChannelHandlerContext context) {
            writes.incrementAndGet();
            context.flush();
        }
    }

    private static final class Events implements Connection.Listener {
        final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();

        Object next() throws InterruptedException {
            Object event = heard.poll(30, SECONDS);
            assertThat(event).isNotNull();
            return event;
        }

        @Override
        public void onMessage(Envelope envelope) {
            heard.add(envelope);
        }

        @Override
        public void onWritable() {
            heard.add("writable");
        }

        @Override
        public void onClosed(String reason) {
            heard.add(reason);
        }
    }
}
