package braid.client;

import static braid.protocol.Arguments.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Lineage;
import braid.model.Position;
import braid.model.Stamps;
import braid.model.View;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.Kind;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.protocol.GroupProtocol.SeekGroup;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import braid.protocol.ReadProtocol.Describe;
import braid.protocol.ReadProtocol.Described;
import braid.protocol.ReadProtocol.Located;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns what an operator asks of one seek into the checkpoints or Kafka offsets that the group is to have. */
final class SeekPlanner {
    private final BraidClient client;
    private final GroupSummary group;
    private final @Nullable Start start;
    private final long offset;
    private final @Nullable Integer stream;
    private final @Nullable String feedName;
    private final List<Cursor> cursors;
    private final boolean preview;

    /** A new group is owed what its consumers would be. One that an operator moves is told what it lacks. */
    private boolean isNew;

    /** A Kafka group's record has no start that could say this. */
    private long trimmedThroughMillis;

    SeekPlanner(BraidClient client, GroupSummary group, SeekOptions options, boolean preview) {
        this.client = client;
        this.group = group;
        this.start = options.start;
        this.offset = options.offset;
        this.stream = options.stream;
        this.feedName = options.feed;
        this.cursors = start == null ? List.of() : start.cursors;
        this.preview = preview;
    }

    /** Returns the planner of the offsets at which a Kafka group begins a topic. */
    static SeekPlanner declaring(BraidClient client, String group, String topic, Start start) {
        GroupSummary summary = new GroupSummary(group, Kind.KAFKA, List.of(topic), List.of(), "", false);
        SeekPlanner planner =
                new SeekPlanner(client, summary, SeekOptions.to(start).feed(topic), false);
        planner.isNew = true;
        return planner;
    }

    CompletableFuture<SeekGroup> plan() {
        require(start == null || cursors.isEmpty() == start.hasFallback(), "Give either cursors or one other start.");
        if (cursors.stream().anyMatch(cursor -> cursor.stream() < View.WHOLE_FEED)) {
            throw new BraidException(
                    ErrorCode.CURSOR_FOREIGN,
                    "The cursor is of one partition, and a group moves by streams. Read the change again from its"
                            + " stream, and give that cursor.");
        }
        require(
                cursors.size() <= 1 || (stream == null && cursors.stream().allMatch(cursor -> cursor.stream() >= 0)),
                "With several cursors, each must be of its own stream, and no stream may be named.");
        require(
                start == null || !start.isSnapshot() || group.kind() != Kind.KAFKA,
                "A Kafka group has offsets, and no offset stands for a snapshot. Read it with the library or over HTTP.");
        return group.kind() == Kind.KAFKA ? topicsToMove().thenCompose(this::planOffsets) : planCheckpoints();
    }

    /** Adds to the answer up to when the planned offsets pass over changes that retention has removed. */
    GroupStatus withNotice(GroupStatus moved) {
        return trimmedThroughMillis == 0
                ? moved
                : new GroupStatus(
                        moved.group().withTrimmedThrough(trimmedThroughMillis), moved.streams(), moved.skips());
    }

    private CompletableFuture<SeekGroup> planCheckpoints() {
        String name = group.feeds().get(0);
        require(
                feedName == null || feedName.equals(name),
                "Group '%s' reads '%s', not '%s'.",
                group.name(),
                name,
                feedName);
        Start to = start;
        if (to == null) {
            return Futures.refused(ErrorCode.INVALID_ARGUMENT, "Only a Kafka group has offsets. Give a cursor.");
        }
        return client.call(new Describe(name)).thenCompose(described -> {
            Feed feed = described.feed();
            if (group.kind() == Kind.WHOLE_FEED) {
                require(stream == null, "Group '%s' reads the whole feed, so name no stream.", group.name());
                if (!cursors.isEmpty()) {
                    return completedFuture(request(feed, null, cursors, Stamps.NONE));
                }
            }
            List<Integer> all = streamsAmong(feed, feed.homes().size());
            if (!cursors.isEmpty()) {
                List<Cursor> moved = cursorsFor(feed, all);
                Cursor first = cursors.get(0);
                boolean everyStream = stream == null && first.stream() < 0;
                Located origin = new Located(first.position().completeStamp(), first.recoveries());
                return completedFuture(request(feed, everyStream ? origin : null, moved, Stamps.NONE));
            }
            return to.locate(described, List.of(), false, client.loop(), client::call)
                    .thenApply(at -> stream == null
                            ? request(feed, at, List.of(), Stamps.NONE)
                            : request(feed, null, List.of(Start.cursorAt(at, feed, stream, 0)), at.trimmedThrough()));
        });
    }

