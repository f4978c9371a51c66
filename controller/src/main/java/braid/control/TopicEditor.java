package braid.control;

import static braid.protocol.Arguments.require;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.CatalogCopy;
import braid.catalog.DeletedRecords;
import braid.catalog.ExpiryResets;
import braid.catalog.GivenSettings;
import braid.catalog.Keeping;
import braid.catalog.RetentionRules;
import braid.catalog.Schema;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.metadata.RequestOrdering;
import braid.model.BraidException;
import braid.model.CompactionRules;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.model.Position;
import braid.model.Stamps;
import braid.model.Table;
import braid.model.TopicPolicy;
import braid.peer.NodeContext;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import braid.protocol.TopicAdminProtocol.DeleteRecords;
import braid.protocol.TopicAdminProtocol.GrowTable;
import braid.protocol.TopicAdminProtocol.NewStart;
import braid.protocol.TopicAdminProtocol.SetResetOnExpiry;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** On the catalog's leader: adds partitions to pinned tables, deletes the first records of Kafka partitions, and records who may skip expired ones. */
final class TopicEditor {
    private static final int PARTITIONS_AT_ONCE = 64;
    private static final int MAX_GROUP_CHARS = 255;
    private static final long PATIENCE_MICROS = 2_000_000;

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final Editor editor;

    TopicEditor(NodeContext context, CatalogCopy catalog, Editor editor) {
        this.context = context;
        this.catalog = catalog;
        this.editor = editor;
    }

    void start() {
        editor.serve(GrowTable.class, request -> editor.edit(draft -> grow(draft, request)));
        editor.serve(
                SetResetOnExpiry.class,
                request -> editor.order(
                        RequestOrdering.feed(request.feed()), request.ticket(), draft -> setReset(draft, request)));
        editor.serve(DeleteRecords.class, request -> catalog.refresh().thenCompose(fresh -> delete(request)));
    }

