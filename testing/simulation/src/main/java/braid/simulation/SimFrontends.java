package braid.simulation;

import braid.host.Loop;
import braid.host.real.MemoryBudget;
import braid.node.Node;
import braid.server.Configuration;
import braid.server.Frontend;
import braid.server.FrontendContext;
import braid.testing.SimHost;
import io.netty.channel.socket.DuplexChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Opens a simulated node's real frontends, each with up to two loops that take its connections in turn. */
public final class SimFrontends {
    private static final int LOOPS = 2;

    private SimFrontends() {}

    public static FrontendContext.Shared sharedOf(SimHost host, Node node) throws IOException {
        return sharedOf(host, node, "");
    }

    public static FrontendContext.Shared sharedOf(SimHost host, Node node, String ownToken) throws IOException {
        Loop loop = host.loop();
        Configuration file = Configuration.parse(
                Path.of("braid.conf"),
                List.of("listen = " + node.context().config().listen()));
        MemoryBudget budget = new MemoryBudget(host, () -> loop.nowMicros() * 1000);
        return new FrontendContext.Shared(node, file, ownToken, budget);
    }

    static void open(SimHost host, Node node) throws IOException {
        open(host, sharedOf(host, node));
    }

    public static void open(SimHost host, FrontendContext.Shared shared) throws IOException {
        Loop loop = host.loop();
        Configuration file = shared.configuration();
        SimEventLoop thread = new SimEventLoop(loop);

        for (Frontend frontend : Frontend.allIn(file)) {
            List<Consumer<DuplexChannel>> loops = new ArrayList<>();
            String address = frontend.settings().listenIn(file).orElseThrow().toString();
            host.network().listen(address, connection -> {
                loops.add(
                        loops.size() < Math.min(LOOPS, frontend.mostLoops())
                                ? frontend.open(new FrontendContext(shared, loop, host.network(), thread))
                                : loops.remove(0));
                return SimChannel.accept(thread, connection, loops.get(loops.size() - 1));
            });
        }
    }
}
