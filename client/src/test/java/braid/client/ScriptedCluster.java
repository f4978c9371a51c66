package braid.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Dispatcher;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Table;
import braid.protocol.ReadProtocol.Describe;
import braid.protocol.ReadProtocol.Described;
import braid.testing.SimHost;
import braid.testing.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BiConsumer;

/** Three nodes that know one table and one feed, and otherwise say what a test tells them to. */
final class ScriptedCluster {
    static final List<String> ADDRESSES = List.of("a:1", "b:1", "c:1");
    static final Table TABLE = new Table(4, "orders", 64, "", 4);
    static final Feed ORDERS = Feed.create(4, 0xABC, "orders", List.of(TABLE), List.of(), 4);
    static final Feed CHANGES = Feed.create(5, 0xDEF, "changes", List.of(TABLE), List.of(), 2);

    final World world = new World(1);
    long id = 77;
    private final BiConsumer<String, Dispatcher> script;

    ScriptedCluster(BiConsumer<String, Dispatcher> script) {
        this.script = script;
        List.of("a", "b", "c").forEach(this::start);
    }

    BraidClient.Builder client() {
        SimHost host = world.host("client");
        return BraidClient.builder().servers(ADDRESSES).loop(host.loop(), host.network());
    }

    void restart(String node) {
        world.host(node).restart();
        start(node);
    }

    private void start(String node) {
        SimHost host = world.host(node);
        Dispatcher dispatcher = new Dispatcher();
        dispatcher.serve(Describe.class, (Link link, Describe describe) -> switch (describe.name()) {
            case "orders" -> completedFuture(new Described(ORDERS, 0, 0, true, Dates.NONE, 0));
            case "changes" -> completedFuture(new Described(CHANGES, 0, 0, true, Dates.NONE, 0));
            default -> Futures.<Described>refused(ErrorCode.NOT_FOUND, "No such table.");
        });

        script.accept(node, dispatcher);
        try {
            new Links(host.loop(), host.network(), dispatcher, () -> Hello.of(id, 0, "")).listen(node + ":1");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
