package braid.fanout;

import braid.merge.PageSource;
import braid.model.BraidException;
import braid.model.Lineage;
import braid.model.Page;
import braid.model.Position;
import braid.model.Stamps;
import braid.model.View;
import braid.peer.IncomingSubscription;
import braid.peer.IncomingSubscriptions;
import braid.peer.NodeContext;
import braid.protocol.ReadProtocol.Audience;
import braid.protocol.ReadProtocol.Subscribe;
import braid.wire.Message;
import java.util.List;

/** The pages of a view, relayed from a replica of its home shard, which may be this very node. */
final class Upstream extends IncomingSubscription implements PageSource {
    /** Readers that are further behind share one merger among all relays, so that their history is read once. */
    private static final long LIVE_MILLIS = 1_500;

    private final Crowd clients;
    private final View view;
    private final Sink sink;
    private Position position;
    private Lineage lineage;

    /** Whether it has caught up, on a relay that serves a crowd. */
    private boolean worthOwnMerger;

    private boolean hasHadChanges;
    private int reportedReaders;
    private List<String> shortcut = List.of();

    Upstream(
            IncomingSubscriptions incomingSubscriptions,
            Crowd clients,
            int home,
            View view,
            Position after,
            Lineage lineage,
            Sink sink) {
        super(incomingSubscriptions, home, WINDOW_BYTES);
        this.view = view;
        this.position = after;
        this.lineage = lineage;
        this.sink = sink;
        this.clients = clients;
    }

    void onPage(Page page) {
        received(page.weight());
        lineage = page.past(page.lineageFor(position, lineage));
        position = page.to();
        hasHadChanges |= page.changes() > 0;
        if (worthOwnMerger != isWorthOwnMerger()) {
            worthOwnMerger = !worthOwnMerger;
            if (context().mayMergeAsARelay(view.stream())) {
                chooseAgain();
            }
        }
        sink.onPage(page);
    }

    void onShortcut(List<String> addresses) {
        shortcut = addresses;
    }

    List<String> shortcut() {
        return shortcut;
    }

    void report(int readers) {
        if (readers != reportedReaders) {
            reportedReaders = readers;
            send(new Audience(id(), readers));
        }
    }

    @Override
    protected void onAttached() {
        reportedReaders = 0;
        shortcut = List.of();
    }

    @Override
    public long fetchedBytes() {
        return held();
    }

    @Override
    protected Message subscription(int id, int credit) {
        return new Subscribe(id, view, position, lineage, credit);
    }

    @Override
    protected int firstChoice(NodeContext context, List<Integer> replicas) {
        if (worthOwnMerger
                && replicas.contains(context.self())
                && context.mayMergeAsARelay(view.stream())
                && !context.catalog().isAvoided(context.self())) {
            return replicas.indexOf(context.self());
        }
        return context.mergerPlace(view.stream()); // All relays choose alike, so that a stream has one merger.
    }

    /** An idle stream keeps its one merger. One that has once caught up stays so, since a quiet one falls behind the clock. */
    private boolean isWorthOwnMerger() {
        return clients.isLarge()
                && hasHadChanges
                && (worthOwnMerger || context().stampMillis() - Stamps.toMillis(position.stamp()) < LIVE_MILLIS);
    }

    @Override
    protected void onFailed(BraidException reason) {
        sink.onFailed(reason);
    }
}
