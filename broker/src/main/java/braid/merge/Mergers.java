package braid.merge;

import braid.catalog.HandOffIndexes;
import braid.model.Feed;
import braid.model.Page;
import braid.model.Position;
import braid.model.View;
import braid.peer.IncomingSubscriptions;
import braid.peer.NodeContext;
import braid.shard.ShardProtocol.News;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The mergers that run on this node. */
public final class Mergers {
    final NodeContext context;
    final Openings openings;
    final HandOffIndexes handOffs;
    final IncomingSubscriptions incomingSubscriptions;
    final LargeEntries largeEntries;
    private final Set<Merger> running = new LinkedHashSet<>();
    private long pages;
    private long changes;

    public Mergers(NodeContext context, IncomingSubscriptions incomingSubscriptions) {
        this.context = context;
        this.incomingSubscriptions = incomingSubscriptions;
        this.openings = new Openings(context.loop());
        this.handOffs = new HandOffIndexes(context.catalog());
        this.largeEntries = new LargeEntries(context.host().heapBytes() / 16);
        context.dispatcher()
                .on(
                        News.class,
                        (link, news) -> incomingSubscriptions.with(
                                link, news.id(), ShardSubscription.class, subscription -> subscription.onNews(news)));
        context.catalog().onChange(() -> List.copyOf(running).forEach(Merger::onCatalogChanged));
        // Progress that was not worth a page when it came must not wait for news that may never come.
        context.loop().every(Merger.HEARTBEAT_MICROS, () -> running.forEach(Merger::advanceSoon));
        context.counters().add("mergers", running::size);
        context.counters()
                .add(
                        "merger_bytes",
                        () -> running.stream().mapToLong(Merger::heldBytes).sum());
        context.counters().add("merged_pages_total", () -> pages);
        context.counters().add("merged_changes_total", () -> changes);
    }

    public Openings openings() {
        return openings;
    }

    public PageSource create(Feed feed, View view, Position after, long earliestAt, PageSource.Sink sink) {
        return new Merger(this, feed, view, after, earliestAt, sink);
    }

    void add(Merger merger) {
        running.add(merger);
    }

    void remove(Merger merger) {
        running.remove(merger);
    }

    void onPage(Page page) {
        pages++;
        changes += page.changes();
    }
}