    private SeekGroup request(Feed feed, @Nullable Located all, List<Cursor> moved, long trimmedThrough) {
        return new SeekGroup(
                group.name(),
                feed.identity(),
                all,
                moved,
                List.of(),
                cursors,
                preview,
                GroupTicket.NONE,
                trimmedThrough);
    }

    /** A seek of all streams includes the topics that the group was given and has not committed in, if they still exist. */
    private CompletableFuture<List<String>> topicsToMove() {
        if (feedName != null || stream != null || !cursors.isEmpty()) {
            return completedFuture(feedName != null ? List.of(feedName) : group.feeds());
        }
        return client.call(new ReadKafkaGroup(group.name()))
                .thenCombine(
                        client.admin().list(),
                        (record, feeds) -> Stream.concat(
                                        group.feeds().stream(),
                                        feeds.stream().map(Feed::name).filter(Set.copyOf(record.begun())::contains))
                                .distinct()
                                .toList());
    }

    private CompletableFuture<SeekGroup> planOffsets(List<String> topics) {
        require(!topics.isEmpty(), "Group '%s' has committed no offset yet, so name its feed.", group.name());
        require(start != null || stream != null, "An offset belongs to one stream. Name it.");
        require(
                topics.size() == 1 || (stream == null && cursors.isEmpty()),
                "Group '%s' reads %s. Name one of these feeds.",
                group.name(),
                String.join(", ", topics));
        return Futures.all(topics.stream()
                        .map(topic -> client.call(new Describe(topic)).thenCompose(this::offsetsIn))
                        .toList())
                .thenApply(byTopic -> new SeekGroup(
                        group.name(),
                        0,
                        null,
                        List.of(),
                        byTopic.stream().flatMap(List::stream).toList(),
                        cursors,
                        preview,
                        GroupTicket.NONE));
    }

    private CompletableFuture<List<KafkaOffset>> offsetsIn(Described described) {
        Feed feed = described.feed();
        List<Integer> partitions = streamsAmong(feed, feed.kafkaPartitions());
        if (cursors.isEmpty()) {
            return Futures.all(partitions.stream()
                    .map(partition -> offsetIn(described, partition).thenApply(found -> offset(feed, partition, found)))
                    .toList());
        }
        for (Cursor cursor : cursors) {
            require(
                    cursor.stream() < 0
                            || cursor.firstLayout()
                            || feed.layoutAt(cursor.position().stamp())
                                    .equals(feed.layouts().get(0)),
                    "The streams of '%s' have moved, and its Kafka partitions have not. Give an offset, or a cursor of the whole feed.",
                    feed.name());
        }
        return Futures.all(cursorsFor(feed, partitions).stream()
                .map(cursor -> offsetAfter(described, cursor).thenApply(found -> offset(feed, cursor.stream(), found)))
                .toList());
    }