    private void setReset(Draft draft, SetResetOnExpiry request) {
        Feed feed = catalog.feed(request.feed());
        if (feed == null) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND,
                    "There is no table or feed named '" + request.feed() + "'. See 'braid feed list'.");
        }
        require(request.group().length() <= MAX_GROUP_CHARS, "No group has so long a name.");
        if (request.resets()) {
            Definitions.checkRoom(catalog, context.host());
        }
        draft.put(
                ExpiryResets.KIND,
                feed.id(),
                ExpiryResets.of(catalog, feed.id()).with(request.group(), request.resets()));
    }

    private void grow(Draft draft, GrowTable request) {
        Table table = ownFeed(request.table(), request.identity()).tables().get(0);
        require(
                table.pinned(),
                "Table '%s' places keys by their hash, so its topic cannot gain partitions. Make a wider feed over it with 'braid feed create'.",
                table.name());
        require(request.partitions() <= Limits.STREAMS, "A topic has at most %d partitions.", Limits.STREAMS);
        if (request.partitions() <= table.partitions()) {
            return;
        }
        TopicPolicy policy = GivenSettings.policyOf(catalog, table.id());
        if (!request.preview()
                && policy.retention().limitsSize()
                && policy.valueOf("retention.bytes").isPresent()) {
            // Kafka's limit is for each partition.
            long each = Math.min(
                    Math.max(1, policy.retention().bytes() / table.partitions()),
                    Long.MAX_VALUE / 2 / request.partitions());
            draft.put(
                    RetentionRules.OF_TABLE,
                    table.id(),
                    new RetentionRules.OfTable(
                            table.id(), policy.retention().withSizeLimit(each * request.partitions())));
        }
        for (Feed feed : catalog.feeds()) {
            if (!request.preview() && feed.tables().contains(table)) {
                Schema.Definition definition = requireNonNull(catalog.get(Schema.FEED, feed.id()));
                draft.put(Schema.FEED, feed.id(), definition.withTable(table.grownTo(request.partitions())));
            }
        }
    }

    private CompletableFuture<Done> delete(DeleteRecords request) {
        Feed topic = ownFeed(request.table(), request.identity());
        CompactionRules compaction = Keeping.of(catalog, topic.id()).compaction();
        require(
                compaction == null
                        || GivenSettings.policyOf(catalog, topic.id())
                                .valueOf("cleanup.policy")
                                .orElse("")
                                .contains("delete"),
                "Topic %s has cleanup.policy=compact. Delete its keys with tombstones, or give it compact,delete.",
                topic.name());
        long[] offsets = new long[topic.topicLayout().streams()];
        for (NewStart start : request.starts()) {
            require(
                    start.partition() >= 0 && start.partition() < offsets.length,
                    "There is no partition %d.",
                    start.partition());
            offsets[start.partition()] = Math.max(offsets[start.partition()], start.offset());
        }
        int recoveries = catalog.recoveries().size();
        return lowestOf(offsets.length, (partition, unused) -> requireReached(topic, partition, offsets[partition]))
                .thenCompose(checked -> lowestOf(
                        offsets.length,
                        (partition, lowest) -> deletedThrough(topic, partition, offsets[partition], lowest)))
                .thenCompose(lowest -> editor.edit(draft -> {
                    Feed now = ownFeed(topic.name(), topic.identity());
                    // A partition that was added meanwhile may have records below that stamp.
                    long through = now.topicLayout().streams() == offsets.length ? lowest : Stamps.NONE;
                    DeletedRecords before = DeletedRecords.of(catalog, now.id());
                    if (before.offsets().length == 0) {
                        Definitions.checkRoom(catalog, context.host());
                    }
                    draft.put(
                            DeletedRecords.KIND,
                            topic.id(),
                            before.and(new DeletedRecords(offsets, through, recoveries)));
                }));
    }

    /** Asks about a few partitions at a time, and hands each question the lowest answer so far. */
    private static CompletableFuture<Long> lowestOf(
            int partitions, BiFunction<Integer, Long, CompletableFuture<Long>> ask) {
        CompletableFuture<Long> lowest = completedFuture(Long.MAX_VALUE);
        for (int first = 0; first < partitions; first += PARTITIONS_AT_ONCE) {
            IntStream some = IntStream.range(first, Math.min(partitions, first + PARTITIONS_AT_ONCE));
            lowest = lowest.thenCompose(soFar -> Futures.all(some.mapToObj(partition -> ask.apply(partition, soFar))
                            .toList())
                    .thenApply(answers -> answers.stream().reduce(soFar, Math::min)));
        }
        return lowest;
    }

    private CompletableFuture<Long> requireReached(Feed topic, int partition, long offset) {
        return offset == 0
                ? completedFuture(offset)
                : find(new FindOffset(topic.id(), partition, Goal.LATEST, offset))
                        .thenApply(end -> {
                            String fault = Numbering.of(end).faultOf(offset, end.changes());
                            if (!fault.isEmpty()) {
                                throw new BraidException(ErrorCode.CURSOR_FOREIGN, fault);
                            }
                            return offset;
                        });
    }

    /** A partition that is down does not hold up the others. Their room is then freed by the next deletion. */
    private CompletableFuture<Long> deletedThrough(Feed topic, int partition, long offset, long atMost) {
        return atMost == Stamps.NONE
                ? completedFuture(atMost)
                : Futures.within(
                        context.loop(),
                        PATIENCE_MICROS,
                        find(new FindOffset(topic.id(), partition, Goal.DELETABLE, offset, Position.endOf(atMost)))
                                .thenApply(Offset::stamp),
                        Stamps.NONE);
    }

    private CompletableFuture<Offset> find(FindOffset request) {
        return context.peers().call(context.self(), request);
    }

    private Feed ownFeed(String table, long identity) {
        Feed feed = catalog.feed(table);
        if (feed == null || feed.identity() != identity) {
            throw new BraidException(ErrorCode.NOT_FOUND, "Table '" + table + "' has been dropped.");
        }
        require(
                feed.isTable(),
                "'%s' is a feed, which has no records or partitions of its own. Name one of its tables.",
                table);
        return feed;
    }
}
