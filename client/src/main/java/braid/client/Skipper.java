package braid.client;

import static braid.protocol.Arguments.require;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Header;
import braid.model.Limits;
import braid.model.Lineage;
import braid.model.Position;
import braid.model.View;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.Skip;
import braid.protocol.GroupProtocol.SkipChange;
import braid.protocol.GroupProtocol.SkippedOffset;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Carries out one skip. It reads the change, asks whether the group would take the skip, saves the copy, and only then stores the skip. */
final class Skipper {
    private record Found(Change change, @Nullable SkippedOffset offset) {}

    private final BraidClient client;
    private final Groups groups;
    private final GroupStatus status;
    private final String name;
    private final String deadLetters;
    private final SkipOptions options;

    Skipper(BraidClient client, Groups groups, GroupStatus status, SkipOptions options) {
        this.client = client;
        this.groups = groups;
        this.status = status;
        this.name = status.group().name();
        this.deadLetters = options.deadLetters;
        this.options = options;
    }

    CompletableFuture<Skipped> run(boolean preview) {
        Cursor cursor = options.change;
        boolean isKafka = status.group().kind() == Kind.KAFKA;
        require(cursor == null || !isKafka, "'%s' is a Kafka group. Name the record by its stream and offset.", name);
        require(cursor != null || isKafka, "Only a Kafka group has offsets. Name the change by its cursor.");
        return client.describe(feedName())
                .thenCompose(feed -> checkDeadLetters(feed)
                        .thenCompose(checked -> cursor == null ? findOffset(feed) : findCursor(feed, cursor))
                        .thenCompose(found -> skip(
                                found.change,
                                new Skip(feed.name(), found.change.cursor(), deadLetters, found.offset),
                                preview)));
    }

    private CompletableFuture<Skipped> skip(Change change, Skip skip, boolean preview) {
        // A group with its own cursors may have gone back in its database since it last reported.
        boolean isPast = status.isPast(skip) && status.group().kind() != Kind.OWN_CURSORS;
        boolean isRepeat = status.skips().stream()
                .anyMatch(known -> known.isOfSameChange(skip)
                        && known.change().recoveries() == skip.change().recoveries()
                        && (deadLetters.isEmpty() || deadLetters.equals(known.deadLetters())));
        if (isRepeat || isPast) {
            return completedFuture(new Skipped(
                    change,
                    status.isPast(skip) && status.pendingSkips().stream().noneMatch(skip::isOfSameChange),
                    status));
        }
        return client.call(new SkipChange(name, skip, true, GroupTicket.NONE))
                .thenCompose(previewed -> preview
                        ? completedFuture(previewed)
                        : copy(change)
                                .thenCompose(saved ->
                                        groups.change(name, ticket -> new SkipChange(name, skip, false, ticket))))
                .thenApply(group -> new Skipped(change, false, group));
    }

    private String feedName() {
        List<String> feeds = status.group().feeds();
        String named = options.feed;
        require(!feeds.isEmpty(), "Group '%s' has read no topic yet.", name);
        require(
                named == null ? feeds.size() == 1 : feeds.contains(named),
                "Group '%s' reads %s. Name one of these feeds.",
                name,
                String.join(", ", feeds));
        return named == null ? feeds.get(0) : named;
    }

    private CompletableFuture<?> checkDeadLetters(Feed feed) {
        require(
                feed.tables().stream().noneMatch(table -> table.name().equals(deadLetters)),
                "Group '%s' reads '%s', so it would get the copy too. Choose another table for dead letters.",
                name,
                deadLetters);
        return deadLetters.isEmpty()
                ? completedFuture(null)
                : client.describe(deadLetters).thenAccept(table -> {
                    require(table.isTable(), "'%s' is a feed, not a table.", deadLetters);
                    require(
                            !table.tables().get(0).pinned(),
                            "'%s' is pinned, and takes only Kafka producers' records. Make a table for dead letters with 'braid table create'.",
                            deadLetters);
                });
    }

    /** The given cursor's own reader judges its history. The group's stream must have the change too, since its checkpoint ends the skip. */
    private CompletableFuture<Found> findCursor(Feed feed, Cursor given) {
        return ChangeFinder.at(client, feed.name(), given)
                .thenCompose(change -> {
                    Position at = given.position();
                    int stream = status.group().kind() == Kind.WHOLE_FEED
                            ? View.WHOLE_FEED
                            : feed.streamOf(at.partition(), at.stamp());
                    Lineage lineage = change.cursor().lineage().withEpoch(Lineage.UNKNOWN_EPOCH);
                    return stream == given.stream() && !given.firstLayout()
                            ? completedFuture(change)
                            : ChangeFinder.at(client, feed.name(), new Cursor(feed.identity(), stream, at, lineage));
                })
                .thenApply(change -> new Found(change, null));
    }

