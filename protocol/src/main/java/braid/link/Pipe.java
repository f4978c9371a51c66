package braid.link;

import static java.util.Objects.requireNonNull;

import braid.host.Connection;
import braid.host.Loop;
import braid.wire.Envelope;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One end of a connection within a loop. */
final class Pipe implements Connection {
    private final Loop loop;
    private @Nullable Pipe other;
    private @Nullable Listener listener;

    private Pipe(Loop loop) {
        this.loop = loop;
    }

    static Connection connect(Loop loop, Listener listener, Function<Connection, Listener> acceptor) {
        Pipe near = new Pipe(loop);
        Pipe far = new Pipe(loop);
        near.other = far;
        far.other = near;
        near.listener = listener;
        far.listener = acceptor.apply(far);
        return near;
    }

    @Override
    public void send(Envelope envelope) {
        tellOther(receiver -> receiver.onMessage(envelope));
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public void close() {
        listener = null;
        tellOther(receiver -> receiver.onClosed("closed by the other side"));
    }

    private void tellOther(Consumer<Listener> event) {
        Pipe target = requireNonNull(other);
        loop.execute(() -> {
            if (target.listener != null) {
                event.accept(target.listener);
            }
        });
    }
}
