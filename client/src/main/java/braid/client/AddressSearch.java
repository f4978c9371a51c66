package braid.client;

import braid.host.Loop;
import braid.link.Futures;
import braid.protocol.WriteProtocol.GetRoutes;
import braid.protocol.WriteProtocol.Routes;
import java.util.List;

/**
 * Asks the cluster for its addresses after a node is lost, since it may come back at another. Without this, a client
 * would know no address at all once every node has been replaced in turn. The loss of a node that is not in use goes
 * unnoticed, so those in use also tell of new addresses unasked. Owned by the loop.
 */
final class AddressSearch {
    private static final long FIRST_PAUSE_MICROS = 1_000_000;
    private static final long LAST_PAUSE_MICROS = 300_000_000;

    private final Nodes nodes;
    private List<String> missing = List.of();
    private Loop.Timer next = () -> {};

    private AddressSearch(Nodes nodes) {
        this.nodes = nodes;
    }

    static void start(Nodes nodes) {
        AddressSearch search = new AddressSearch(nodes);
        nodes.onLost((link, why) -> search.onLost());
        nodes.dispatcher.onNewAddress(address -> nodes.learn(List.of(address)));
    }

    private void onLost() {
        List<String> lost = nodes.known().stream().filter(nodes::isLost).toList();
        if (!missing.containsAll(lost)) {
            askAfter(FIRST_PAUSE_MICROS);
        }
        missing = lost;
    }

    /** Asks ever more rarely, until the cluster no longer names a lost address. */
    private void askAfter(long pauseMicros) {
        next.cancel();
        if (pauseMicros > LAST_PAUSE_MICROS || nodes.isClosed()) {
            return;
        }
        next = nodes.loop.schedule(
                pauseMicros,
                () -> Futures.whenDone(
                        nodes.loop,
                        nodes.callOnce(
                                new GetRoutes(nodes.zone, nodes.loop.random().nextLong(), 0, false)),
                        routes -> {
                            List<String> addresses = addressesIn(routes);
                            nodes.learn(addresses);
                            missing = missing.stream().filter(nodes::isLost).toList();
                            if (addresses.stream().anyMatch(nodes::isLost)) {
                                askAfter(2 * pauseMicros);
                            }
                        },
                        refusal -> askAfter(2 * pauseMicros)));
    }

    private static List<String> addressesIn(Routes routes) {
        return routes.routes().stream()
                .flatMap(route -> route.addresses().stream())
                .toList();
    }
}
