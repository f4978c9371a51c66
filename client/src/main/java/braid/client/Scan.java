package braid.client;

import braid.model.ChangeDates;
import braid.model.ChangeFormat;
import braid.model.Cursor;
import braid.model.Dates;
import braid.model.Feed;
import braid.model.Lineage;
import braid.model.Page;
import braid.model.PageReader;
import braid.model.PartitionIds;
import braid.model.Position;
import braid.model.Stamps;
import braid.model.Table;
import java.time.Instant;
import java.util.List;

/** Steps through a batch with no allocation for each change. Its bytes last until the reader's next scan begins. */
public final class Scan {
    private final PageReader changes;
    private final Feed feed;
    private final boolean firstLayout;
    private volatile Dates dates = Dates.NONE;
    private volatile List<Cursor> skips = List.of();
    private List<Position> leftOut = List.of();
    private ChangeDates datesOfPage = ChangeDates.NONE;
    private Table table;
    private int stream;
    private Lineage lineage = Lineage.NONE;

    Scan(Feed feed, boolean firstLayout, PageReader changes) {
        this.firstLayout = firstLayout;
        this.changes = changes;
        this.feed = feed;
        this.table = feed.tables().get(0);
    }

    /** Returns another scan of the same reader, with this buffer. */
    Scan with(PageReader buffer) {
        return new Scan(feed, firstLayout, buffer);
    }

    Dates dates() {
        return dates;
    }

    void setDates(Dates latest) {
        dates = latest;
    }

    void setSkips(List<Cursor> changes) {
        skips = List.copyOf(changes);
    }

    /** Returns the positions of a page's changes that the reader's group skips. */
    List<Position> skipsIn(Page page) {
        List<Cursor> all = skips;
        return all.isEmpty()
                ? List.of()
                : all.stream()
                        .filter(skip -> skip.feedIdentity() == feed.identity()
                                && skip.lineage().isSameHistoryAs(page.lineage()))
                        .map(Cursor::position)
                        .filter(at -> page.from().isBefore(at) && !page.to().isBefore(at))
                        .toList();
    }

    Cursor cursorAt(int ofStream, Position position, Lineage ofHistory) {
        return new Cursor(feed.identity(), ofStream, position, ofHistory, firstLayout);
    }

    Scan open(int ofStream, Page page, Position after, List<Position> skipped) {
        leftOut = skipped;
        datesOfPage = page.dates();
        stream = ofStream;
        lineage = page.lineage();
        changes.open(page, after);
        return this;
    }

    /** Moves to the next change, or returns false after the last. */
    public boolean next() {
        while (changes.next()) {
            if (leftOut.isEmpty() || !leftOut.contains(changes.position())) {
                return true;
            }
        }
        return false;
    }

    /** Returns the key, value and headers, as places in an array. */
    public ChangeFormat bytes() {
        return changes.change();
    }

    public Table table() {
        int id = PartitionIds.table(changes.partition());
        if (table.id() != id) {
            table = feed.table(id);
        }
        return table;
    }

    public int partition() {
        return PartitionIds.partition(changes.partition());
    }

    /** Returns the table and the partition as one number; see {@link PartitionIds}. */
    public long partitionId() {
        return changes.partition();
    }

    public long sequence() {
        return changes.sequence();
    }

    public long stamp() {
        return changes.stamp();
    }

    /** Returns when the change was saved, in milliseconds since 1970. */
    public long millis() {
        long lead = datesOfPage.exceptions().isEmpty()
                ? Dates.leadAt(datesOfPage.shifts(), stamp())
                : datesOfPage.leadAt(table(), partition(), stamp());
        return Stamps.toMillis(stamp()) - lead;
    }

    /** Returns whether this is a row of a snapshot. Its stamp and its time are then the snapshot's. */
    public boolean isInSnapshot() {
        return lineage.isInSnapshot();
    }

    /** Returns a cursor that resumes right after this change. */
    public Cursor cursor() {
        return cursorAt(stream, changes.position(), lineage);
    }

    Change toChange() {
        ChangeFormat bytes = bytes();
        return new Change(
                table().name(),
                partition(),
                sequence(),
                stamp(),
                bytes.key(),
                bytes.value(),
                bytes.headers(),
                cursor(),
                bytes.hasKey(),
                bytes.hasTimestamp() ? Instant.ofEpochMilli(bytes.timestamp()) : null,
                Instant.ofEpochMilli(millis()));
    }

    Feed feed() {
        return feed;
    }
}
