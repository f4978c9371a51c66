package braid.peer;

import static java.util.Objects.requireNonNull;

import braid.catalog.Loan;
import braid.catalog.Schema;
import braid.link.Link;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.ReadProtocol.Ended;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Leads what other nodes send, and the loss of those nodes, to this node's {@link IncomingSubscription}s. */
public final class IncomingSubscriptions {
    private static final long KEEP_LINKS_MICROS = 5_000_000;

    final NodeContext context;
    private final Map<Integer, IncomingSubscription> byId = new LinkedHashMap<>();

    /** How many come from each node. */
    private final Map<Integer, Integer> byNode = new TreeMap<>();

    private int lastId;
    private List<Schema.Slow> slow = List.of();
    private List<Loan> loans = List.of();

    public IncomingSubscriptions(NodeContext context) {
        this.context = context;
        context.dispatcher()
                .on(
                        Ended.class,
                        (link, ended) -> with(
                                link,
                                ended.id(),
                                IncomingSubscription.class,
                                incoming -> incoming.refused(ended.failure().toException())));
        context.peers().onLost(this::onLost);
        context.catalog().onChange(this::onCatalogChanged);
        context.loop()
                .every(KEEP_LINKS_MICROS, () -> List.copyOf(byNode.keySet()).forEach(context.peers()::to));
    }

    /** Acts on the incoming subscription that a message is for, unless it has moved on. */
    public <I extends IncomingSubscription> void with(Link from, int id, Class<I> type, Consumer<I> action) {
        IncomingSubscription incoming = byId.get(id);
        if (type.isInstance(incoming) && requireNonNull(incoming).node() == from.node()) {
            action.accept(type.cast(incoming));
        }
    }

    int register(IncomingSubscription incoming) {
        byId.put(++lastId, incoming);
        byNode.merge(incoming.node(), 1, Integer::sum);
        return lastId;
    }

    void unregister(int id) {
        IncomingSubscription gone = byId.remove(id);
        if (gone != null) {
            byNode.computeIfPresent(gone.node(), (node, count) -> count == 1 ? null : count - 1);
        }
    }

    private void onCatalogChanged() {
        List<Schema.Slow> now = context.catalog().all(Schema.SLOW, "");
        if (!now.equals(slow) || !loans.equals(context.catalog().loans())) {
            slow = now;
            loans = context.catalog().loans();
            List.copyOf(byId.values()).forEach(IncomingSubscription::chooseAgain);
        }
    }

    private void onLost(int node) {
        for (int id : List.copyOf(byId.keySet())) {
            IncomingSubscription incoming = byId.get(id);
            if (incoming != null && incoming.node() == node) {
                incoming.leave(new BraidException(ErrorCode.UNAVAILABLE, "Node " + node + " is unreachable."));
            }
        }
    }
}
