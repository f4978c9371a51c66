package braid.host;

import java.io.IOException;
import java.util.function.Function;

/** Makes and accepts connections. Addresses are {@code host:port}. Used only on the loop. */
public interface Network {
    Connection connect(String address, Connection.Listener listener);

    /** Accepts connections for as long as the host runs; {@code acceptor} returns the listener for each. */
    void listen(String address, Function<Connection, Connection.Listener> acceptor) throws IOException;

    /** Writes what has been sent on dialled connections now, and not after the present task, which may have long work left. */
    default void hurry() {}
}
