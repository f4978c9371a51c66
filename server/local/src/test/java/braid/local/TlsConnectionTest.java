package braid.local;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import braid.authority.Authority;
import braid.host.Connection;
import braid.host.real.NettyLoop;
import braid.host.real.NetworkOptions;
import braid.host.tls.NodeFolder;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Failure;
import braid.link.LinkProtocol.Hello;
import braid.model.ErrorCode;
import braid.wire.ByteWriter;
import braid.wire.Envelope;
import braid.wire.Vocabulary;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Connections with TLS, on BoringSSL and on the JDK's engine. The accepting side echoes each message. */
@Timeout(60)
final class TlsConnectionTest {
    private static final Envelope HELLO = new Envelope(0, Hello.of(0, LinkProtocol.CLIENT, ""));

    @TempDir
    static Path folder;

    private static NodeFolder files;

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final BlockingQueue<Object> serverHeard = new LinkedBlockingQueue<>();
    private final BlockingQueue<Object> clientHeard = new LinkedBlockingQueue<>();
    private final List<NettyLoop> loops = new ArrayList<>();
    private final CompletableFuture<SocketChannel> accepted = new CompletableFuture<>();
    private volatile boolean damaging;
    private int port;

    @BeforeAll
    static void makeCertificates() {
        Authority authority = new Authority(folder);
        authority.provide(List.of("localhost"), List.of());
        files = authority.host("localhost");
    }

