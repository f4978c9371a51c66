package braid.latest;

import braid.model.Stamps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The stamps as of which snapshots of a table may be read in one shard. A {@link Rewrite} keeps every value that one of them
 * needs. A snapshot has one point, but takes a span until all its shards have made room for it.
 *
 * @param spans rising, and apart
 */
public record SnapshotPoints(List<Span> spans) {
    public static final SnapshotPoints NONE = new SnapshotPoints(List.of());

    /** Beyond this the nearest two become one, which only keeps more values. */
    private static final int MOST_SPANS = 256;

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

    public SnapshotPoints with(long from, long through) {
        List<Span> all = new ArrayList<>(spans);
        all.add(new Span(from, through));
        all.sort(Comparator.comparingLong(Span::from));
        while (all.size() > 1) {
            int nearest = 1;
            for (int i = 2; i < all.size(); i++) {
                nearest = gapBefore(all, i) < gapBefore(all, nearest) ? i : nearest;
            }
            if (all.size() <= MOST_SPANS && gapBefore(all, nearest) > 0) {
                break;
            }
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
        int low = 0;
        for (int high = spans.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (spans.get(middle).through < from) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < spans.size() && Math.max(from, spans.get(low).from) < until;
    }

    private static long gapBefore(List<Span> spans, int index) {
        return spans.get(index).from - spans.get(index - 1).through;
    }
}
