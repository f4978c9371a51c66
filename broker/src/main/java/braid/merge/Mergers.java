package braid.merge;

import braid.catalog.HandOffIndexes;
import braid.host.MemoryUse;
import braid.host.NodeMemory;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Lineage;
import braid.model.Page;
import braid.model.Position;
import braid.model.StageTrace.Stage;
import braid.model.View;
import braid.peer.IncomingSubscriptions;
import braid.peer.NodeContext;
import braid.peer.Ticker;
import braid.shard.ShardProtocol.News;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The mergers that run on this node. */
public final class Mergers {
    private static final int UNCHECKED_PART = 12;

    final NodeContext context;
    final OpeningPacer openings;
    final HandOffIndexes handOffs;
    final IncomingSubscriptions incomingSubscriptions;
    final LargeEntries largeEntries;
    final CreditBudget readAhead;
    final Ticker<Merger> heartbeats;
    private final CompleteSnapshots completeSnapshots;
    private final Set<Merger> running = new LinkedHashSet<>();
    private final Map<Integer, Set<Merger>> byFeed = new HashMap<>();
    private final NodeMemory.Pool memory;
    private long uncheckedBytes;
    private long pages;
    private long changes;

    public Mergers(NodeContext context, IncomingSubscriptions incomingSubscriptions) {
        this.context = context;
        this.heartbeats = new Ticker<>(context.loop(), Merger.HEARTBEAT_MICROS, Merger::onHeartbeat);
        this.completeSnapshots = new CompleteSnapshots(context.leaders());
        OmittedChanges.serve(context.dispatcher(), context.catalog(), context.leaders());
        this.incomingSubscriptions = incomingSubscriptions;
        this.openings = new OpeningPacer(context.loop());
        this.handOffs = new HandOffIndexes(context.catalog());
        this.largeEntries = new LargeEntries(context.host().memory().pool(MemoryUse.LARGE_ENTRIES));
        this.memory = context.host().memory().pool(MemoryUse.MERGERS);
        this.readAhead = new CreditBudget(memory);
        context.dispatcher()
                .on(
                        News.class,
                        (link, news) ->
                                incomingSubscriptions.with(link, news.id(), ShardSubscription.class, subscription -> {
                                    if (news.dates() != null) {
                                        context.catalog().hearOf(news.dates().shifts());
                                    }
                                    subscription.onNews(news);
                                }));
        context.catalog()
                .onFeedsChanged(feeds -> feeds.stream()
                        .flatMap(feed -> byFeed.getOrDefault(feed, Set.of()).stream())
                        .toList()
                        .forEach(Merger::onCatalogChanged));
        context.catalog().onShardsMoved(() -> List.copyOf(running).forEach(Merger::onShardsMoved));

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
                ? new SnapshotSource(context, handOffs, completeSnapshots, view, after, lineage, sink)
                : new Merger(this, feed, view, after, earliestAt, sink);
    }

    void add(Merger merger) {
        running.add(merger);
        byFeed.computeIfAbsent(merger.feedId(), feed -> new LinkedHashSet<>(2)).add(merger);
    }

    void remove(Merger merger) {
        running.remove(merger);
        heartbeats.remove(merger);
        byFeed.computeIfPresent(merger.feedId(), (feed, same) -> same.remove(merger) && same.isEmpty() ? null : same);
    }

    void onReceived(int bytes) {
        uncheckedBytes += bytes;
        if (uncheckedBytes > memory.limit() / UNCHECKED_PART) {
            uncheckedBytes = 0;
            context.loop().execute(this::shed);
        }
    }

    /** Quiet mergers may all use their credit at once. The readers of those that are ended come back to ones with little. */
    private void shed() {
        long room = memory.limit();
        if (memory.used() <= room) {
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
        context.counters().trace(Stage.MERGED, page.firstStamp(), page.changes());
    }
}
