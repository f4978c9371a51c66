package braid.simulation.check;

import static braid.protocol.KafkaProtocol.LEAST_JUMP;
import static braid.protocol.KafkaProtocol.SHIFT_STEP;
import static braid.simulation.check.Promises.require;

import braid.model.Feed;
import braid.model.Position;
import braid.model.View;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one Kafka consumer was given of one partition. A record's offset, less its era, must be the number of saved
 * changes before it in its stream of the first layout. A consumer that got anything else must have met a loss, and be told.
 */
public final class PartitionReading {
    private record Delivery(long offset, Write write, long sequence) {}

    /** An offset that the consumer was told is the end, and when it had begun that fetch. */
    private record End(long offset, long fetchedAt) {}

    final int feed;

    private final ClientHistory history;
    private final String reader;
    private final int stream;
    private final long openedAt;
    private final List<Delivery> delivered = new ArrayList<>();
    private final Set<End> ends = new LinkedHashSet<>();
    private long highestEnd;
    private long fetchedAt;
    private long skippedOffsets;
    private long refusedOffset = -1;
    private int trimmableAtRefusal;
    private boolean abandoned;
    private Predicate<Write> mayPassOver = write -> true;
    private Predicate<Write> mayGet = write -> true;

    PartitionReading(ClientHistory history, String reader, int feed, int stream) {
        this.history = history;
        this.reader = reader;
        this.feed = feed;
        this.stream = stream;
        this.openedAt = history.now();
        this.fetchedAt = openedAt;
    }

    /** The consumer asked for the beginning, when retention can have taken only the run's first so many writes. */
    public void startsAtEarliest(int trimmableWrites) {
        mayPassOver = write -> write.id < trimmableWrites;
    }

    /** The consumer asked for the end, and has just been told. */
    public void startsAtLatest() {
        long now = history.now();
        mayPassOver = write -> write.sentAt < now;
        mayGet = write -> write.acknowledgedAt > openedAt;
    }

    /** The consumer was given its offset for a cursor or a time. */
    public void startsAfter(Position position) {
        mayPassOver = write -> !position.isBefore(write.position());
        mayGet = mayPassOver.negate();
    }

    /** The consumer was due {@code due}, and got a record with this offset and this sequence number in its header. */
    public void onRecord(long due, long offset, Write write, long sequence) {
        long skipped = offset % SHIFT_STEP - due % SHIFT_STEP;
        boolean crossesEra = history.loss() != null && offset - skipped - due >= LEAST_JUMP;
        boolean mayCrossGap = history.loss() != null && history.hasMoves() && skipped > 0;
        require((offset - skipped == due || crossesEra) && (skipped == 0 || mayCrossGap), "Offsets skip", this, offset);
        skippedOffsets += skipped;
        delivered.add(new Delivery(offset, write, sequence));
    }

    /** The consumer is about to fetch. */
    public void onFetching() {
        fetchedAt = history.now();
    }

    /** A fetch gave this high watermark. */
    public void onEnd(long end) {
        highestEnd = Math.max(highestEnd, end % SHIFT_STEP);
        if (end >= 0) {
            ends.add(new End(end, fetchedAt));
        }
    }

    /** The consumer got the final error for an offset, when retention can have taken only the first so many writes. */
    public void onRefused(long offset, int trimmableWrites) {
        refusedOffset = offset;
        trimmableAtRefusal = trimmableWrites;
    }

    public void onAbandoned() {
        abandoned = true;
    }

    /** Returns whether it began before a restore that left no trace, of which offsets say nothing. */
    public boolean spansARestore() {
        Loss loss = history.loss();
        return loss != null && loss.isTraceless() && !loss.hasEndedBefore(openedAt);
    }

    /** Returns whether a consumer at an offset is past all that is known to be saved, and holds nothing that was lost. */
    public boolean isCaughtUp(Feed whole, long offset) {
        List<Write> saved = history.savedIn(whole, viewIn(whole));
        return offset >= 0 && offset % SHIFT_STEP >= saved.size() && firstStray(whole, saved) == null;
    }

