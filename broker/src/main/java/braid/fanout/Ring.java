package braid.fanout;

import static braid.model.Invariants.check;

import braid.model.Lineage;
import braid.model.Page;
import braid.model.Position;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive pages of one view: everything after {@link #start()}, up to {@link #head()}. */
final class Ring {
    private record Slot(Page page, long addedAt, int epochBefore) {}

    private final List<Slot> slots = new ArrayList<>(2);

    private Position start;
    private Position head;
    private long bytes;
    private int epochAtHead = Lineage.UNKNOWN_EPOCH;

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
        slots.add(new Slot(page, now, epochAtHead));
        epochAtHead = page.past(page.lineage()).leaderEpoch();
        head = page.to();
        bytes += page.weight();
    }

    /** Takes in a page that only confirms the head. */
    void confirm(Page page) {
        if (page.lineage().hasEpoch() && page.to().equals(head)) {
            epochAtHead = page.lineage().leaderEpoch();
        }
    }

    /** Returns the leader epoch at a position that the ring covers, as far as its pages tell. */
    int epochAt(Position position) {
        if (!position.isBefore(head)) {
            return epochAtHead;
        }
        Slot slot = slotAfter(position);
        return position.stamp() > slot.page.from().stamp() ? slot.page.lineage().leaderEpoch() : slot.epochBefore;
    }

    /** Returns the page that continues from a position that the ring covers, or null at its head. */
    @Nullable
    Page after(Position position) {
        return position.isBefore(head) ? slotAfter(position).page : null;
    }

    @Nullable
    Page newest() {
        return slots.isEmpty() ? null : slots.get(slots.size() - 1).page;
    }

    private Slot slotAfter(Position position) {
        int low = 0;
        int high = slots.size() - 1;
        for (int probe = high - 1; low < high; probe = (low + high) / 2) { // Nearly always it is the newest.
            if (position.isBefore(slots.get(probe).page.to())) {
                high = probe;
            } else {
                low = probe + 1;
            }
        }
        return slots.get(low);
    }

    /** Drops the oldest pages while they are too many or too old, but none that ends after {@code last}. */
    void dropThrough(Position last, long maxBytes, long addedBefore) {
        int dropped = 0;
        for (; dropped < slots.size(); dropped++) {
            Slot oldest = slots.get(dropped);
            if (last.isBefore(oldest.page.to()) || (bytes <= maxBytes && oldest.addedAt >= addedBefore)) {
                break;
            }
            start = oldest.page.to();
            bytes -= oldest.page.weight();
        }
        slots.subList(0, dropped).clear();
    }
}
