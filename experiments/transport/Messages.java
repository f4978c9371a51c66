import braid.authority.Authority;
import braid.model.Dates;
import braid.host.Connection;
import braid.host.real.NettyLoop;
import braid.host.real.NetworkOptions;
import braid.host.tls.NodeFolder;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.model.Lineage;
import braid.model.Page;
import braid.model.Piece;
import braid.model.Position;
import braid.protocol.ReadProtocol.Deliver;
import braid.wire.Bytes;
import braid.wire.Envelope;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.lang.management.ManagementFactory;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * The CPU that one message costs its sender and its receiver. Each round sends one page to every connection.
 *
 * <p>java -cp braid.jar Messages.java CONNECTIONS ROUND_MICROS BYTES... Plain text and both engines take turns.
 */
public final class Messages {
    private record Quiet() implements Connection.Listener {
        public void onMessage(Envelope envelope) {}

        public void onWritable() {}

        public void onClosed(String reason) {}
    }

    private record Pair(String name, NettyLoop sender, NettyLoop receiver, List<Connection> connections) {}

    public static void main(String[] arguments) throws Exception {
        Authority authority = new Authority(Files.createTempDirectory("tls"));
        authority.provide(List.of("localhost"), List.of());
        int connections = Integer.parseInt(arguments[0]);
        long roundMicros = Long.parseLong(arguments[1]);
        List<Pair> pairs = new ArrayList<>(List.of(connect("plain", NetworkOptions.DEFAULT, connections)));
        for (SslProvider engine : List.of(SslProvider.OPENSSL, SslProvider.JDK)) {
            pairs.add(connect(engine.name(), secure(authority.host("localhost"), engine), connections));
        }
        for (Pair pair : pairs) {
            time(pair, 2000, 100, 40_000 / connections);
        }
        for (int i = 2; i < arguments.length; i++) {
            int bytes = Integer.parseInt(arguments[i]);
            int rounds = (int) (100_000 / roundMicros);
            long[][] nanos = new long[pairs.size()][2];
            for (int turn = 0; turn < 5 * pairs.size(); turn++) {
                long[] spent = time(pairs.get(turn % pairs.size()), bytes, roundMicros, rounds);
                nanos[turn % pairs.size()][0] += spent[0];
                nanos[turn % pairs.size()][1] += spent[1];
            }
            System.out.printf("%7d bytes, us to send + receive:", bytes);
            double messages = 5e3 * rounds * connections;
            for (int p = 0; p < pairs.size(); p++) {
                System.out.printf("  %s %.1f + %.1f", pairs.get(p).name, nanos[p][0] / messages, nanos[p][1] / messages);
            }
            System.out.println();
        }
    }

    private static long[] time(Pair pair, int bytes, long roundMicros, int rounds) {
        Piece piece = new Piece(1, 1, 1, bytes, Bytes.EMPTY, Bytes.of(new byte[bytes]));
        Page page = new Page(Position.endOf(1), Position.endOf(2), null, new Lineage(0, 0, 0), List.of(piece));
        Envelope envelope = new Envelope(0, new Deliver(1, page, Dates.NONE.shifts()));
        long sending = cpu(pair.sender);
        long receiving = cpu(pair.receiver);
        for (int round = 0; round < rounds; round++) {
            CompletableFuture.runAsync(() -> pair.connections.forEach(to -> to.send(envelope)), pair.sender).join();
            LockSupport.parkNanos(1000 * roundMicros);
        }
        return new long[] {cpu(pair.sender) - sending, cpu(pair.receiver) - receiving};
    }

    private static long cpu(NettyLoop loop) {
        return CompletableFuture.supplyAsync(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, loop).join();
    }

    private static NetworkOptions secure(NodeFolder files, SslProvider engine) throws Exception {
        SslContext server = SslContextBuilder.forServer(files.certificate().toFile(), files.key().toFile())
                .sslProvider(engine).build();
        SslContext client = SslContextBuilder.forClient().trustManager(files.ca().toFile())
                .endpointIdentificationAlgorithm(null).sslProvider(engine).build();
        return NetworkOptions.DEFAULT.withHandlers(
                channel -> channel.pipeline().addLast(server.newHandler(channel.alloc())),
                (channel, to) -> channel.pipeline().addLast(client.newHandler(channel.alloc())));
    }

    private static Pair connect(String name, NetworkOptions options, int count) throws Exception {
        Pair pair = new Pair(name, new NettyLoop("send", options, Throwable::printStackTrace),
                new NettyLoop("receive", options, Throwable::printStackTrace), new ArrayList<>());
        String address;
        try (ServerSocket free = new ServerSocket(0)) {
            address = "127.0.0.1:" + free.getLocalPort();
        }
        pair.receiver.eventLoop().submit(() -> {
            pair.receiver.network().listen(address, connection -> new Quiet());
            return null;
        }).get();
        pair.sender.eventLoop().submit(() -> {
            for (int i = 0; i < count; i++) {
                pair.connections.add(pair.sender.network().connect(address, new Quiet()));
                pair.connections.get(i).send(new Envelope(0, Hello.of(0, LinkProtocol.CLIENT, "")));
            }
        }).get();
        Thread.sleep(700);
        return pair;
    }
}
