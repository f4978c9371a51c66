package braid.peer;

import braid.host.Heap;
import braid.host.HeapShare;
import braid.link.Dispatcher;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Failure;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.FairShare;
import braid.protocol.ReadProtocol.Allow;
import braid.protocol.ReadProtocol.Await;
import braid.protocol.ReadProtocol.Credit;
import braid.protocol.ReadProtocol.Ended;
import braid.protocol.ReadProtocol.Unsubscribe;
import braid.protocol.Use.Resource;
import braid.protocol.Use.Tenant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Leads a receiver's messages, and the fate of its link, to its {@link OutgoingSubscription}s. */
public final class OutgoingSubscriptions {
    private static final int MAX_FOR_A_LINK = 16_384;

    /**
     * A subscription of its own view takes over 4 KiB with its flows and its merger, for good. The collector keeps up only
     * while such things take a small part of the heap.
     */
    private static final int BYTES_OF_ONE = 4 << 10;

    /** A link's outgoing subscriptions, and those of them that have found it full, in the order of their turns. */
    private record OfLink(
            String token,
            Map<Integer, OutgoingSubscription> outgoingSubscriptions,
            Set<OutgoingSubscription> blocked) {}

    private final Map<Link, OfLink> byLink = new HashMap<>();
    private final Tenants tenants;
    private final FairShare ofClients;

    public OutgoingSubscriptions(Dispatcher dispatcher, Tenants tenants, Heap heap) {
        this.tenants = tenants;
        this.ofClients = new FairShare(HeapShare.SUBSCRIPTIONS.of(heap) / BYTES_OF_ONE);
        tenants.watch(Resource.SUBSCRIPTIONS, ofClients::holdings);
        dispatcher.on(
                Credit.class, (link, credit) -> with(link, credit.id(), outgoing -> outgoing.grant(credit.bytes())));
        dispatcher.on(Await.class, (link, await) -> with(link, await.id(), outgoing -> outgoing.await(await.stamp())));
        dispatcher.on(Allow.class, (link, allow) -> with(link, allow.id(), outgoing -> outgoing.allow(allow.stamp())));
        dispatcher.on(Unsubscribe.class, (link, message) -> with(link, message.id(), OutgoingSubscription::close));
    }

    /**
     * Opens an outgoing subscription. A client's is ended at once if its token or its link has had its share.
     * A node's is never refused: it is on behalf of clients that were admitted, and the link also carries replication.
     */
    public void open(OutgoingSubscription outgoing) {
        OfLink ofLink = byLink.computeIfAbsent(outgoing.link(), this::follow);
        Map<Integer, OutgoingSubscription> outgoingSubscriptions = ofLink.outgoingSubscriptions;
        with(outgoing.link(), outgoing.id(), OutgoingSubscription::close);
        boolean toClient = outgoing.link().node() == LinkProtocol.CLIENT;
        if (toClient && outgoingSubscriptions.size() >= MAX_FOR_A_LINK) {
            BraidException full = new BraidException(
                    ErrorCode.OVERLOADED, "A connection may have " + MAX_FOR_A_LINK + " subscriptions.", 1000);
            outgoing.link().send(new Ended(outgoing.id(), Failure.of(full)));
            return;
        }
        Runnable giveBack;
        try {
            giveBack = toClient
                    ? tenants.take(ofClients, Resource.SUBSCRIPTIONS, ofLink.token, "subscriptions")
                    : () -> {};
        } catch (BraidException refusal) {
            outgoing.link().send(new Ended(outgoing.id(), Failure.of(refusal)));
            return;
        }
        outgoingSubscriptions.put(outgoing.id(), outgoing);
        outgoing.opened(
                () -> ofLink.blocked.add(outgoing), bytes -> count(ofLink.token, outgoing.group(), bytes), () -> {
                    ofLink.blocked.remove(outgoing);
                    outgoingSubscriptions.remove(outgoing.id());
                    giveBack.run();
                });
    }

    private void count(String token, String group, long bytes) {
        tenants.count(Resource.READS, Tenant.token(token), bytes, false);
        tenants.count(Resource.READS, Tenant.group(group), bytes, false);
    }

    private OfLink follow(Link link) {
        Map<Integer, OutgoingSubscription> outgoingSubscriptions = new LinkedHashMap<>();
        Set<OutgoingSubscription> blocked = new LinkedHashSet<>();
        link.onWritable(() -> {
            // One that fills the link again goes to the back, so that all get their turn.
            for (int left = blocked.size(); left > 0 && !blocked.isEmpty() && link.isWritable(); left--) {
                OutgoingSubscription next = blocked.iterator().next();
                blocked.remove(next);
                next.pump();
            }
        });
        link.onClosed(reason -> {
            byLink.remove(link);
            List.copyOf(outgoingSubscriptions.values()).forEach(OutgoingSubscription::close);
        });
        return new OfLink(tenants.tokenOf(link), outgoingSubscriptions, blocked);
    }

    /** Acts on the subscription that a message is for, unless it has ended. */
    public void with(Link link, int id, Consumer<OutgoingSubscription> action) {
        OfLink ofLink = byLink.get(link);
        OutgoingSubscription outgoing = ofLink == null ? null : ofLink.outgoingSubscriptions.get(id);
        if (outgoing != null) {
            action.accept(outgoing);
        }
    }
}
