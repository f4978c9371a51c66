package braid.peer;

import braid.link.Dispatcher;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.ReadProtocol.Await;
import braid.protocol.ReadProtocol.Credit;
import braid.protocol.ReadProtocol.Unsubscribe;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Leads a receiver's messages, and the fate of its link, to its {@link Outlet}s. */
public final class Outlets {
    private static final int MAX_FOR_A_LINK = 16_384;

    /** Several times what a subscription of its own view takes, with its flow and its merger. */
    private static final int HEAP_BYTES_FOR_ONE = 8 << 10;

    /** A link's outlets, and those of them that have found it full, in the order of their turns. */
    private record OfLink(Map<Integer, Outlet> outlets, Set<Outlet> blocked) {}

    private final Map<Link, OfLink> byLink = new HashMap<>();
    private final long maxForClients;
    private int ofClients;

    public Outlets(Dispatcher dispatcher, long heapBytes) {
        maxForClients = heapBytes / HEAP_BYTES_FOR_ONE;
        dispatcher.on(Credit.class, (link, credit) -> with(link, credit.id(), outlet -> outlet.grant(credit.bytes())));
        dispatcher.on(Await.class, (link, await) -> with(link, await.id(), outlet -> outlet.await(await.stamp())));
        dispatcher.on(Unsubscribe.class, (link, message) -> with(link, message.id(), Outlet::close));
    }

    /**
     * Opens an outlet. A client's is ended at once if the node has too many, and throws if its link has. A node's is
     * never refused: it is on behalf of clients that were admitted, and the link also carries replication.
     */
    public void open(Outlet outlet) {
        OfLink ofLink = byLink.computeIfAbsent(outlet.link(), this::follow);
        Map<Integer, Outlet> outlets = ofLink.outlets;
        with(outlet.link(), outlet.id(), Outlet::close);
        boolean toClient = outlet.link().node() == LinkProtocol.CLIENT;
        if (toClient && outlets.size() >= MAX_FOR_A_LINK) {
            throw new BraidException(
                    ErrorCode.TOO_LARGE, "A connection may have " + MAX_FOR_A_LINK + " subscriptions.");
        }
        outlets.put(outlet.id(), outlet);
        ofClients += toClient ? 1 : 0;
        outlet.opened(() -> ofLink.blocked.add(outlet), () -> {
            ofLink.blocked.remove(outlet);
            outlets.remove(outlet.id());
            ofClients -= toClient ? 1 : 0;
        });
        if (ofClients > maxForClients) {
            outlet.end(new BraidException(
                    ErrorCode.OVERLOADED,
                    "This node has its limit of " + maxForClients
                            + " subscriptions. Read fewer streams, or add memory.",
                    1000));
        }
    }

    private OfLink follow(Link link) {
        Map<Integer, Outlet> outlets = new LinkedHashMap<>();
        Set<Outlet> blocked = new LinkedHashSet<>();
        link.onWritable(() -> {
            // One that fills the link again goes to the back, so that all get their turn.
            for (int left = blocked.size(); left > 0 && !blocked.isEmpty() && link.isWritable(); left--) {
                Outlet next = blocked.iterator().next();
                blocked.remove(next);
                next.pump();
            }
        });
        link.onClosed(reason -> {
            byLink.remove(link);
            List.copyOf(outlets.values()).forEach(Outlet::close);
        });
        return new OfLink(outlets, blocked);
    }

    private void with(Link link, int id, Consumer<Outlet> action) {
        OfLink ofLink = byLink.get(link);
        Outlet outlet = ofLink == null ? null : ofLink.outlets.get(id);
        if (outlet != null) {
            action.accept(outlet);
        }
    }
}
