package braid.fanout;

import static braid.model.Invariants.check;

import braid.model.Page;
import braid.model.Position;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Consecutive pages of one view: everything after {@link #start()}, up to {@link #head()}. */
final class Ring {
    private record Slot(Page page, long addedAt) {}

    /** By each page's end. */
    private final NavigableMap<Position, Slot> slots = new TreeMap<>();

    private Position start;
    private Position head;
    private long bytes;

    Ring(Position start) {
        this.start = start;
        this.head = start;
    }

    Position start() {
        return start;
    }

    Position head() {
        return head;
    }

    long bytes() {
        return bytes;
    }

    boolean covers(Position position) {
        return !position.isBefore(start) && !head.isBefore(position);
    }

    void add(Page page, long now) {
        check(!head.isBefore(page.from()) && head.isBefore(page.to()), "A page does not follow on", head, page);
        slots.put(page.to(), new Slot(page, now));
        head = page.to();
        bytes += page.weight();
    }

    /** Returns the page that continues from a position that the ring covers, or null at its head. */
    @Nullable
    Page after(Position position) {
        Map.Entry<Position, Slot> next = slots.higherEntry(position);
        return next == null ? null : next.getValue().page;
    }

    /** Drops the oldest pages while they are too many or too old, but none that ends after {@code keepAfter}. */
    void trim(long maxBytes, long addedBefore, Position keepAfter) {
        for (var oldest = slots.firstEntry(); oldest != null; oldest = slots.firstEntry()) {
            if (keepAfter.isBefore(oldest.getKey())
                    || (bytes <= maxBytes && oldest.getValue().addedAt >= addedBefore)) {
                return;
            }
            slots.pollFirstEntry();
            start = oldest.getKey();
            bytes -= oldest.getValue().page.weight();
        }
    }
}
