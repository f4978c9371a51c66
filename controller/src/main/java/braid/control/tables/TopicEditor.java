package braid.control.tables;

import static braid.protocol.Arguments.require;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.CatalogCopy;
import braid.catalog.DeletedRecords;
import braid.catalog.GivenSettings;
import braid.catalog.Keeping;
import braid.catalog.RetentionRules;
import braid.catalog.Schema;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.KeyRule;
import braid.model.Limits;
import braid.model.Partitioner;
import braid.model.Position;
import braid.model.Stamps;
import braid.model.Table;
import braid.model.TopicPolicy;
import braid.peer.NodeContext;
import braid.placement.TableRoom;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import braid.protocol.TopicAdminProtocol.DeleteRecords;
import braid.protocol.TopicAdminProtocol.GrowTable;
import braid.protocol.TopicAdminProtocol.NewStart;
import braid.shard.ShardProtocol.ReadTermEnds;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** On the catalog's leader: adds partitions to pinned tables, and deletes their first records. */
final class TopicEditor {
    private static final int PARTITIONS_AT_ONCE = 64;

    private static final int TERMS_NOTED = 8;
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
        editor.serve(GrowTable.class, request -> catalog.refresh().thenCompose(fresh -> grow(request)));
        editor.serve(DeleteRecords.class, request -> catalog.refresh().thenCompose(fresh -> delete(request)));
    }

    /** Growth sends keys to other partitions, so a table that holds them to one may grow only while it is empty. */
    private CompletableFuture<Done> grow(GrowTable request) {
        Feed topic = pinnedTable(request.table(), request.identity());
        require(request.partitions() <= Limits.STREAMS, "A topic has at most %d partitions.", Limits.STREAMS);
        if (request.partitions() <= topic.kafkaPartitions()) {
            return completedFuture(new Done());
        }
        CompletableFuture<Boolean> isEmpty = guardsNoKey(topic)
                ? Futures.within(context.loop(), PATIENCE_MICROS, isEmpty(topic).exceptionally(unknown -> false), false)
                : isEmpty(topic);
        return isEmpty.thenCompose(empty -> editor.edit(draft -> {
            Feed now = pinnedTable(request.table(), request.identity());
            require(
                    empty || guardsNoKey(now),
                    "More partitions would send the keys of topic %s to other partitions, so their records could be read out of order."
                            + " To accept that, as on Apache Kafka, first run 'braid table set %1$s --partitioner any'.",
                    now.name());
            TableRoom.checkPartitions(catalog, request.partitions() - now.kafkaPartitions());
            if (!request.preview() && request.partitions() > now.kafkaPartitions()) {
                grow(draft, now.tables().get(0), request.partitions());
                if (empty) {
                    KeepingEditor.notePlacing(draft, catalog, now.id(), request.partitions());
                } else if (Keeping.of(catalog, now.id()).keyFacts().placedAmong() == 0) {
                    KeepingEditor.notePlacing(draft, catalog, now.id(), now.kafkaPartitions());
                }
            }
        }));
    }

    /** Finds out whether a pinned table has never had a record. */
    CompletableFuture<Boolean> isEmpty(Feed topic) {
        return lowestOf(
                        topic.kafkaPartitions(),
                        (partition, unused) -> find(new FindOffset(topic.id(), partition, Goal.LATEST, 0))
                                .thenApply(end -> -end.changes()))
                .thenApply(most -> most == 0);
    }

    /** The keys of a table with one partition are not looked at. */
    private static boolean guardsNoKey(Feed topic) {
        return topic.partitioner() == Partitioner.ANY
                || (topic.kafkaPartitions() > 1 && KeyRule.of(Partitioner.AUTO).equals(topic.keyRule()));
    }

    private void grow(Draft draft, Table table, int partitions) {
        if (catalog.get(DeletedRecords.KIND, table.id()) != null) {
            draft.put(
                    DeletedRecords.KIND,
                    table.id(),
                    DeletedRecords.of(catalog, table.id()).withoutStamp());
        }
        TopicPolicy policy = GivenSettings.policyOf(catalog, table.id());
        if (policy.retention().limitsSize()
                && policy.deletes()
                && policy.valueOf("retention.bytes").isPresent()) {
            // Kafka's limit is for each partition.
            long each = Math.min(
                    Math.max(1, policy.retention().bytes() / table.partitions()), Long.MAX_VALUE / 2 / partitions);
            draft.put(
                    RetentionRules.OF_TABLE,
                    table.id(),
                    new RetentionRules.OfTable(table.id(), policy.retention().withSizeLimit(each * partitions)));
        }
        for (Feed feed : catalog.feeds()) {
            if (feed.tables().contains(table)) {
                Schema.Definition definition = requireNonNull(catalog.get(Schema.FEED, feed.id()));
                draft.put(
                        Schema.FEED,
                        feed.id(),
                        definition.with(definition.feed().withTable(table.grownTo(partitions))));
            }
        }
    }

    private CompletableFuture<Done> delete(DeleteRecords request) {
        Feed topic = pinnedTable(request.table(), request.identity());
        require(
                GivenSettings.policyOf(catalog, topic.id()).deletes(),
                "Topic %s has cleanup.policy=compact. Delete its keys with tombstones, or give it compact,delete.",
                topic.name());
        long[] offsets = new long[topic.kafkaPartitions()];
        for (NewStart start : request.starts()) {
            require(
                    start.partition() >= 0 && start.partition() < offsets.length,
                    "There is no partition %d.",
                    start.partition());
            offsets[start.partition()] = Math.max(offsets[start.partition()], start.offset());
        }
        int recoveries = catalog.recoveries().size();
        List<DeletedRecords.Log> logs = new ArrayList<>();
        return lowestOf(offsets.length, (partition, unused) -> requireReached(topic, partition, offsets))
                .thenCompose(checked -> readLogs(topic, offsets, recoveries).thenAccept(logs::addAll))
                .thenCompose(read -> lowestOf(
                        offsets.length,
                        (partition, lowest) -> deletedThrough(topic, partition, offsets[partition], lowest)))
                .thenCompose(lowest -> editor.edit(draft -> {
                    Feed now = pinnedTable(topic.name(), topic.identity());
                    if (catalog.recoveries().size() != recoveries) {
                        throw new BraidException(ErrorCode.UNAVAILABLE, "A shard was recovered by force meanwhile.");
                    }
                    // A partition that was added meanwhile may have records below that stamp.
                    long through = now.kafkaPartitions() == offsets.length ? lowest : Stamps.NONE;
                    DeletedRecords before = DeletedRecords.of(catalog, now.id());

                    DeletedRecords after = before.and(new DeletedRecords(now.id(), offsets, through, recoveries, logs));
                    draft.put(DeletedRecords.KIND, topic.id(), after);
                    if (before.offsets().length < offsets.length
                            || before.logs().size() < after.logs().size()) {
                        Definitions.checkRoom(catalog, draft);
                    }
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

    private CompletableFuture<List<DeletedRecords.Log>> readLogs(Feed topic, long[] offsets, int recoveries) {
        return Futures.all(IntStream.range(0, offsets.length)
                .filter(partition -> offsets[partition] > 0)
                .boxed()
                .flatMap(partition ->
                        topic.partitionsOfKafka(partition, catalog.shardMap().now()).keySet().stream())
                .distinct()
                .map(shard -> context.leaders()
                        .call(new ReadTermEnds(shard, TERMS_NOTED))
                        .thenApply(terms -> new DeletedRecords.Log(shard, recoveries, terms.ends())))
                .toList());
    }

    /** Also raises the offset to where a recovery has moved the last deletion. */
    private CompletableFuture<Long> requireReached(Feed topic, int partition, long[] offsets) {
        long offset = offsets[partition];
        return offset == 0
                ? completedFuture(offset)
                : find(new FindOffset(topic.id(), partition, Goal.LATEST, offset))
                        .thenApply(end -> {
                            String fault = Numbering.of(end).faultOf(offset, end.changes());
                            if (!fault.isEmpty()) {
                                throw new BraidException(ErrorCode.CURSOR_FOREIGN, fault);
                            }
                            offsets[partition] = Math.max(offset, end.deletedBelow());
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

    private Feed pinnedTable(String table, long identity) {
        Feed feed = catalog.feed(table);
        if (feed == null || feed.identity() != identity) {
            throw new BraidException(ErrorCode.NOT_FOUND, "Table '" + table + "' has been dropped.");
        }
        require(
                feed.isTable(),
                "'%s' is a feed, which has no records or partitions of its own. Name one of its tables.",
                table);
        require(
                feed.isPinned(),
                "Table '%s' is partitioned by key, so it has no Kafka partitions of its own. For more, make a feed over it. To remove records, shorten its retention.",
                table);
        return feed;
    }
}
