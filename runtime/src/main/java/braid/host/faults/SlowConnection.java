package braid.host.faults;

import braid.host.Connection;
import braid.host.Loop;
import braid.host.SlowUplink;
import braid.wire.ByteWriter;
import braid.wire.Envelope;
import braid.wire.Vocabulary;
import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A connection whose messages are held back for as long as the node's uplink, if it has a slow one, would take. */
final class SlowConnection implements Connection {
    /** About what a socket's buffer holds. */
    private static final int BUFFER_BYTES = 1 << 20;

    private record Held(Envelope envelope, int bytes, long dueAt) {}

    private final Loop loop;
    private final Connection connection;
    private final Supplier<@Nullable SlowUplink> uplink;
    private final Runnable onWritable;
    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private long heldBytes;

    SlowConnection(Loop loop, Connection connection, Supplier<@Nullable SlowUplink> uplink, Runnable onWritable) {
        this.loop = loop;
        this.connection = connection;
        this.uplink = uplink;
        this.onWritable = onWritable;
    }

    @Override
    public void send(Envelope envelope) {
        SlowUplink slow = uplink.get();
        if (slow == null && held.isEmpty()) {
            connection.send(envelope);
            return;
        }
        ByteWriter encoded = ByteWriter.gathering();
        Vocabulary.write(encoded, envelope);
        long delay = slow == null ? 0 : slow.delayOf(this, encoded.size(), loop.nowMicros());
        if (held.isEmpty()) {
            loop.schedule(delay, this::release);
        }
        held.add(new Held(envelope, encoded.size(), loop.nowMicros() + delay));
        heldBytes += encoded.size();
    }

    @Override
    public boolean isWritable() {
        return heldBytes < BUFFER_BYTES && connection.isWritable();
    }

    @Override
    public long bytesRead() {
        return connection.bytesRead();
    }

    @Override
    public long bytesSent() {
        return connection.bytesSent();
    }

    @Override
    public void ignoreInput() {
        connection.ignoreInput();
    }

    @Override
    public void close() {
        held.clear();
        connection.close();
    }

    private void release() {
        boolean wasFull = heldBytes >= BUFFER_BYTES;
        while (!held.isEmpty() && (held.element().dueAt <= loop.nowMicros() || uplink.get() == null)) {
            heldBytes -= held.element().bytes;
            connection.send(held.remove().envelope);
        }
        if (!held.isEmpty()) {
            loop.schedule(held.element().dueAt - loop.nowMicros(), this::release);
        }
        if (wasFull && isWritable()) {
            onWritable.run();
        }
    }
}