    @Override
    public String toString() {
        return "%s of Kafka partition %d of feed %d".formatted(reader, stream, feed);
    }

    void verify(Feed whole) {
        List<Write> saved = history.savedIn(whole, viewIn(whole));
        Loss loss = history.loss();
        require(skippedOffsets <= inheritedIn(whole), "Offsets skip", this, skippedOffsets);
        Delivery stray = firstStray(whole, saved);
        if (stray == null) {
            if (loss == null) {
                verifyStart(saved);
                verifyEnds(saved);
                require(
                        highestEnd <= saved.size() + unplacedIn(whole),
                        "An end is beyond the last change",
                        this,
                        highestEnd);
            }
            // An offset is the count before a change, and changes of unknown place may come before that one.
            boolean mayBeTrimmed = saved.stream()
                            .skip(Math.max(0, refusedOffset - unplacedIn(whole)))
                            .anyMatch(write -> write.id < trimmableAtRefusal)
                    || (trimmableAtRefusal > 0 && unplacedIn(whole) > 0);
            require(refusedOffset < 0 || loss != null || mayBeTrimmed, "An offset expired though it was kept", this);
            return;
        }
        require(loss != null, "A record has the wrong offset", this, stray);
        require(
                refusedOffset >= 0 || abandoned || spansARestore(),
                "A consumer of lost changes was not told",
                this,
                stray);
        require(
                delivered.get(delivered.size() - 1).offset / SHIFT_STEP == stray.offset / SHIFT_STEP,
                "A consumer went on from lost changes to a new era",
                this,
                stray);
    }

    private void verifyStart(List<Write> saved) {
        int first = delivered.isEmpty() ? -1 : saved.indexOf(delivered.get(0).write);
        if (first >= 0) {
            require(mayGet.test(saved.get(first)), "A consumer began too early", this, saved.get(first));
            saved.subList(0, first)
                    .forEach(write -> require(mayPassOver.test(write), "A start skipped a change", this, write));
        }
    }

    private void verifyEnds(List<Write> saved) {
        for (End end : ends) {
            saved.stream()
                    .skip(end.offset % SHIFT_STEP)
                    .forEach(write -> require(
                            write.acknowledgedAt >= end.fetchedAt, "A false end hid a change", this, end, write));
        }
    }

    /** Returns the first record that is not where the saved changes have it. */
    private @Nullable Delivery firstStray(Feed whole, List<Write> saved) {
        long unplaced = unplacedIn(whole) + inheritedIn(whole);
        int last = -1;
        for (Delivery each : delivered) {
            if (each.write.position == null && !each.write.lost) {
                continue; // Retention took it before any reader with cursors had seen it.
            }
            int index = last >= 0 && last + 1 < saved.size() && saved.get(last + 1) == each.write
                    ? last + 1
                    : saved.indexOf(each.write);
            long unknownBefore = each.offset % SHIFT_STEP - index;
            if (index < 0
                    || (last >= 0 && index != last + 1)
                    || unknownBefore < 0
                    || unknownBefore > unplaced
                    || each.sequence != each.write.position().sequence()) {
                return each;
            }
            last = index;
        }
        return null;
    }

    /** Counts the writes that may be in the partition, though nobody has said where. A whole reading leaves none. */
    private long unplacedIn(Feed whole) {
        return history.writes().stream()
                .filter(write -> write.position == null && !write.lost && history.mayBeUnread(write))
                .filter(write -> ClientHistory.isInPartitions(write, 0, whole, viewIn(whole)))
                .count();
    }

    /** Counts the lost writes that may have kept their offsets. */
    private long inheritedIn(Feed whole) {
        return history.writes().stream()
                .filter(write ->
                        history.mayBeInherited(write) && ClientHistory.isInPartitions(write, 0, whole, viewIn(whole)))
                .count();
    }

    private View viewIn(Feed whole) {
        return new View(feed, whole.identity(), whole.isPinned() ? View.partition(stream) : stream, true);
    }
}
