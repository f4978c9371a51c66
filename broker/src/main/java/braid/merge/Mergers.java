package braid.merge;

import braid.catalog.ByFeed;
import braid.catalog.HandOffIndexes;
import braid.host.HeapShare;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Lineage;
import braid.model.Page;
import braid.model.Position;
import braid.model.View;
import braid.peer.IncomingSubscriptions;
import braid.peer.NodeContext;
import braid.peer.Ticker;
import braid.shard.ShardProtocol.News;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The mergers that run on this node. */
public final class Mergers {
    private static final int UNCHECKED_PART_OF_HEAP = 64;

    final NodeContext context;
    final OpeningPacer openings;
    final HandOffIndexes handOffs;
    final IncomingSubscriptions incomingSubscriptions;
    final LargeEntries largeEntries;
    final CreditBudget readAhead;

    /** The mergers that have progress to pass on, or a claim to give back. */
    final Ticker<Merger> heartbeats;

    private final CompleteSnapshots completeSnapshots;
    private final Set<Merger> running = new LinkedHashSet<>();
    private final ByFeed<Merger> byFeed = new ByFeed<>();
    private long uncheckedBytes;
    private long pages;
    private long changes;

    public Mergers(NodeContext context, IncomingSubscriptions incomingSubscriptions) {
        this.context = context;
        this.incomingSubscriptions = incomingSubscriptions;
        this.openings = new OpeningPacer(context.loop());
        this.handOffs = new HandOffIndexes(context.catalog());
        this.completeSnapshots = new CompleteSnapshots(context);
        this.largeEntries = new LargeEntries(() -> HeapShare.LARGE_ENTRIES.of(context.host()));
        this.readAhead =
                new CreditBudget(() -> HeapShare.MERGERS.of(context.host()) * 5 / 6); // The rest is for overdrafts.
        context.dispatcher()
                .on(
                        News.class,
                        (link, news) -> incomingSubscriptions.with(
                                link, news.id(), ShardSubscription.class, subscription -> subscription.onNews(news)));
        context.catalog().onFeedChange(feed -> byFeed.of(feed).forEach(Merger::onCatalogChanged));
        context.catalog().onShardsMoved(() -> List.copyOf(running).forEach(Merger::onShardsMoved));
        this.heartbeats = new Ticker<>(context.loop(), Merger.HEARTBEAT_MICROS, Merger::onHeartbeat);
        context.counters().add("mergers", running::size);
        context.counters()
                .add(
                        "merger_bytes",
                        () -> running.stream().mapToLong(Merger::heldBytes).sum());
        context.counters().add("merged_pages_total", () -> pages);
        context.counters().add("merged_changes_total", () -> changes);
    }

    public OpeningPacer openings() {
        return openings;
    }

    public PageSource create(Feed feed, View view, Position after, long earliestAt, PageSource.Sink sink) {
        Lineage lineage = new Lineage(context.catalog().recoveries().size(), Lineage.UNKNOWN_EPOCH, earliestAt);
        return lineage.isInSnapshot()
                ? new SnapshotSource(context, handOffs, completeSnapshots, largeEntries, view, after, lineage, sink)
                : new Merger(this, feed, view, after, earliestAt, sink);
    }

    void add(Merger merger, int feed) {
        running.add(merger);
        byFeed.put(merger, feed);
    }

    void remove(Merger merger) {
        running.remove(merger);
        byFeed.remove(merger);
        heartbeats.remove(merger);
    }

    void onReceived(int bytes) {
        uncheckedBytes += bytes;
        if (uncheckedBytes > context.host().heapBytes() / UNCHECKED_PART_OF_HEAP) {
            uncheckedBytes = 0;
            context.loop().execute(this::shed);
        }
    }

    /** Quiet mergers may all use their credit at once. The readers of those that are ended come back to ones with little. */
    private void shed() {
        long room = HeapShare.MERGERS.of(context.host());
        if (readAhead.claimed() <= room) {
            return;
        }
        for (Merger merger : List.copyOf(running)) {
            long surplus = merger.surplusBytes();
            if (room > 0) {
                room -= surplus;
            } else if (surplus > 0) {
                merger.fail(new BraidException(ErrorCode.UNAVAILABLE, "The stream's node is short of memory."));
            }
        }
    }

    void onPage(Page page) {
        pages++;
        changes += page.changes();
    }
}