    private CompletableFuture<Long> offsetIn(Described described, int partition) {
        Feed feed = described.feed();
        if (start == null) {
            return find(feed, partition, Goal.EARLIEST, 0)
                    .thenCombine(find(feed, partition, Goal.LATEST, offset), this::checkedOffset);
        }
        require(
                !isNew || !start.isAfter(described.nowMillis()),
                "That time is in the future, so it has no offsets yet. Declare the group once it has passed.");
        CompletableFuture<Offset> found = start.isEdge()
                ? find(feed, partition, start.isEarliest() ? Goal.EARLIEST : Goal.LATEST, 0)
                : start.locate(described, List.of(partition), true, client.loop(), client::call)
                        .thenCompose(
                                at -> client.call(FindOffset.after(feed.id(), partition, Position.passed(at.stamp()))));
        return found.thenApply(point -> {
            if (isNew ? point.passesOverChanges() : point.passesOverKeptChanges()) {
                throw new BraidException(
                        ErrorCode.CURSOR_EXPIRED,
                        "Stream %d cannot be read from its beginning: %s".formatted(partition, point.whyNoBeginning()));
            }
            if (start.isEarliest() && point.changes() > 0) {
                trimmedThroughMillis =
                        Math.max(trimmedThroughMillis, described.dates().millisOf(point.stamp()));
            }
            return offsetAt(point);
        });
    }

    private long checkedOffset(Offset first, Offset last) {
        long position = Numbering.of(last).positionOf(offset);
        require(
                position >= first.changes() && position <= last.changes(),
                "Stream %d has offsets from %d to %d, and not %d.",
                stream,
                offsetAt(first),
                offsetAt(last),
                offset);
        return offset;
    }

    /** An offset cannot carry what a cursor knows of its history, so nothing could refuse it later. */
    private CompletableFuture<Long> offsetAfter(Described described, Cursor cursor) {
        return client.call(FindOffset.after(described.feed().id(), cursor.stream(), cursor.position()))
                .thenApply(found -> {
                    if (found.recoveries() != cursor.recoveries()) {
                        throw new BraidException(
                                ErrorCode.CURSOR_UNSAFE,
                                "There has been a forced recovery since this cursor of %s was made. Read the change again for a new one."
                                        .formatted(described
                                                .dates()
                                                .timeOf(cursor.position().stamp())));
                    }
                    return offsetAt(found);
                });
    }

    /** Returns the streams that may move, of the {@code count} that the feed has for this group. */
    private List<Integer> streamsAmong(Feed feed, int count) {
        if (stream == null) {
            return IntStream.range(0, count).boxed().toList();
        } else if (stream >= count) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND, "The streams of '%s' are 0 to %d.".formatted(feed.name(), count - 1));
        }
        return List.of(stream);
    }

    /** All streams follow one order, so a cursor of the whole feed is a point in each. Only its epoch is not theirs. */
    private List<Cursor> cursorsFor(Feed feed, List<Integer> streams) {
        List<Cursor> moved = new ArrayList<>();
        for (Cursor cursor : cursors) {
            if (cursor.feedIdentity() != feed.identity()) {
                throw new BraidException(ErrorCode.CURSOR_FOREIGN, "The cursor is not from '" + feed.name() + "'.");
            } else if (cursor.stream() >= 0) {
                require(
                        stream == null || stream == cursor.stream(),
                        "The cursor is of stream %d, not %d.",
                        cursor.stream(),
                        stream);
                cursor.requireKnownLayout(feed);
                moved.add(cursor);
            } else {
                Lineage lineage = cursor.lineage().withEpoch(Lineage.UNKNOWN_EPOCH);
                streams.forEach(each -> moved.add(new Cursor(feed.identity(), each, cursor.position(), lineage)));
            }
        }
        return moved;
    }

    private CompletableFuture<Offset> find(Feed feed, int partition, Goal goal, long given) {
        return client.call(new FindOffset(feed.id(), partition, goal, given));
    }

    private static long offsetAt(Offset found) {
        return Numbering.of(found).offsetAt(found.changes());
    }

    private static KafkaOffset offset(Feed feed, int partition, long offset) {
        return new KafkaOffset(feed.name(), partition, offset, "", feed.identity());
    }
}
