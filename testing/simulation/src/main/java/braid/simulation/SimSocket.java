package braid.simulation;

import braid.host.Connection;
import braid.host.Host;
import braid.wire.Bytes;
import braid.wire.Envelope;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** A simulated client's connection to a frontend: a stream of bytes, which arrive in segments of any size. */
public final class SimSocket {
    private static final int SEGMENT_BYTES = 64 << 10;

    /** What a stream of bytes travels as. Tags 290 to 299. */
    public static final class Protocol implements Vocabulary.Protocol {
        @Tag(290)
        public record Segment(Bytes bytes) implements Message {}
    }

    private final Connection connection;
    private final RandomGenerator random;

    SimSocket(Connection connection, RandomGenerator random) {
        this.connection = connection;
        this.random = random;
    }

    /** Neither callback is called after {@link #close()}. {@code onClosed} gets the reason. */
    public static SimSocket dial(Host host, String address, Consumer<Bytes> onBytes, Consumer<String> onClosed) {
        Connection connection = host.network().connect(address, listener(onBytes, () -> {}, onClosed));
        return new SimSocket(connection, host.loop().random());
    }

    static Connection.Listener listener(Consumer<Bytes> onBytes, Runnable onWritable, Consumer<String> onClosed) {
        return new Connection.Listener() {
            @Override
            public void onMessage(Envelope envelope) {
                onBytes.accept(((Protocol.Segment) envelope.message()).bytes());
            }

            @Override
            public void onWritable() {
                onWritable.run();
            }

            @Override
            public void onClosed(String reason) {
                onClosed.accept(reason);
            }
        };
    }

    public void send(Bytes bytes) {
        for (int sent = 0, size; sent < bytes.length(); sent += size) {
            size = Math.min(SEGMENT_BYTES, bytes.length() - sent);
            size = random.nextInt(8) == 0 ? 1 + random.nextInt(size) : size;
            connection.send(new Envelope(0, new Protocol.Segment(bytes.slice(sent, size))));
        }
    }

    boolean isWritable() {
        return connection.isWritable();
    }

    public void close() {
        connection.close();
    }
}
