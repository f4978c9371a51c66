package braid.audit.check;

import braid.audit.record.Event.Got;
import braid.audit.record.Event.Stream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Notes the place of every cursor and Kafka offset that was given out, and checks that each has only one. */
final class CursorCheck {
    /** Earlier releases gave 48 characters. */
    private static final Pattern CURSOR = Pattern.compile("[A-Za-z0-9_-]{48}|[A-Za-z0-9_-]{64}");

    /** Each forced recovery or restore makes offsets jump by at least this much, which is more than any stream of a run holds. */
    private static final long LEAST_JUMP = 10_000_000_000_000L;

    private static final long LARGEST_IN_JAVASCRIPT = 1L << 53;

    private record Offset(Stream stream, long offset) {}

    private final RecordedHistory history;
    private final Verdict verdict;
    private final Map<Stream, SortedMap<String, Place>> cursors = new HashMap<>();
    private final Map<Offset, Place> offsets = new HashMap<>();
    private final Map<Offset, Got> records = new HashMap<>();

    /** For each stream, the amounts by which its offsets have exceeded its places. */
    private final Map<Stream, Set<Long>> jumps = new HashMap<>();

    /** That of the changes which were saved once the loss was over. */
    private final Map<Stream, Long> lastJumps = new HashMap<>();

    CursorCheck(RecordedHistory history, Verdict verdict) {
        this.history = history;
        this.verdict = verdict;
    }

    /** A cursor has no place only if the delivery that it came with has been reported already. */
    Place placeOf(Stream stream, String from) {
        Place unknown = new Place(Place.NOT_STARTED, Place.Standing.SAFE);
        return stream.kind() == Stream.Kind.TOPIC && !from.isEmpty()
                ? offsets.getOrDefault(new Offset(stream, Long.parseLong(from)), unknown)
                : cursorsOf(stream).getOrDefault(from, unknown);
    }

    void onCursor(Stream stream, String cursor, Place place) {
        verdict.expect(Promise.CURSORS, CURSOR.matcher(cursor).matches(), () -> "malformed: " + cursor);
        if (place.isStarted() || place.isAstray()) {
            Place known = cursorsOf(stream).merge(cursor, place, CursorCheck::earlierUnlessAstray);
            verdict.expect(
                    Promise.RESUME,
                    !known.isSafe() || !place.isSafe() || known.equals(place),
                    () -> cursor + " was given at " + known + " and at " + place + " of " + stream);
        }
    }

    /** Takes a Kafka record, and the place after it. */
    void onOffset(Got got, Place place) {
        offsets.merge(new Offset(got.stream(), got.offset() + 1), place, CursorCheck::earlierUnlessAstray);
        Got first = records.computeIfAbsent(new Offset(got.stream(), got.offset()), unused -> got);
        verdict.expect(
                Promise.OFFSETS,
                first.content().equals(got.content()),
                () -> "one offset names " + first + " and " + got);
        if (place.isSafe()) {
            long jump = got.offset() + 1 - place.next();
            verdict.expect(
                    Promise.OFFSETS,
                    history.givenUp.happened() ? isJumpOfTheLoss(got, jump) : jump == 0,
                    () -> got + " is just before " + place);
        }
    }

    private boolean isJumpOfTheLoss(Got got, long jump) {
        Set<Long> known = jumps.computeIfAbsent(got.stream(), unused -> new HashSet<>(Set.of(0L)));
        known.add(jump);
        boolean isAfterTheLoss = history.sentAt(got.content().id()) > history.givenUp.over();
        return jump >= 0
                && got.offset() < LARGEST_IN_JAVASCRIPT
                && known.stream().allMatch(other -> other == jump || Math.abs(other - jump) >= LEAST_JUMP)
                && (!isAfterTheLoss || lastJumps.computeIfAbsent(got.stream(), unused -> jump) == jump);
    }

    /** Cursors of two formats need not sort together. */
    void checkOrder() {
        Map<List<?>, Integer> lastIndexes = new HashMap<>();
        cursors.forEach((stream, sorted) -> sorted.forEach((cursor, place) -> {
            if (place.isSafe()) {
                Integer last = lastIndexes.put(List.of(stream, cursor.length()), place.next());
                verdict.expect(
                        Promise.CURSORS,
                        last == null || last <= place.next(),
                        () -> cursor + " sorts after a later cursor of " + stream);
            }
        }));
    }

    private static Place earlierUnlessAstray(Place earlier, Place later) {
        return later.isAstray() ? later : earlier;
    }

    private SortedMap<String, Place> cursorsOf(Stream stream) {
        return cursors.computeIfAbsent(stream, unused -> new TreeMap<>());
    }
}