    private CompletableFuture<Found> findOffset(Feed feed) {
        int streams = feed.kafkaPartitions();
        require(options.stream < streams, "The streams of '%s' are 0 to %d.", feed.name(), streams - 1);
        return find(feed, Goal.LATEST, options.offset).thenCompose(end -> {
            Numbering numbering = Numbering.of(end);
            long position = numbering.positionOf(options.offset);
            require(
                    position < end.changes() && numbering.offsetAfter(position) == options.offset,
                    "Stream %d has no record at offset %d. It ends at %d.",
                    options.stream,
                    options.offset,
                    numbering.offsetAt(end.changes()));
            return find(feed, Goal.OFFSET, position)
                    .thenCompose(near -> {
                        Position at = Position.passed(near.stamp());
                        Cursor start = new Cursor(feed.identity(), options.stream, at, end.recoveries());
                        return ChangeFinder.after(
                                client, feed.name(), start.withFirstLayout(true), position - near.changes());
                    })
                    .thenApply(change ->
                            new Found(change, new SkippedOffset(options.offset, numbering.offsetAt(position))))
                    .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED) && feed.isPinned()
                            ? findCompacted(feed, end, position)
                            : CompletableFuture.failedFuture(error));
        });
    }

    /** The group may stand before a gap. If the record is the next that it gets, that is as good as standing at it. */
    private CompletableFuture<Found> findCompacted(Feed feed, Offset end, long position) {
        Numbering numbering = Numbering.of(end);
        long committed = status.streams().stream()
                .filter(each -> each.feed().equals(feed.name()) && each.stream() == options.stream)
                .mapToLong(each -> each.offset())
                .filter(offset -> offset >= 0 && offset <= options.offset)
                .findAny()
                .orElse(options.offset);
        Function<Long, CompletableFuture<@Nullable Change>> first =
                from -> ChangeFinder.compacted(client, feed, options.stream, from);
        return first.apply(position).thenCompose(change -> {
            require(
                    change != null && change.sequence() == position + 1,
                    "Stream %d has no record at offset %d. It has been compacted away.",
                    options.stream,
                    options.offset);
            return first.apply(numbering.positionOf(committed))
                    .thenApply(next -> new Found(
                            requireNonNull(change),
                            new SkippedOffset(
                                    options.offset,
                                    Objects.equals(next, change) ? committed : numbering.offsetAt(position))));
        });
    }

    private CompletableFuture<Offset> find(Feed feed, Goal goal, long given) {
        return client.call(new FindOffset(feed.id(), options.stream, goal, given));
    }

    /** The copy's last header says where it is from. A Kafka record without a key gets that text as its key, since a table needs one. */
    private CompletableFuture<?> copy(Change change) {
        if (deadLetters.isEmpty()) {
            return completedFuture(null);
        }
        Bytes origin = Bytes.utf8(change.table() + "/" + change.partition() + "/" + change.sequence());
        List<Header> headers = new ArrayList<>(change.headers());
        headers.add(new Header("braid-group", Bytes.utf8(name)));
        headers.add(new Header("braid-origin", origin));
        Bytes key = change.key().length() == 0 ? origin : change.key();
        return hasCopy(key, change.value(), headers)
                .thenCompose(isSaved -> isSaved
                        ? completedFuture(null)
                        : client.inTime(
                                write(key, change.value(), headers),
                                "The copy cannot be saved in '" + deadLetters + "' now, so nothing is skipped."));
    }

    private CompletableFuture<?> write(Bytes key, @Nullable Bytes value, List<Header> headers) {
        return value != null && value.length() > Limits.VALUE_BYTES
                ? client.namedWriters().writeAlone(deadLetters, ".copy", key, value, headers)
                : client.writer().write(deadLetters, key, value, headers);
    }

    /** An earlier attempt may have failed after its copy. A token that may only write the table cannot look. */
    private CompletableFuture<Boolean> hasCopy(Bytes key, @Nullable Bytes value, List<Header> headers) {
        return client.describe(deadLetters)
                .thenCompose(table -> ChangeFinder.first(
                        client,
                        ReadOptions.feed(deadLetters)
                                .partition(table.tables().get(0).partitionOf(key)),
                        copy -> copy.headers().equals(headers)
                                && copy.key().equals(key)
                                && Objects.equals(copy.value(), value)))
                .thenApply(Objects::nonNull)
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.FORBIDDEN)
                        ? completedFuture(false)
                        : CompletableFuture.failedFuture(error));
    }
}
