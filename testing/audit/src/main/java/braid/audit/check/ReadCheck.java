package braid.audit.check;

import braid.audit.check.Place.Standing;
import braid.audit.check.RecordedHistory.Log;
import braid.audit.record.Event;
import braid.audit.record.Event.Acknowledged;
import braid.audit.record.Event.Finished;
import braid.audit.record.Event.Got;
import braid.audit.record.Event.Opened;
import braid.audit.record.Event.Reached;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Stopped;
import braid.audit.record.Event.Stream;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Walks every reader along the reference of each stream that it reads. A reader may leave the reference only within a
 * span that was given up. It is then <em>astray</em>, and must be stopped before it gets anything newer.
 */
final class ReadCheck {
    private final RecordedHistory history;
    private final Verdict verdict;
    private final GivenUp givenUp;
    private final Log whole;
    private final CursorCheck cursors;
    private final Map<String, Map<Stream, Place>> places = new HashMap<>();
    /** For each reader, what it has got, by index in the whole feed. */
    private final Map<String, BitSet> seen = new HashMap<>();

    private final Map<List<?>, Got> lastOfKey = new HashMap<>();
    private final Map<List<?>, Long> lastSequences = new HashMap<>();
    private final Set<String> stoppedReaders = new HashSet<>();
    private final Set<String> groupsWithLostChanges = new HashSet<>();
    private final Set<String> strayedGroups = new HashSet<>();
    private final Set<List<?>> lossyPartitions = new HashSet<>();
    /** The latest time so far, for the events that have none. */
    private long now;

    ReadCheck(RecordedHistory history, Verdict verdict) {
        this.history = history;
        this.verdict = verdict;
        this.givenUp = history.givenUp;
        this.whole = history.log(Stream.WHOLE);
        this.cursors = new CursorCheck(history, verdict);
        history.sent.forEach((id, write) -> {
            Acknowledged answer = history.acknowledged.get(id);
            if (answer != null && whole.indexOf(id) < 0) {
                lossyPartitions.add(List.of(write.content().table(), answer.partition()));
            }
        });
    }

    void run() {
        for (Event event : history.events) {
            if (event instanceof Opened opened) {
                now = Math.max(now, opened.at());
            } else if (event instanceof Got got) {
                now = Math.max(now, got.at());
                onGot(withSavedTime(got));
            } else if (event instanceof Reached reached) {
                onReached(reached);
            } else if (event instanceof Finished finished) {
                onFinished(finished);
            } else if (event instanceof Stopped stopped && stoppedReaders.add(stopped.reader())) {
                onStopped(stopped);
            }
        }
        history.readers.values().forEach(this::checkComplete);
        cursors.checkOrder();
    }

    /** A Kafka record that has its producer's timestamp hides when it was saved. The final read shows it, if it was kept. */
    private Got withSavedTime(Got got) {
        if (!history.hasOwnTimestamp(got)) {
            return got;
        }
        int place = whole.indexOf(got.content().id());
        boolean isKept = place >= 0
                && whole.changes.get(place).sequence() == got.sequence()
                && !(givenUp.covers(got.at()) && givenUp.savedAt(whole.timeAt(place)) > givenUp.until());
        return got.withTime(isKept ? whole.timeAt(place) : givenUp.zeroTime() + Math.min(got.at(), givenUp.until()));
    }

    private void onGot(Got got) {
        Opened opened = history.opened(got.reader());
        Place before = placeOf(opened, got.stream());
        int index = history.log(got.stream()).indexOf(got.content().id());
        int place = whole.indexOf(got.content().id());
        boolean isKept = index >= 0 && place >= 0 && isSame(got, whole.changes.get(place));
        if (before.isAstray()) {
            verdict.expect(
                    Promise.LOSS_IS_TOLD,
                    opened.askedAt() <= givenUp.over() && !isFromAfterLoss(got),
                    () -> got + " follows changes that were given up; " + opened);
            noteCursor(got, Place.ASTRAY);
            return;
        }
        long passed = isKept ? countPassedOver(opened, got.stream(), before, index) : 0;
        if ((!isKept || passed > 0) && mayStray(opened, got, before)) {
            stray(opened, got, isKept ? place : -1);
            return;
        }
        Promise promise = promiseTo(opened.role(), got.stream(), before);
        if (!verdict.expect(promise, isKept, () -> got + " is not in the final read, or differs from it")) {
            return;
        }
        boolean mayRepeat = opened.role() == Role.GROUP;
        verdict.expect(
                promise,
                passed == 0 || (passed < 0 && mayRepeat),
                () -> "%s has index %d, and passes over %d changes from %s; %s"
                        .formatted(got, index, passed, before, opened));
        Place after = placeAt(opened, got.stream(), index + 1);
        placesOf(got.reader()).put(got.stream(), mayRepeat && passed < 0 ? before : after);
        noteCursor(got, after);
        checkKeyOrder(got, place);
        if (isAmongTrimmed(opened)) {
            checkPartitionIsUnbroken(got);
        }
    }

