package braid.fanout;

import braid.merge.PageSource;
import braid.model.BraidException;
import braid.model.Feed;
import braid.model.Lineage;
import braid.model.Page;
import braid.model.Position;
import braid.model.Stamps;
import braid.model.View;
import braid.peer.IncomingSubscription;
import braid.peer.IncomingSubscriptions;
import braid.peer.NodeContext;
import braid.protocol.ReadProtocol.Subscribe;
import braid.wire.Message;
import java.util.List;

/** The pages of a view, relayed from a replica of its home shard, which may be this very node. */
final class Upstream extends IncomingSubscription implements PageSource {
    /** Readers that are further behind share one merger among all relays, so that their history is read once. */
    private static final long LIVE_MILLIS = 1_500;

    private final int home;
    private final View view;
    private final Sink sink;
    private Position position;
    private Lineage lineage;
    private boolean live;

    Upstream(
            IncomingSubscriptions incomingSubscriptions,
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
        this.home = home;
        this.live = isRecent(after);
    }

    void onPage(Page page) {
        received(page.weight());
        lineage = page.past(page.lineageFor(position, lineage));
        position = page.to();
        if (!live && isRecent(position)) {
            live = true;
            if (mayMergeHere(context().catalog().replicasOf(home))) {
                chooseAgain();
            }
        }
        sink.onPage(page);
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
        if (live && mayMergeHere(replicas)) {
            return Math.max(0, replicas.indexOf(context.self()));
        }
        // All relays choose alike, so that a stream has one merger. Followers that serve spare their leader the history
        // too.
        return !live && replicas.size() > 1 && context.isMergedByRelays(view.stream(), replicas)
                ? 1 + Math.floorMod(view.stream(), replicas.size() - 1)
                : context.mergerPlace(view.stream());
    }

    @Override
    protected int shardAfterMoves(NodeContext context, int present) {
        Feed feed = context.catalog().feed(view.feed());
        return feed == null || !view.existsIn(feed) ? present : context.mergerShard(view, feed);
    }

    private boolean mayMergeHere(List<Integer> replicas) {
        return context().isMergedByRelays(view.stream(), replicas)
                && !context().catalog().isAvoided(context().self());
    }

    private boolean isRecent(Position point) {
        return context().stampMillis() - Stamps.toMillis(point.stamp()) < LIVE_MILLIS;
    }

    @Override
    protected void onFailed(BraidException reason) {
        sink.onFailed(reason);
    }
}
