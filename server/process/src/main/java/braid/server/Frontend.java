package braid.server;

import io.netty.channel.socket.DuplexChannel;
import java.util.List;
import java.util.ServiceLoader;
import java.util.function.Consumer;

/**
 * Another protocol that a node serves: a codec between its clients' bytes and the node's own services. It is handed its
 * loops and connections, so it also runs in the simulation. A module lists its frontend in {@code META-INF/services}.
 *
 * <p>A node has one instance of each, which holds what its loops share. Every node opens every frontend, so one that
 * nobody uses should cost little.
 */
public interface Frontend {
    /** Returns a new instance of each frontend that a configuration leaves on. */
    static List<Frontend> allIn(Configuration file) {
        return ServiceLoader.load(Frontend.class, Frontend.class.getClassLoader()).stream()
                .map(ServiceLoader.Provider::get)
                .filter(frontend -> frontend.settings().listenIn(file).isPresent())
                .toList();
    }

    /** Returns the settings that say where it listens. */
    FrontendSettings settings();

    /**
     * Runs what is slow the first time, such as the start of libraries. The node joins its cluster only afterwards, so
     * it never counts as healthy while a first request would wait for that.
     */
    void rehearse();

    /** Returns the answer to a caller that comes without TLS, if the protocol has a way to give one. */
    default String needsTls() {
        return "";
    }

    /** Returns over how many loops its connections may be spread, on a machine with the cores for them. */
    int mostLoops();

    /**
     * Called once on each loop, before that loop's first connection. The result takes each of them, on that loop, before
     * any of its bytes are read.
     */
    Consumer<DuplexChannel> open(FrontendContext context);
}
