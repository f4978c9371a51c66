package braid.fanout;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.link.Dispatcher;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol.Done;
import braid.link.RequestBoundary;
import braid.merge.Mergers;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Lineage;
import braid.model.Page;
import braid.model.Stamps;
import braid.model.View;
import braid.peer.IncomingSubscriptions;
import braid.peer.NodeContext;
import braid.peer.OutgoingSubscriptions;
import braid.protocol.ReadProtocol.Audience;
import braid.protocol.ReadProtocol.CheckCursor;
import braid.protocol.ReadProtocol.Deliver;
import braid.protocol.ReadProtocol.Describe;
import braid.protocol.ReadProtocol.Described;
import braid.protocol.ReadProtocol.FindRecovery;
import braid.protocol.ReadProtocol.FoundRecovery;
import braid.protocol.ReadProtocol.Shortcut;
import braid.protocol.ReadProtocol.Subscribe;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The front of the read path: says where streams are best read, checks each request, and hands it to the flows. */
public final class Subscriptions {
    private final NodeContext context;
    private final OutgoingSubscriptions outgoingSubscriptions;
    private final IncomingSubscriptions incomingSubscriptions;
    private final Flows flows;
    private List<Catalog.Recovery> recoveries = List.of();
    private long history;

    public Subscriptions(
            NodeContext context,
            OutgoingSubscriptions outgoingSubscriptions,
            IncomingSubscriptions incomingSubscriptions,
            Mergers mergers) {
        this.context = context;
        this.outgoingSubscriptions = outgoingSubscriptions;
        this.incomingSubscriptions = incomingSubscriptions;
        Crowd clients = new Crowd(context.config().tuning().readersAtAMerger());
        this.flows = new Flows(
                context,
                clients,
                mergers.openings(),
                (feed, topic, after, sink) -> topic.relayed() && !topic.isSnapshot()
                        ? new Upstream(
                                incomingSubscriptions,
                                clients,
                                context.mergerShard(topic.view(), feed),
                                topic.view(),
                                after,
                                new Lineage(
                                        context.catalog().recoveries().size(),
                                        Lineage.UNKNOWN_EPOCH,
                                        topic.earliestAt()),
                                sink)
                        : mergers.create(feed, topic.view(), after, topic.earliestAt(), sink));
    }

    public void start() {
        Catalog catalog = context.catalog();
        Dispatcher dispatcher = context.dispatcher();
        dispatcher.serve(Describe.class, (link, request) -> describe(request));
        dispatcher.serve(FindRecovery.class, (link, request) -> findRecovery(request.checksum()));
        dispatcher.serve(CheckCursor.class, (link, request) -> check(request));
        dispatcher.on(Subscribe.class, this::subscribe);
        dispatcher.on(Deliver.class, this::onDeliver);
        dispatcher.on(
                Shortcut.class,
                (link, shortcut) -> incomingSubscriptions.with(
                        link, shortcut.id(), Upstream.class, up -> up.onShortcut(shortcut.addresses())));
        dispatcher.on(
                Audience.class,
                (link, audience) -> outgoingSubscriptions.with(link, audience.id(), outgoing -> {
                    if (outgoing instanceof Subscriber relay) {
                        relay.onAudience(audience.readers());
                    }
                }));
        recoveries = catalog.recoveries();
        history = catalog.history();
        catalog.onChange(this::onCatalogChanged);
        ReaderRelocation.start(context, this::readers);
    }

    private void onDeliver(Link link, Deliver deliver) {
        for (int i = 0; i < deliver.ids().length; i++) {
            Page page = deliver.pages().get(i);
            incomingSubscriptions.with(link, deliver.ids()[i], Upstream.class, up -> up.onPage(page));
        }
    }

    private CompletableFuture<Described> describe(Describe request) {
        Catalog catalog = context.catalog();
        Feed known = catalog.feed(request.name());
        // While the catalog is down, this node's copy will do.
        CompletableFuture<Boolean> confirmed = known != null && known.identity() == request.knownIdentity()
                ? CompletableFuture.completedFuture(false)
                : catalog.refresh().handle((done, down) -> down == null);
        return confirmed.thenCompose(current -> catalog.requireFeed(request.name())
                .thenApply(feed -> new Described(
                        feed,
                        catalog.recoveries().size(),
                        catalog.checksumOfRecovery(catalog.recoveries().size()),
                        current && catalog.get(Schema.PROPOSAL, feed.id()) == null,
                        catalog.dates(),
                        context.clock().latestMillis())));
    }

    private CompletableFuture<FoundRecovery> findRecovery(int checksum) {
        Catalog catalog = context.catalog();
        int known = catalog.recoveriesThrough(checksum);
        return known >= 0
                ? CompletableFuture.completedFuture(new FoundRecovery(known))
                : catalog.refresh().thenApply(fresh -> new FoundRecovery(catalog.recoveriesThrough(checksum)));
    }

    private CompletableFuture<Done> check(CheckCursor request) {
        return context.catalog()
                .requireFeed(request.feed())
                .thenCompose(feed -> feed.identity() == request.cursor().feedIdentity()
                        ? flows.judge.confirmAll(List.of(request.cursor()))
                        : Futures.refused(ErrorCode.CURSOR_FOREIGN, "The cursor is from another feed."))
                .thenApply(sound -> new Done());
    }

    private void subscribe(Link link, Subscribe request) {
        Subscriber subscriber = new Subscriber(flows, link, request);
        outgoingSubscriptions.open(subscriber);
        Catalog catalog = context.catalog();
        View view = request.view();
        Feed known = catalog.feed(view.feed());
        boolean understood = known != null
                && view.existsIn(known)
                && request.lineage().recoveries() <= catalog.recoveries().size();
        CompletableFuture<Void> current = understood ? CompletableFuture.completedFuture(null) : catalog.refresh();
        RequestBoundary.run(
                context.loop(),
                () -> current.thenRun(() -> verify(request)),
                verified -> subscriber.admit(),
                subscriber::end);
    }

    private void verify(Subscribe request) {
        View view = request.view();
        Feed feed = context.catalog().feed(view.feed());

        if (feed == null) {
            throw new BraidException(ErrorCode.NOT_FOUND, "The feed does not exist; it may have been dropped.");
        }
        if (feed.identity() != view.identity()) {
            throw new BraidException(ErrorCode.CURSOR_FOREIGN, "The cursor is from another feed or another cluster.");
        }
        if (!view.existsIn(feed)) {
            if (view.followsLayouts()) { // A client asks only for a stream that the cluster has told it of.
                throw view.lostIn(feed);
            }
            throw new BraidException(
                    ErrorCode.NOT_FOUND, "Feed '" + feed.name() + "' has no such stream or partition.");
        }
        if (request.after().stamp() < Stamps.NONE || !request.lineage().allows(request.after())) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT, "A position cannot be negative, or outside its snapshot.");
        }
        flows.judge.requireOutsideRecoveries(feed, view, request.after(), request.lineage());
    }

    private List<Link> readers() {
        return flows.subscribers().stream()
                .filter(subscriber -> subscriber.topic.relayed())
                .map(Subscriber::link)
                .distinct()
                .toList();
    }

    /** After a forced recovery every subscriber must come back and have its position checked. */
    private void onCatalogChanged() {
        Catalog catalog = context.catalog();
        // A recovered catalog can have as many records as before.
        if (!catalog.recoveries().equals(recoveries) || catalog.history() != history) {
            recoveries = catalog.recoveries();
            history = catalog.history();
            flows.endAll(new BraidException(ErrorCode.UNAVAILABLE, "A shard was recovered by force."));
        }
    }
}