    /** Shards that lost nothing go on until the recovery, and so may a stream that has only their partitions by then. */
    private boolean isFromAfterLoss(Got got) {
        boolean lostSome = lossyPartitions.contains(List.of(got.content().table(), got.partition()));
        return givenUp.savedAt(got.time()) > (lostSome ? givenUp.until() : givenUp.over())
                || history.sentAt(got.content().id()) > givenUp.done();
    }

    /** Counts the changes that are owed before this index. The count is negative for a repeat. */
    private long countPassedOver(Opened opened, Stream stream, Place place, int index) {
        if (place.isStarted() && !(isAmongTrimmed(opened) && index > place.next())) {
            return (long) index - place.next();
        }
        Log log = history.log(stream);
        return IntStream.range(Math.max(0, place.next()), index)
                .filter(earlier -> isOwedFromStart(opened, log.idAt(earlier)))
                .count();
    }

    /** Shards are trimmed to different points, so a reader from earliest gets some changes that are past retention. */
    private boolean isAmongTrimmed(Opened opened) {
        return opened.role() == Role.EARLIEST && history.retentionMillis.isPresent();
    }

    /** Whatever a reader from earliest may pass over, it is never in the middle of a partition. */
    private void checkPartitionIsUnbroken(Got got) {
        Long last = lastSequences.put(List.of(got.reader(), got.content().table(), got.partition()), got.sequence());
        boolean hasWholePartitions =
                got.stream().kind() != Stream.Kind.STREAM && got.stream().kind() != Stream.Kind.PREFIX_FEED;
        verdict.expect(
                Promise.EARLIEST,
                last == null || !hasWholePartitions || got.sequence() == last + 1,
                () -> got + " follows sequence number " + last);
    }

    private boolean isOwedFromStart(Opened opened, int id) {
        return opened.role() == Role.EARLIEST
                ? !history.mayHaveExpired(id, opened.at())
                : history.sentAt(id) > opened.at();
    }

    private boolean mayStray(Opened opened, Got got, Place before) {
        return opened.askedAt() <= givenUp.over()
                && (givenUp.covers(givenUp.savedAt(got.time()))
                        || (strayedGroups.contains(got.reader()) && !isFromAfterLoss(got)))
                && hasAllBefore(givenUp.from(), got.stream(), before.next());
    }

    /** A group's checkpoints can be given up too. It then goes on from older ones, so it keeps its last sound place. */
    private void stray(Opened opened, Got got, int placeIfKept) {
        if (opened.role() == Role.GROUP) {
            strayedGroups.add(got.reader());
            if (whole.indexOf(got.content().id()) < 0) {
                groupsWithLostChanges.add(got.reader());
            }
            if (placeIfKept >= 0) {
                seenBy(got.reader()).set(placeIfKept);
            }
        } else {
            placesOf(got.reader()).put(got.stream(), Place.ASTRAY);
        }
        noteCursor(got, Place.ASTRAY);
    }

    private void noteCursor(Got got, Place after) {
        if (got.offset() == Event.UNKNOWN) {
            cursors.onCursor(got.stream(), got.cursor(), after);
        } else {
            cursors.onOffset(got, after);
        }
    }

    private void onReached(Reached reached) {
        Opened opened = history.opened(reached.reader());
        Place place = placeOf(opened, reached.stream());
        if (place.isAstray()) {
            verdict.expect(
                    Promise.LOSS_IS_TOLD,
                    opened.askedAt() <= givenUp.over(),
                    () -> opened + " was served, though it follows changes that were given up");
        } else {
            place = placeAt(opened, reached.stream(), place.next());
            placesOf(reached.reader()).put(reached.stream(), place);
        }
        if (!isAmongTrimmed(opened)) {
            cursors.onCursor(reached.stream(), reached.cursor(), place);
        }
    }

    private void onStopped(Stopped stopped) {
        Map<Stream, Place> all = placesOf(stopped.reader());
        if (all.isEmpty()) {
            all.put(stopped.stream(), placeOf(history.opened(stopped.reader()), stopped.stream()));
        }
        if (strayedGroups.contains(stopped.reader())) {
            all = Map.of(stopped.stream(), Place.ASTRAY);
        }
        new StopCheck(history, verdict).check(stopped, all);
    }

