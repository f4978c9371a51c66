package braid.server;

import static java.util.Objects.requireNonNull;

import braid.host.Connection;
import braid.host.Loop;
import braid.host.Network;
import braid.wire.ByteWriter;
import braid.wire.Envelope;
import braid.wire.Vocabulary;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A network within one loop, in which every address leads to the same listener. It has no sockets, but encodes its messages. */
final class InnerNetwork implements Network {
    private final Loop loop;
    private @Nullable Function<Connection, Connection.Listener> acceptor;

    InnerNetwork(Loop loop) {
        this.loop = loop;
    }

    @Override
    public Connection connect(String address, Connection.Listener listener) {
        End near = new End();
        End far = new End();
        near.other = far;
        far.other = near;
        near.listener = listener;
        loop.execute(() -> far.listener = requireNonNull(acceptor).apply(far));
        return near;
    }

    @Override
    public void listen(String address, Function<Connection, Connection.Listener> newAcceptor) {
        acceptor = newAcceptor;
    }

    private final class End implements Connection {
        private @Nullable End other;
        private @Nullable Listener listener;

        @Override
        public void send(Envelope envelope) {
            ByteWriter frame = new ByteWriter(256);
            Vocabulary.write(frame, envelope);
            tellOther(
                    receiver -> receiver.onMessage(Vocabulary.read(frame.view().reader())));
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
            End target = requireNonNull(other);
            loop.execute(() -> {
                if (target.listener != null) {
                    event.accept(target.listener);
                }
            });
        }
    }
}