    @AfterEach
    void nothingWasHarmed() {
        loops.forEach(NettyLoop::close);
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"JDK", "OPENSSL"})
    void messagesOfEverySizeComeBackInOrderWhereverTheirRecordsAreCut(SslProvider engine) throws Exception {
        listen(engine, Cuts::new);
        List<Envelope> sent = new ArrayList<>(List.of(HELLO));
        Random random = new Random(1);
        for (int i = 0; i < 300; i++) {
            sent.add(text(random.nextInt(1 << random.nextInt(19))));
        }
        Client client = connect(engine);
        for (int from = 0, to; from < sent.size(); from = to) {
            to = Math.min(sent.size(), from + 1 + random.nextInt(30));
            client.send(sent.subList(from, to));
            expect(clientHeard, sent.subList(from, to));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"JDK", "OPENSSL"})
    void whatAFullSocketLeftArrivesBeforeTheClose(SslProvider engine) throws Exception {
        listen(engine, ChannelInboundHandlerAdapter::new);
        Client client = connect(engine);
        client.send(List.of(HELLO));
        expect(serverHeard, List.of(HELLO));
        accepted.get().config().setAutoRead(false);
        List<Envelope> sent = new ArrayList<>();
        for (int i = 0; i < 40; i++) {
            sent.add(text(400_000 + i));
            client.send(sent.subList(i, i + 1));
        }
        assertThat(client.ask(client.connection::isWritable)).isFalse();

        accepted.get().config().setAutoRead(true);
        expect(serverHeard, sent);
        client.send(List.of(text(1)));
        client.loop.execute(client.connection::close);
        expect(serverHeard, List.of(text(1), "closed by the other side"));
    }

    @ParameterizedTest
    @EnumSource(names = {"JDK", "OPENSSL"})
    void aDamagedRecordEndsTheConnectionAndIsNotHeard(SslProvider engine) throws Exception {
        listen(engine, Damage::new);
        Client client = connect(engine);
        client.send(List.of(HELLO));
        expect(serverHeard, List.of(HELLO));
        expect(clientHeard, List.of(HELLO));

        damaging = true;
        client.send(List.of(text(100)));

        assertThat(serverHeard.poll(30, SECONDS)).isInstanceOf(String.class);
    }

    @ParameterizedTest
    @EnumSource(names = {"JDK", "OPENSSL"})
    void aStockSocketMayChangeItsKeysButNotWithoutEnd(SslProvider engine) throws Exception {
        listen(engine, ChannelInboundHandlerAdapter::new);
        byte[] preamble = HexFormat.of().parseHex("4252414944000001");
        byte[] ping = framed(new Envelope(0, new LinkProtocol.Ping(0)));
        try (SSLSocket socket = (SSLSocket) ((JdkSslContext) clientContext(SslProvider.JDK))
                .context()
                .getSocketFactory()
                .createSocket(InetAddress.getLoopbackAddress(), port)) {
            socket.setTcpNoDelay(true);
            socket.getOutputStream().write(preamble);
            assertThat(socket.getInputStream().readNBytes(preamble.length)).isEqualTo(preamble);
            for (int i = 0; i < 50; i++) {
                socket.startHandshake(); // In TLS 1.3, any but the first is a key update.
                socket.getOutputStream().write(ping);
                assertThat(socket.getInputStream().readNBytes(ping.length)).isEqualTo(ping);
            }
            serverHeard.clear();
            try {
                for (int i = 0; i < 50; i++) {
                    socket.startHandshake();
                }
            } catch (IOException closedMeanwhile) {
                // The node need not wait for the last of them.
            }
            assertThat(serverHeard.poll(30, SECONDS)).isInstanceOf(String.class);
        }
    }

    private void listen(SslProvider engine, Supplier<ChannelHandler> belowTls) throws IOException {
        assumeTrue(engine == SslProvider.JDK || OpenSsl.isAvailable());
        SslContext context = SslContextBuilder.forServer(
                        files.certificate().toFile(), files.key().toFile())
                .sslProvider(engine)
                .protocols("TLSv1.3")
                .build();
        port = Ports.reserveOne();
        NettyLoop loop = start(channel -> {
            channel.pipeline().addLast(belowTls.get(), context.newHandler(channel.alloc()));
            accepted.complete(channel);
        });
        Runnable listen = () -> {
            try {
                loop.network().listen("127.0.0.1:" + port, connection -> new Heard(serverHeard, connection::send));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
        CompletableFuture.runAsync(listen, loop).join();
    }

    private Client connect(SslProvider engine) throws SSLException {
        SslContext context = clientContext(engine);
        NettyLoop loop = start(channel -> channel.pipeline().addLast(context.newHandler(channel.alloc())));
        Heard heard = new Heard(clientHeard, envelope -> {});
        return CompletableFuture.supplyAsync(
                        () -> new Client(loop, loop.network().connect("127.0.0.1:" + port, heard)), loop)
                .join();
    }

    private NettyLoop start(Consumer<SocketChannel> secure) {
        NetworkOptions options = NetworkOptions.DEFAULT.withHandlers(secure, (channel, to) -> secure.accept(channel));
        loops.add(new NettyLoop("test", options, failures::add));
        return loops.get(loops.size() - 1);
    }

    private static SslContext clientContext(SslProvider engine) throws SSLException {
        return SslContextBuilder.forClient()
                .sslProvider(engine)
                .trustManager(files.ca().toFile())
                .endpointIdentificationAlgorithm(null)
                .build();
    }

    private static void expect(BlockingQueue<Object> heard, List<?> events) throws InterruptedException {
        for (Object event : events) {
            Object next = heard.poll(30, SECONDS);
            assertThat(event.equals(next)).as("%.80s", next).isTrue(); // A whole message would fill the log.
        }
    }

    private static Envelope text(int length) {
        StringBuilder text = new StringBuilder();
        new Random(length).ints(length, 'a', 'z').forEach(text::appendCodePoint);
        return new Envelope(0, new Failure(ErrorCode.BUSY, text.toString(), 0));
    }

    private static byte[] framed(Envelope envelope) {
        ByteWriter out = new ByteWriter();
        out.writeFixed(0, 4);
        Vocabulary.write(out, envelope);
        out.setFixed(0, out.size() - 4, 4);
        return out.toArray();
    }

    private record Client(NettyLoop loop, Connection connection) {
        void send(List<Envelope> envelopes) {
            CompletableFuture.runAsync(() -> envelopes.forEach(connection::send), loop)
                    .join();
        }

        boolean ask(Supplier<Boolean> question) {
            return CompletableFuture.supplyAsync(question, loop).join();
        }
    }

    private record Heard(BlockingQueue<Object> events, Consumer<Envelope> reply) implements Connection.Listener {
        @Override
        public void onMessage(Envelope envelope) {
            events.add(envelope);
            reply.accept(envelope);
        }

        @Override
        public void onWritable() {}

        @Override
        public void onClosed(String reason) {
            events.add(reason);
        }
    }

    /** Passes input on in pieces of any size. */
    private static final class Cuts extends ChannelInboundHandlerAdapter {
        private final Random random = new Random(2);

        @Override
        public void channelRead(ChannelHandlerContext context, Object input) {
            ByteBuf in = (ByteBuf) input;
            while (in.isReadable()) {
                int bytes = 1 + random.nextInt(1 << random.nextInt(19));
                context.fireChannelRead(in.readBytes(Math.min(bytes, in.readableBytes())));
            }
            in.release();
        }
    }

    private final class Damage extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object input) {
            ByteBuf in = (ByteBuf) input;
            if (damaging) {
                in.setByte(in.writerIndex() - 20, ~in.getByte(in.writerIndex() - 20));
            }
            context.fireChannelRead(in);
        }
    }
}
