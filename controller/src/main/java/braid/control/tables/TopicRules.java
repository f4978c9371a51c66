package braid.control.tables;

import static braid.protocol.Arguments.require;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.CatalogCopy;
import braid.catalog.KeyFacts;
import braid.catalog.Schema;
import braid.catalog.Schema.Definition;
import braid.link.LinkProtocol.Done;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.metadata.RequestOrdering;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.KeyRule;
import braid.model.Partitioner;
import braid.peer.Leaders;
import braid.protocol.AdminProtocol.AllowUnaligned;
import braid.protocol.AdminProtocol.Created;
import braid.protocol.AdminProtocol.SetEarliest;
import braid.protocol.AdminProtocol.SetKafkaFormat;
import braid.protocol.AdminProtocol.SetPartitioner;
import braid.protocol.KafkaChecks.ProposePartitioner;
import braid.topic.broker.TopicProtocol.ReadPartitioners;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** Keeps in the catalog where a table's Kafka producers may put a key, whether a feed has a topic, what its earliest offset gives, and in what format. */
final class TopicRules {
    private final Leaders leaders;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final TopicEditor topics;

    TopicRules(Leaders leaders, CatalogCopy catalog, Editor editor, TopicEditor topics) {
        this.topics = topics;
        this.leaders = leaders;
        this.catalog = catalog;
        this.editor = editor;
    }

    /** Returns a table's own feed with a declared partitioner. */
    static Feed declaring(Feed table, Partitioner partitioner) {
        require(table.isTable(), "'%s' is a feed, which nobody writes to. Name its tables instead.", table.name());
        boolean needsNoRule =
                partitioner == Partitioner.AUTO && !table.tables().get(0).pinned();
        return table.withKafkaRules(needsNoRule ? null : KeyRule.of(partitioner), table.isWithheld());
    }

    void start() {
        editor.serve(SetPartitioner.class, this::setPartitioner);
        editor.serve(
                AllowUnaligned.class,
                request -> order(
                        request.ticket(),
                        request.feed(),
                        feed -> withoutPrefixes(feed).withKafkaRules(feed.keyRule(), false)));
        editor.serve(
                SetEarliest.class,
                request -> order(
                        request.ticket(),
                        request.feed(),
                        feed -> withoutPrefixes(feed).withEarliest(request.earliest())));
        editor.serve(
                SetKafkaFormat.class,
                request -> order(
                        request.ticket(),
                        request.feed(),
                        feed -> withoutPrefixes(feed)
                                .withKafkaFormat(feed.kafkaFormat().with(request.compression(), request.headers()))));
        editor.serve(ProposePartitioner.class, this::narrow);
    }

    private CompletableFuture<Created> setPartitioner(SetPartitioner request) {
        Feed seen = catalog.feed(request.table());
        CompletableFuture<Boolean> isEmpty = seen != null && movesKeys(seen, setting(seen, request.partitioner()))
                ? topics.isEmpty(seen)
                : completedFuture(false);
        return isEmpty.thenCompose(empty -> order(request.ticket(), request.table(), (draft, table) -> {
            Feed changed = setting(table, request.partitioner());
            if (!empty && movesKeys(table, changed)) {
                KeepingEditor.notePlacing(draft, catalog, table.id(), KeyFacts.MOVED);
            }
            return changed;
        }));
    }

    /** Returns whether a new rule may send a saved key to another partition. Under {@code any} that is up to the producers. */
    private static boolean movesKeys(Feed before, Feed after) {
        KeyRule was = before.keyRule();
        KeyRule now = after.keyRule();
        return before.isPinned()
                && before.kafkaPartitions() > 1
                && now != null
                && (was == null || !was.candidates().containsAll(now.candidates()));
    }

    /** A table that learns its partitioner already keeps what it has learnt, or its keys could be split. */
    private static Feed setting(Feed table, Partitioner partitioner) {
        Feed declared = declaring(table, partitioner);
        KeyRule rule = table.keyRule();
        boolean isLearning = rule == null || rule.declared() == Partitioner.AUTO;
        return partitioner == Partitioner.AUTO && isLearning ? table : declared;
    }

    private static Feed withoutPrefixes(Feed feed) {
        require(feed.prefixes().isEmpty(), "'%s' is a prefix feed, which has no Kafka topic.", feed.name());
        return feed;
    }

    private CompletableFuture<Created> order(long ticket, String name, UnaryOperator<Feed> change) {
        return order(ticket, name, (draft, feed) -> change.apply(feed));
    }

    private CompletableFuture<Created> order(long ticket, String name, BiFunction<Draft, Feed, Feed> change) {
        return editor.decide(draft -> {
            Feed feed = catalog.feed(name);
            if (feed == null) {
                throw new BraidException(
                        ErrorCode.NOT_FOUND, "There is no table or feed named '" + name + "'. See 'braid feed list'.");
            }
            Feed changed = change.apply(draft, feed);
            store(draft, feed, changed);
            editor.orders().confirm(draft, RequestOrdering.feed(name), ticket);
            return new Created(changed);
        });
    }

    private CompletableFuture<Done> narrow(ProposePartitioner proposal) {
        require(proposal.keys().size() <= KeyRule.FIRST_KEYS, "A proposal has at most %d keys.", KeyRule.FIRST_KEYS);
        return ruleSoFar(pinnedTableOf(proposal))
                .thenCompose(earlier -> editor.edit(draft -> {
                    Feed table = pinnedTableOf(proposal);
                    KeyRule rule =
                            requireNonNullElse(table.keyRule(), earlier).after(proposal.fitting(), proposal.keys());
                    store(draft, table, table.withKafkaRules(rule, table.isWithheld()));
                }));
    }

    /** An earlier release may have let two hashes hold at once, which leaves no candidate. */
    private CompletableFuture<KeyRule> ruleSoFar(Feed table) {
        if (table.keyRule() != null) {
            return completedFuture(table.keyRule());
        }
        return leaders.call(new ReadPartitioners(table.tables().get(0).foundingShardOf(0), table.identity()))
                .thenApply(inUse -> inUse.hashes().isEmpty()
                        ? KeyRule.of(Partitioner.AUTO)
                        : KeyRule.learnt(inUse.hashes().size() == 1 ? inUse.hashes() : List.of()));
    }

    private Feed pinnedTableOf(ProposePartitioner proposal) {
        Feed table = catalog.tables().get(proposal.table());
        if (table == null
                || table.identity() != proposal.identity()
                || !table.tables().get(0).pinned()) {
            throw new BraidException(ErrorCode.NOT_FOUND, "The cluster has no such pinned table.");
        }
        return table;
    }

    private void store(Draft draft, Feed before, Feed after) {
        if (!after.equals(before)) {
            Definition stored = requireNonNull(catalog.definition(before.id()));
            draft.put(Schema.FEED, before.id(), stored.with(after.withLayouts(List.of())));
        }
    }
}
