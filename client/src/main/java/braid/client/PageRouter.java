package braid.client;

import braid.link.Link;
import braid.model.BraidException;
import braid.model.Dates;
import braid.protocol.ReadProtocol.Deliver;
import braid.protocol.ReadProtocol.Describe;
import braid.protocol.ReadProtocol.Described;
import braid.protocol.ReadProtocol.Ended;
import braid.protocol.ReadProtocol.Relocate;
import braid.protocol.ReadProtocol.Shortcut;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Leads pages to the subscriptions of all a client's readers. Each attempt has a new id, so stale pages find nobody. */
final class PageRouter {
    final Nodes nodes;
    final Set<SubscriptionSet> intakes = new LinkedHashSet<>();
    private final Map<Integer, Subscription> byId = new LinkedHashMap<>();
    private final Map<String, CompletableFuture<Described>> describing = new HashMap<>();
    private int lastId;

    PageRouter(Nodes nodes) {
        this.nodes = nodes;
        nodes.dispatcher.on(Deliver.class, (link, deliver) -> {
            Dates dates = new Dates(deliver.shifts());
            for (int i = 0; i < deliver.ids().length; i++) {
                Subscription subscription = byId.get(deliver.ids()[i]);
                if (subscription != null) {
                    subscription.onPage(deliver.pages().get(i), dates);
                }
            }
        });
        nodes.dispatcher.on(Shortcut.class, (link, shortcut) -> {
            Subscription subscription = byId.get(shortcut.id());
            if (subscription != null) {
                subscription.onShortcut(shortcut.addresses());
            }
        });
        nodes.dispatcher.on(Ended.class, (link, ended) -> {
            Subscription subscription = byId.get(ended.id());
            if (subscription != null) {
                subscription.onEnded(ended.failure().toException());
            }
        });
        nodes.dispatcher.on(
                Relocate.class, (link, relocate) -> List.copyOf(intakes).forEach(intake -> intake.leave(link)));
        nodes.onLost(this::onLost);
    }

    /**
     * Describes a feed to a reader of its first layout, for which an answer that is already on its way will do. The Kafka
     * frontend opens thousands at once, and each would otherwise fetch and keep a copy of the whole feed.
     */
    CompletableFuture<Described> describeShared(Describe request, List<String> via) {
        describing.values().removeIf(CompletableFuture::isDone);
        return describing.computeIfAbsent(request.name() + via, key -> nodes.call(request, via));
    }

    int add(Subscription subscription) {
        byId.put(++lastId, subscription);
        return lastId;
    }

    void remove(int id) {
        byId.remove(id);
    }

    void close(BraidException reason) {
        List.copyOf(intakes).forEach(intake -> intake.fail(reason));
    }

    private void onLost(Link link, BraidException why) {
        List.copyOf(byId.values()).forEach(subscription -> subscription.onLost(link, why));
    }
}
