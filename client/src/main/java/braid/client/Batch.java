package braid.client;

import braid.model.Cursor;
import braid.model.HandOff;
import braid.model.Page;
import braid.model.PageReader;
import braid.model.Position;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The next changes of one stream, in order. It may have none, and then only moves the cursor or shows a hand-off. */
public final class Batch implements Iterable<Change> {
    private final Scan scan;
    private final int stream;
    private final long epoch;
    private final Position after;
    private final Page page;
    private final boolean endsSnapshot;
    private boolean handOffSeen;

    /** Only grows: the group forgets a skip that it has passed, and the worker may still go through this batch again. */
    private List<Position> skipped = List.of();

    Batch(Scan scan, int stream, long epoch, Position after, Page page, boolean endsSnapshot) {
        this.scan = scan;
        this.stream = stream;
        this.epoch = epoch;
        this.after = after;
        this.page = page;
        this.endsSnapshot = endsSnapshot;
    }

    /** Returns the stream's number, or for other readers what {@link braid.model.View#stream()} describes. */
    public int stream() {
        return stream;
    }

    /** Returns a cursor that resumes after this batch. At a hand-off it has arrived, but not passed. */
    public Cursor cursor() {
        return scan.cursorAt(stream, end(), page.lineage());
    }

    /** Returns the stamp up to which the stream is complete: no later batch has a change at or below it. */
    public long completeStamp() {
        return end().completeStamp();
    }

    /** Returns the hand-off that the stream has reached, if this batch shows one. See {@link Reader#pass}. */
    public @Nullable HandOff handOff() {
        handOffSeen = true;
        return page.handOff();
    }

    /**
     * Returns whether this is the mark after the last row of the stream's {@linkplain Start#snapshot() snapshot}. It has no changes. The
     * rows before it were the stream's keys as of its {@link #completeStamp()}.
     */
    public boolean endsSnapshot() {
        return endsSnapshot;
    }

    /** Returns the epoch under which a group's worker holds the stream, or 0 outside a group. */
    public long epoch() {
        return epoch;
    }

    public boolean isEmpty() {
        return !hasChangeAfter(after);
    }

    /** Returns the changes as objects, which may be kept and passed to other threads. */
    public List<Change> changes() {
        List<Change> changes = new ArrayList<>();
        Scan own = scan.with(new PageReader()).open(stream, page, after, skipped());
        while (own.next()) {
            changes.add(own.toChange());
        }
        return changes;
    }

    @Override
    public Iterator<Change> iterator() {
        return changes().iterator();
    }

    /** Returns the changes without allocating for each. Only for the thread that polls. */
    public Scan scan() {
        return scan.open(stream, page, after, skipped());
    }

    /** Scans from a position within the batch, in a buffer that the readers of one thread can share. An outsize page is not left in there. */
    public Scan scan(PageReader shared, Position from) {
        return scan.with(page.isOutsize() ? new PageReader() : shared).open(stream, page, from, skipped());
    }

    /** Returns the positions that the batch leaves out, since its group skips them. A skip can come while a worker has the batch in hand. */
    public synchronized List<Position> skipped() {
        List<Position> now = scan.skipsIn(page);
        if (!skipped.containsAll(now)) {
            skipped = Stream.concat(skipped.stream(), now.stream()).distinct().toList();
        }
        return skipped;
    }

    /** Returns the compressed page. What it holds up to {@link #after()} is not part of the batch. */
    public Page page() {
        return page;
    }

    /** Returns where the stream was before this batch. */
    public Position after() {
        return after;
    }

    Position end() {
        return holdsStream() ? page.from() : page.to();
    }

    boolean hasChangeAfter(Position position) {
        return hasChangeAfter(position, skipped());
    }

    /** Decompresses the page only if the position, or one to leave out, may lie inside it. */
    boolean hasChangeAfter(Position position, List<Position> leftOut) {
        if (page.changes() == 0 || !position.isBefore(page.to())) {
            return false;
        }
        // A run that crosses the page's start comes whole, and a prefix feed may keep only its part before there.
        boolean startsInRun = !scan.feed().prefixes().isEmpty()
                && page.from().completeStamp() < page.from().stamp();
        return (!startsInRun && leftOut.isEmpty() && !page.from().isBefore(position))
                || scan.with(new PageReader())
                        .open(stream, page, position, leftOut)
                        .next();
    }

    boolean holdsStream() {
        return page.handOff() != null;
    }

    boolean hasUnseenHandOff() {
        return holdsStream() && !handOffSeen;
    }
}
