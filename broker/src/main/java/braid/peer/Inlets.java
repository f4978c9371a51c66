package braid.peer;

import static java.util.Objects.requireNonNull;

import braid.link.Link;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.ReadProtocol.Ended;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Leads what other nodes send, and the loss of those nodes, to this node's {@link Inlet}s. */
public final class Inlets {
    private static final long KEEP_LINKS_MICROS = 5_000_000;

    final NodeContext context;
    private final Map<Integer, Inlet> byId = new LinkedHashMap<>();
    private int lastId;

    public Inlets(NodeContext context) {
        this.context = context;
        context.dispatcher()
                .on(
                        Ended.class,
                        (link, ended) -> with(
                                link,
                                ended.id(),
                                Inlet.class,
                                inlet -> inlet.refused(ended.failure().toException())));
        context.peers().onLost(this::onLost);
        context.loop()
                .every(
                        KEEP_LINKS_MICROS,
                        () -> byId.values().forEach(inlet -> context.peers().to(inlet.node())));
    }

    /** Acts on the inlet that a message is for, unless it has moved on. */
    public <I extends Inlet> void with(Link from, int id, Class<I> type, Consumer<I> action) {
        Inlet inlet = byId.get(id);
        if (type.isInstance(inlet) && requireNonNull(inlet).node() == from.node()) {
            action.accept(type.cast(inlet));
        }
    }

    int register(Inlet inlet) {
        byId.put(++lastId, inlet);
        return lastId;
    }

    void unregister(int id) {
        byId.remove(id);
    }

    private void onLost(int node) {
        for (int id : List.copyOf(byId.keySet())) {
            Inlet inlet = byId.get(id);
            if (inlet != null && inlet.node() == node) {
                inlet.refused(new BraidException(ErrorCode.UNAVAILABLE, "Node " + node + " is unreachable."));
            }
        }
    }
}
