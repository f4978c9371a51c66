package braid.latest;

import braid.model.Stamps;
import java.util.ArrayList;
import java.util.List;

/**
 * The stamps as of which snapshots of a table may be read in one shard. A {@link Rewrite} keeps every value that one of them
 * needs. They are spans, since a snapshot's stamp is chosen only once all its shards have made room for it.
 *
 * @param spans rising, and apart
 */
public record SnapshotPoints(List<Span> spans) {
    public static final SnapshotPoints NONE = new SnapshotPoints(List.of());

    /** Beyond this the nearest two become one, which only keeps more values. */
    private static final int MOST_SPANS = 16;

    /** The stamps from one to another, with both. */
    public record Span(long from, long through) {}

    public boolean contains(long stamp) {
        return hasAny(stamp, stamp + 1);
    }

    /** Returns up to where all stamps from this one on are points, or 0 if it is none. */
    public long endOfSpanAt(long stamp) {
        return spans.stream()
                .filter(span -> span.from <= stamp && stamp <= span.through)
                .mapToLong(Span::through)
                .max()
                .orElse(Stamps.NONE);
    }

    /** Adds a span that begins no earlier than any other. */
    public SnapshotPoints with(long from, long through) {
        List<Span> all = new ArrayList<>(spans);
        all.add(new Span(from, through));
        int nearest = all.size() - 1;
        for (int i = 1; i < all.size(); i++) {
            nearest = gapBefore(all, i) < gapBefore(all, nearest) ? i : nearest;
        }
        if (nearest > 0 && (all.size() > MOST_SPANS || gapBefore(all, nearest) <= 0)) {
            Span later = all.remove(nearest);
            Span earlier = all.get(nearest - 1);
            all.set(nearest - 1, new Span(earlier.from, Math.max(earlier.through, later.through)));
        }
        return new SnapshotPoints(all);
    }

    /** Gives up the points below a stamp. */
    public SnapshotPoints from(long stamp) {
        return new SnapshotPoints(spans.stream()
                .filter(span -> span.through >= stamp)
                .map(span -> new Span(Math.max(span.from, stamp), span.through))
                .toList());
    }

    /** Returns whether a point lies at or above one stamp, and below another. */
    boolean hasAny(long from, long until) {
        for (int i = 0; i < spans.size(); i++) {
            if (Math.max(from, spans.get(i).from) <= Math.min(until - 1, spans.get(i).through)) {
                return true;
            }
        }
        return false;
    }

    private static long gapBefore(List<Span> spans, int index) {
        return spans.get(index).from - spans.get(index - 1).through;
    }
}
