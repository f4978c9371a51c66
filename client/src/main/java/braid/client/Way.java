package braid.client;

import braid.link.Link;
import braid.model.BraidException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The node to which a writer sends for all shards, or for one run of them if it sends straight to their leaders. The sessions
 * stay together, since each node in use costs a message a tick, and becomes a proxy that sends one to every leader.
 *
 * <p>A way moves when its link is lost. It leaves a node that still answers only out of a calm, and never for the sake of
 * one shard. The sessions of shards that the node cannot reach, even by a detour, share a <em>spare</em> way.
 */
final class Way {
    /** For so long after a move, lateness is more likely that move's backlog than another fault. */
    private static final long CALM_MICROS = 3_000_000;

    /** Enough for a cluster that is cut in three, and for shards that are down besides. */
    private static final int MOST_SPARES = 3;

    /** If the shard is down, trying all nodes quickly would only cost links. */
    private static final int QUICK_SEARCHES = 8;

    private static final long SEARCHES_APART_MICROS = 800_000;
    private static final long SPARE_KEPT_MICROS = 5_000_000;
    private static final long NEVER = Long.MIN_VALUE / 2;

    final WayWindow window = new WayWindow();
    private final Nodes nodes;
    private final Route route;

    /** 0 for the writer's own way, 1 for its spare, and so on. */
    private final int rank;

    private @Nullable Way spare;
    private @Nullable Link inUse;
    private @Nullable Link abandoned;
    private @Nullable BraidException lastLoss;
    private boolean mayBeLost;
    private boolean leftACalm;
    private long usedAt;
    private long savedAt = NEVER;
    private long movedAt = NEVER;
    private long resumeAt = NEVER;
    private int searches;
    private long uploadMicros;
    private long uploadedAt = NEVER;

    Way(Nodes nodes, List<String> addresses) {
        this(nodes, Route.keepingTo(nodes, addresses), 0);
    }

    private Way(Nodes nodes, Route route, int rank) {
        this.nodes = nodes;
        this.route = route;
        this.rank = rank;
        this.usedAt = nodes.loop.nowMicros();
    }

    /** Returns a way for some of this one's shards, which starts at the same node. */
    Way fork() {
        return new Way(nodes, route.fork(), 0);
    }

    void prefer(List<String> addresses) {
        route.prefer(addresses);
    }

    /** Returns the link for what is sent now. What went on another is left to be answered there, unless that is {@link #hasAbandoned}. */
    Link link() {
        usedAt = nodes.loop.nowMicros();
        if (rank == 0 && route.tryReturn()) {
            abandoned = null;
        }
        if (mayBeLost) {
            mayBeLost = false;
            route.avoidLostNode();
        }
        Link link = route.link();
        if (link != inUse) {
            inUse = link;
            window.clear();
        }
        return link;
    }

    @Nullable
    Link nextLink() {
        return route.nextLink();
    }

    /** Keeps open a link that this way may have left. */
    void keep(Link link) {
        nodes.keep(link);
    }

    void onAnswered(Link from, long sentAt) {
        if (from == inUse) {
            window.onAnswered(sentAt, nodes.loop.nowMicros());
        }
    }

    /** Hears that a copy is still being sent after so long. The uplink is the same for all sessions. */
    void onSlowUpload(long micros) {
        uploadMicros = Math.max(uploadMicros(), micros);
        uploadedAt = nodes.loop.nowMicros();
    }

    /** Returns how long copies have lately taken to be sent, or 0 if that was quick. */
    long uploadMicros() {
        return nodes.loop.nowMicros() - uploadedAt <= uploadMicros ? uploadMicros : 0;
    }

    void onSaved() {
        savedAt = nodes.loop.nowMicros();
        searches = 0;
        route.onProgress();
    }

    /** Returns when the last batch was saved this way. This tells a lost leader from a lost proxy. */
    long savedAt() {
        return savedAt;
    }

    /** Hears of any lost link. If no session waits on it, the way moves only once it is needed. */
    void noteLoss(Link lost) {
        mayBeLost |= route.leadsTo(lost);
        if (spare != null) {
            spare.noteLoss(lost);
        }
    }

    /** Hears from each session that waited on a lost link, and returns for how many microseconds it is to pause. */
    @SuppressWarnings("ReferenceEquality") // All sessions hear of one loss by the same object.
    long onLost(Link lost, BraidException why) {
        long now = nodes.loop.nowMicros();
        if (route.leadsTo(lost) && why != lastLoss) {
            lastLoss = why;
            leftACalm = isCalm();
            movedAt = now;
            resumeAt = now + route.moveOn(why);
        }
        mayBeLost = false;
        return Math.max(0, resumeAt - now);
    }

    /** Returns whether the last loss came out of a calm. The next node will then most likely take all that was under way. */
    boolean hasLeftACalm() {
        return leftACalm;
    }

    boolean isCalm() {
        return nodes.loop.nowMicros() - movedAt >= CALM_MICROS;
    }

    /** Leaves a node that is late for all shards though its link works, unless the way has just moved. */
    void leave(Link late) {
        if (route.leadsTo(late) && isCalm()) {
            abandoned = late;
            movedAt = nodes.loop.nowMicros();
            route.moveOn();
        }
    }

    boolean hasAbandoned(Link link) {
        return link == abandoned;
    }

    /** Returns the way for a session whose shard this one has failed to reach. A spare that serves nobody tries another node itself. */
    Way round(@Nullable Link failed) {
        long now = nodes.loop.nowMicros();
        if (!route.hasAlternative() || failed == null || !route.leadsTo(failed)) {
            return this;
        }
        if (rank == 0 || (savedAt > movedAt && rank < MOST_SPARES)) {
            if (spare == null || now - spare.usedAt > SPARE_KEPT_MICROS) {
                spare = new Way(nodes, route.forkAnywhere(), rank + 1);
            }
            spare.search(failed);
            return spare;
        }
        search(failed);
        return this;
    }

    private void search(Link failed) {
        long now = nodes.loop.nowMicros();
        if (route.leadsTo(failed) && (searches < QUICK_SEARCHES || now - movedAt >= SEARCHES_APART_MICROS)) {
            searches++;
            movedAt = now;
            route.moveOn();
        }
    }

    boolean leadsTo(@Nullable Link link) {
        return link != null && route.leadsTo(link);
    }
}
