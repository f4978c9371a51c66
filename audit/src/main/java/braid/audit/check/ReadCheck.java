package braid.audit.check;

import braid.audit.check.History.Log;
import braid.audit.record.Event;
import braid.audit.record.Event.Finished;
import braid.audit.record.Event.Got;
import braid.audit.record.Event.Opened;
import braid.audit.record.Event.Reached;
import braid.audit.record.Event.Role;
import braid.audit.record.Event.Stream;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Walks every reader along the reference of each stream that it reads. */
final class ReadCheck {
    private static final Pattern CURSOR = Pattern.compile("[A-Za-z0-9_-]{48}");
    private static final int NOT_STARTED = -1;

    private record Walk(String reader, Stream stream) {}

    private final History history;
    private final Verdict verdict;
    private final Log whole;
    private final Map<Walk, Integer> nextIndexes = new HashMap<>();
    /** For each cursor that was returned, the index of the change that follows it. */
    private final Map<Stream, SortedMap<String, Integer>> cursors = new HashMap<>();
    /** For each reader, what it has got, by index in the whole feed. */
    private final Map<String, BitSet> seen = new HashMap<>();

    private final Map<List<?>, Got> lastOfKey = new HashMap<>();

    ReadCheck(History history, Verdict verdict) {
        this.history = history;
        this.verdict = verdict;
        this.whole = history.log(Stream.WHOLE);
    }

    void run() {
        for (Event event : history.events) {
            if (event instanceof Got got) {
                onGot(got);
            } else if (event instanceof Reached reached) {
                onCursor(reached.stream(), reached.cursor(), nextIndex(reached.reader(), reached.stream()));
            } else if (event instanceof Finished finished) {
                onFinished(finished);
            }
        }
        history.readers.values().forEach(this::checkComplete);
        cursors.forEach(this::checkCursorOrder);
    }

    private void onGot(Got got) {
        Opened opened = history.opened(got.reader());
        Promise promise = promiseTo(opened.role(), got.stream());
        int index = history.log(got.stream()).indexOf(got.content().id());
        int place = whole.indexOf(got.content().id());
        if (!verdict.expect(
                promise,
                index >= 0 && place >= 0 && isSame(got, whole.changes.get(place)),
                () -> got + " is not in the final read, or differs from it")) {
            return;
        }
        int next = nextIndex(got.reader(), got.stream());
        if (next == NOT_STARTED) {
            checkLatest(opened, got.stream(), index);
        } else {
            verdict.expect(
                    promise,
                    opened.role() == Role.GROUP ? index <= next : index == next,
                    () -> "expected index " + next + ", but " + got + " has index " + index + "; " + opened);
        }
        nextIndexes.put(
                new Walk(got.reader(), got.stream()),
                opened.role() == Role.GROUP ? Math.max(next, index + 1) : index + 1);
        if (got.offset() == Event.UNKNOWN) {
            onCursor(got.stream(), got.cursor(), index + 1);
        } else {
            verdict.expect(Promise.OFFSETS, got.offset() == index, () -> got + " has index " + index);
        }
        checkKeyOrder(got, place);
    }

    private Promise promiseTo(Role role, Stream stream) {
        return switch (role) {
            case RESUMED -> Promise.RESUME;
            case TIMED -> Promise.BY_TIME;
            case EARLIEST -> Promise.EARLIEST;
            case REFERENCE, FOLLOWER, EXACT_GROUP, GROUP, LATEST ->
                history.selections.contains(stream) ? Promise.SELECTION : Promise.NO_GAP;
        };
    }

    private static boolean isSame(Got a, Got b) {
        return a.content().equals(b.content())
                && a.partition() == b.partition()
                && a.sequence() == b.sequence()
                && a.time() == b.time();
    }

    private int nextIndex(String reader, Stream stream) {
        Integer next = nextIndexes.get(new Walk(reader, stream));
        if (next != null) {
            return next;
        }
        Opened opened = history.opened(reader);
        if (opened.role() == Role.TIMED) {
            return history.log(stream).countSavedBefore(Long.parseLong(opened.from()));
        }
        if (opened.role() != Role.RESUMED) {
            return opened.role() == Role.LATEST ? NOT_STARTED : 0;
        }
        // A cursor has no index only if the delivery that it came with has been reported already.
        return stream.kind() == Stream.Kind.TOPIC
                ? Integer.parseInt(opened.from())
                : cursorsOf(stream).getOrDefault(opened.from(), NOT_STARTED);
    }

    /** Judges first deliveries, over all of a reader's streams and workers. */
    private void checkKeyOrder(Got got, int place) {
        BitSet had = seen.computeIfAbsent(got.reader(), unused -> new BitSet());
        if (had.get(place)) {
            return;
        }
        had.set(place);
        // The reference readers take streams one after another, so only their order within each counts.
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

    private void checkLatest(Opened opened, Stream stream, int first) {
        Log log = history.log(stream);
        long missed = IntStream.range(0, first)
                .filter(index -> history.sentAt(log.idAt(index)) > opened.at())
                .count();
        verdict.expect(Promise.LATEST, missed == 0, () -> opened + " missed " + missed + " changes of " + stream);
    }

    private void onFinished(Finished finished) {
        Opened opened = history.opened(finished.reader());
        Log log = history.log(finished.stream());
        int next = nextIndex(finished.reader(), finished.stream());
        if (next == NOT_STARTED) {
            return;
        }
        long missed = IntStream.range(next, log.size())
                .filter(index -> history.acknowledgedAt(log.idAt(index)) < opened.askedAt())
                .count();
        verdict.expect(
                Promise.UNTIL_NOW,
                missed == 0,
                () -> opened + " ended before " + missed + " acknowledged changes of " + finished.stream());
    }

    private void checkComplete(Opened opened) {
        if (opened.role().getsEverything() && opened.role() != Role.REFERENCE) {
            int count = seen.getOrDefault(opened.reader(), new BitSet()).cardinality();
            Stream owed = history.selections.stream()
                    .filter(stream -> nextIndexes.containsKey(new Walk(opened.reader(), stream)))
                    .findAny()
                    .orElse(Stream.WHOLE);
            int size = history.log(owed).size();
            verdict.expect(
                    promiseTo(opened.role(), owed),
                    count == size,
                    () -> opened.reader() + " got " + count + " of " + size + " changes");
        }
    }

    private void onCursor(Stream stream, String cursor, int next) {
        verdict.expect(Promise.CURSORS, CURSOR.matcher(cursor).matches(), () -> "malformed: " + cursor);
        if (next != NOT_STARTED) {
            Integer known = cursorsOf(stream).putIfAbsent(cursor, next);
            verdict.expect(
                    Promise.RESUME,
                    known == null || known == next,
                    () -> cursor + " was given before index " + known + " and before " + next + " of " + stream);
        }
    }

    private void checkCursorOrder(Stream stream, SortedMap<String, Integer> sorted) {
        int last = 0;
        for (Map.Entry<String, Integer> cursor : sorted.entrySet()) {
            verdict.expect(
                    Promise.CURSORS,
                    cursor.getValue() >= last,
                    () -> cursor.getKey() + " sorts after a later cursor of " + stream);
            last = cursor.getValue();
        }
    }

    private SortedMap<String, Integer> cursorsOf(Stream stream) {
        return cursors.computeIfAbsent(stream, unused -> new TreeMap<>());
    }
}