    private Promise promiseTo(Role role, Stream stream, Place place) {
        Promise noGap = history.selections.contains(stream) ? Promise.SELECTION : Promise.NO_GAP;
        return switch (role) {
            case RESUMED -> Promise.RESUME;
            case TIMED -> Promise.BY_TIME;
            case EARLIEST -> Promise.EARLIEST;
            case LATEST -> place.isStarted() ? noGap : Promise.LATEST;
            case REFERENCE, FOLLOWER, EXACT, GROUP -> noGap;
        };
    }

    private static boolean isSame(Got a, Got b) {
        return a.content().equals(b.content())
                && a.partition() == b.partition()
                && a.sequence() == b.sequence()
                && a.time() == b.time();
    }

    private Place placeOf(Opened opened, Stream stream) {
        Place known = placesOf(opened.reader()).get(stream);
        if (known != null) {
            return known;
        }
        return switch (opened.role()) {
            case RESUMED -> cursors.placeOf(stream, opened.from());
            case TIMED -> placeAt(opened, stream, history.countShownBefore(stream, Long.parseLong(opened.from())));
            case LATEST -> placeAt(opened, stream, Place.NOT_STARTED);
            case EARLIEST -> placeAt(opened, stream, isAmongTrimmed(opened) ? Place.NOT_STARTED : 0);
            case REFERENCE, FOLLOWER, EXACT, GROUP -> placeAt(opened, stream, 0);
        };
    }

    /** Returns the place that a reader has just reached. */
    private Place placeAt(Opened opened, Stream stream, int next) {
        boolean hasNewer = now > givenUp.over()
                && next > 0
                && givenUp.savedAt(history.log(stream).timeAt(next - 1)) > givenUp.over();
        boolean atRisk =
                givenUp.overlaps(opened.askedAt(), now) && hasAllBefore(givenUp.complete(), stream, next) && !hasNewer;
        return new Place(next, atRisk ? Standing.AT_RISK : Standing.SAFE);
    }

    private boolean hasAllBefore(long at, Stream stream, int next) {
        Log log = history.log(stream);
        return next == Place.NOT_STARTED || next == log.size() || givenUp.savedAt(log.timeAt(next)) >= at;
    }

    /** Judges first deliveries, over all of a reader's streams and workers. */
    private void checkKeyOrder(Got got, int place) {
        BitSet had = seenBy(got.reader());
        if (had.get(place)) {
            return;
        }
        had.set(place);
        // The reference readers take streams one by one, so only their order within each counts.
        boolean byStream = history.opened(got.reader()).role() == Role.REFERENCE;
        Got previous = lastOfKey.put(
                List.of(
                        got.reader(),
                        byStream ? got.stream() : Stream.WHOLE,
                        got.content().table(),
                        got.content().key()),
                got);
        verdict.expect(
                Promise.KEY_ORDER,
                previous == null || whole.indexOf(previous.content().id()) < place,
                () -> got + " came after " + previous);
    }

    private void onFinished(Finished finished) {
        Opened opened = history.opened(finished.reader());
        Log log = history.log(finished.stream());
        Place place = placeOf(opened, finished.stream());
        if (place.isAstray()) {
            return;
        }
        long missed = IntStream.range(Math.max(0, place.next()), log.size())
                .map(log::idAt)
                .filter(id -> history.acknowledgedAt(id) < opened.askedAt())
                .filter(id -> (place.isStarted() && !isAmongTrimmed(opened)) || isOwedFromStart(opened, id))
                .count();
        verdict.expect(
                Promise.UNTIL_NOW,
                missed == 0,
                () -> opened + " ended before " + missed + " acknowledged changes of " + finished.stream());
    }

    private void checkComplete(Opened opened) {
        if (!opened.role().getsEverything() || opened.role() == Role.REFERENCE) {
            return;
        }
        Map<Stream, Place> all = placesOf(opened.reader());
        boolean isStopped = stoppedReaders.contains(opened.reader());
        if (all.values().stream().anyMatch(Place::isAstray) || groupsWithLostChanges.contains(opened.reader())) {
            verdict.expect(
                    Promise.LOSS_IS_TOLD,
                    isStopped,
                    () -> opened.reader() + " got changes that were given up, and no error");
        } else if (!isStopped) {
            int count = seenBy(opened.reader()).cardinality();
            Stream owed = history.selections.stream()
                    .filter(all::containsKey)
                    .findAny()
                    .orElse(Stream.WHOLE);
            int size = history.log(owed).size();
            verdict.expect(
                    promiseTo(opened.role(), owed, placeOf(opened, owed)),
                    count == size,
                    () -> opened.reader() + " got " + count + " of " + size + " changes");
        }
    }

    private Map<Stream, Place> placesOf(String reader) {
        return places.computeIfAbsent(reader, unused -> new HashMap<>());
    }

    private BitSet seenBy(String reader) {
        return seen.computeIfAbsent(reader, unused -> new BitSet());
    }
}
