package braid.shard.subscription;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.AdoptedVersion;
import braid.history.History;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Layout;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.RunIndex;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.model.View;
import braid.peer.NodeContext;
import braid.shard.DropSweeper;
import braid.shard.Shard;
import braid.shard.ShardProtocol.FindUnchanged;
import braid.shard.ShardProtocol.LastChange;
import braid.shard.ShardProtocol.LastChanges;
import braid.shard.ShardProtocol.NoteEmptied;
import braid.shard.ShardProtocol.NoteTimesAhead;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.ShardProtocol.Stretch;
import braid.shard.Shards;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * On a shard's leader: brings the {@link TrimNote}s up to date before a trim. A prefix feed's follows every trim of its
 * partitions, and another feed's only a trim that passes a move. Without a note a cursor may expire in vain, but never skips.
 */
public final class TrimNotes {
    /** How long a start waits for a note. */
    private static final long EARLY_NOTE_MICROS = 1_000_000;

    private record Subject(int shard, long feedIdentity, int recoveries) {}

    /** A shard's newest note on a feed, if it has any. */
    private record Newest(@Nullable TrimNote note, CompletableFuture<?> saved) {
        boolean reaches(long stamp) {
            return note != null && note.through() >= stamp;
        }
    }

    private final NodeContext context;

    /** The newest notes that are not applied yet. The next builds on them, since full disks delete what they were made from. */
    private final Map<Subject, Newest> proposed = new HashMap<>();

    private final Map<Subject, CompletableFuture<?>> early = new HashMap<>();

    public TrimNotes(NodeContext context, Shards shards) {
        this.context = context;
        DropSweeper.start(context, shards, shard -> TrimNote.sweep(shard, context.catalog()));
        shards.observe(new TimesAhead.Inherited());
        shards.serve(
                NoteTimesAhead.class,
                (shard, note) -> TimesAhead.add(shard, note.records()).thenApply(Stamped::new));
        shards.serve(NoteEmptied.class, this::noteEmptied);
        shards.serve(FindUnchanged.class, this::findUnchanged);
    }

    /** Notes the changes up to the furthest trim of a feed's tables, one feed after the other. A feed whose changes cannot be read is left out. */
    public CompletableFuture<?> noteThrough(Shard shard, TableStamps through) {
        return forEachFeed(through, (feed, end) -> note(shard, feed, end, false))
                .thenCompose(noted -> TimesAhead.note(shard, through, context))
                .exceptionally(unreadable -> null);
    }

    /** The same, but it ends once the notes have their place in the log. Full disks save them when the trim has made room. */
    public CompletableFuture<?> proposeThrough(Shard shard, TableStamps through) {
        return forEachFeed(through, (feed, end) -> propose(shard, feed, end, false));
    }

    private CompletableFuture<?> forEachFeed(TableStamps trim, BiFunction<Feed, Long, CompletableFuture<?>> note) {
        CompletableFuture<?> done = completedFuture(null);
        for (Feed feed : context.catalog().feeds()) {
            long through = feed.tables().stream()
                    .mapToLong(table -> trim.of(table.id()))
                    .reduce(trim.all(), Math::max);
            long end = feed.prefixes().isEmpty() ? feed.layoutAt(through + 1).since() : through;
            if (end > Stamps.NONE && end <= through) {
                done = done.thenCompose(earlier -> note.apply(feed, end).exceptionally(unreadable -> null));
            }
        }
        return done;
    }

    /** A start passes over changes that are about to be trimmed, so their note is made now. A long survey goes on for later starts. */
    private CompletableFuture<Stamped> findUnchanged(Shard shard, FindUnchanged request) {
        Supplier<Stamped> unchanged = () -> new Stamped(request.stretches().stream()
                .mapToLong(stretch -> TrimNote.nothingThrough(shard, stretch, request.recoveries(), Position.START))
                .min()
                .orElse(Stamps.NONE));
        CompletableFuture<?> noted = request.stretches().stream()
                .findFirst()
                .<CompletableFuture<?>>map(stretch -> noteEarly(shard, stretch))
                .orElse(completedFuture(null));
        return Futures.within(context.loop(), EARLY_NOTE_MICROS, noted.handle((done, unreadable) -> true), false)
                .thenApply(inTime -> unchanged.get());
    }

    private CompletableFuture<?> noteEarly(Shard shard, Stretch stretch) {
        Feed feed = context.catalog().feed(stretch.view().feed());
        if (feed == null || stretch.end() > shard.closedStamp()) {
            return completedFuture(null);
        }
        Subject subject = subjectOf(shard, feed);
        CompletableFuture<?> underWay = early.get(subject);
        if (underWay != null) {
            return underWay;
        }
        CompletableFuture<?> noted = note(shard, feed, stretch.end(), false);
        early.put(subject, noted);
        return noted.whenComplete((done, unreadable) -> early.remove(subject));
    }

    /** Once the layouts are dropped, nothing could say any more which stream a trimmed change was in. */
    private CompletableFuture<LastChanges> noteEmptied(Shard shard, NoteEmptied request) {
        LastChanges unknown = new LastChanges(Position.endOf(request.since()), List.of());
        Feed feed =
                request.known() != null ? request.known() : context.catalog().feed(request.feed());
        if (feed == null || feed.layoutAt(request.since() + 1).version() != request.layout()) {
            return request.known() == null && AdoptedVersion.in(context.catalog()) >= 9
                    ? Futures.refused(ErrorCode.NOT_FOUND, "Node " + context.self() + " has yet to hear of the layout.")
                    : completedFuture(unknown);
        }
        int recoveries = context.catalog().recoveries().size();
        return note(shard, feed, request.since(), true).thenApply(stamp -> {
            TrimNote note = TrimNote.in(shard, feed.id(), feed.identity(), recoveries);
            return note == null || note.through() < request.since() || note.layout() < request.layout()
                    ? unknown
                    : new LastChanges(note.floor(), note.lasts());
        });
    }

    private CompletableFuture<?> note(Shard shard, Feed feed, long end, boolean isEmptied) {
        return propose(shard, feed, end, isEmptied).thenCompose(newest -> newest.saved);
    }

    /** Ends as soon as a note is proposed, or none is found to be needed. */
    private CompletableFuture<Newest> propose(Shard shard, Feed feed, long end, boolean isEmptied) {
        Subject subject = subjectOf(shard, feed);
        Newest newest = newestOf(shard, feed, subject);
        TrimNote before = newest.note;
        if (newest.reaches(end)) {
            return completedFuture(newest);
        }
        PartitionSet partitions = feed.partitionsOf(
                        View.WHOLE_FEED, feed.layout(), context.catalog().shardMap())
                .get(shard.id());
        if (partitions == null) {
            return completedFuture(newest);
        }
        History history = shard.logs().history();
        Sketch sketch = new Sketch(feed, before);
        return history.withLastTrimmed(partitions, sketch::takeTrimmed)
                .thenCompose(after -> new Survey(context.loop(), shard.logs(), partitions, sketch::take)
                        .between(isEmptied ? end : after, end))
                .thenApply(surveyed -> {
                    Newest meanwhile = newestOf(shard, feed, subject);
                    return (sketch.hasNews || isEmptied) && !meanwhile.reaches(end)
                            ? save(shard, feed, subject, sketch.toNote(subject.recoveries, end))
                            : meanwhile;
                });
    }

    private Subject subjectOf(Shard shard, Feed feed) {
        return new Subject(
                shard.id(), feed.identity(), context.catalog().recoveries().size());
    }

    private Newest newestOf(Shard shard, Feed feed, Subject subject) {
        return Objects.requireNonNullElseGet(
                proposed.get(subject),
                () -> new Newest(
                        TrimNote.in(shard, feed.id(), feed.identity(), subject.recoveries), completedFuture(null)));
    }

    private Newest save(Shard shard, Feed feed, Subject subject, TrimNote note) {
        Newest newest = new Newest(note, shard.update(List.of(note.put(feed.id()))));
        proposed.put(subject, newest);
        var unused = newest.saved.whenComplete((stamp, failure) -> proposed.remove(subject, newest));
        return newest;
    }

    /** A note in the making. One worker at a time fills it in. */
    private static final class Sketch {
        private static final BinaryOperator<Position> LATER = BinaryOperator.maxBy(Comparator.naturalOrder());
        private final Feed feed;
        private final KeyFilter filter;
        private final Map<Integer, Position> lasts = new TreeMap<>();
        private final long known;
        private Position floor = Position.START;
        private boolean hasNews;

        Sketch(Feed feed, @Nullable TrimNote before) {
            this.feed = feed;
            this.filter = new KeyFilter(feed.prefixes());
            this.known = before == null ? Stamps.NONE : before.through();
            this.hasNews = feed.prefixes().isEmpty();
            if (before != null) {
                before.lasts().forEach(last -> lasts.put(last.stream(), last.position()));
                // A note without a change has given none to a wrong stream. Its layout may just have been dropped.
                boolean missedAMove =
                        !lasts.isEmpty() && feed.layoutAt(known + 1).version() != before.layout();
                floor = missedAMove ? LATER.apply(before.floor(), Position.endOf(known)) : before.floor();
            }
        }

        /**
         * Takes each partition's last trimmed change for the feed's, and returns the stamp after which history must be read.
         * When its earlier ones came is unknown, so each stream that had it before may have had one at the last moment.
         */
        long takeTrimmed(List<Position> trimmed) {
            long through = known;
            long[] ends = feed.keptLayouts().stream()
                    .mapToLong(Layout::since)
                    .filter(end -> end > known)
                    .toArray();
            for (Position last : trimmed) {
                if (last.stamp() > known) {
                    add(last);
                    addToEarlierStreams(last, ends);
                    through = Math.max(through, last.stamp());
                }
            }
            return through;
        }

        void take(Piece piece) {
            hasNews = true;
            for (Piece wanted : filter.apply(List.of(piece))) {
                for (RunIndex run = wanted.runIndex(); run.next(); ) {
                    add(new Position(run.stamp(), run.partition(), run.lastSequence()));
                }
            }
        }

        TrimNote toNote(int recoveries, long through) {
            return new TrimNote(
                    feed.identity(),
                    recoveries,
                    feed.layoutAt(through + 1).version(),
                    through,
                    floor,
                    lasts.entrySet().stream()
                            .map(last -> new LastChange(last.getKey(), last.getValue()))
                            .toList());
        }

        private void addToEarlierStreams(Position last, long[] layoutEnds) {
            for (int i = 0; i < layoutEnds.length && layoutEnds[i] < last.stamp(); i++) {
                lasts.merge(feed.streamOf(last.partition(), layoutEnds[i]), Position.endOf(layoutEnds[i]), LATER);
            }
        }

        private void add(Position change) {
            lasts.merge(feed.streamOf(change.partition(), change.stamp()), change, LATER);
        }
    }
}
