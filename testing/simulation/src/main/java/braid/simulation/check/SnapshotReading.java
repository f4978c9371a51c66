package braid.simulation.check;

import static braid.simulation.check.Promises.require;

import braid.model.Cursor;
import braid.model.Feed;
import braid.model.Header;
import braid.model.Position;
import braid.model.View;
import braid.wire.Bytes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What one consumer has had of one view from a snapshot on, over all its resumptions. It is checked against a plain model: apply the
 * saved writes up to the snapshot's stamp to a map, and then deliver the later ones.
 */
public final class SnapshotReading {
    private record Key(long partition, Bytes bytes) {
        static Key of(Write write) {
            return new Key(write.partition, write.key());
        }
    }

    private final ClientHistory history;
    private final View view;
    private final long point;
    private final long askedAt;

    /** Rows, and then changes. */
    private final TreeMap<Position, Write> delivered = new TreeMap<>();

    private Position position;

    /** Begins at the cursor of a snapshot that was asked for at a {@linkplain #moment moment}. */
    public SnapshotReading(ClientHistory history, View view, Cursor start, long askedAt) {
        require(start.isInSnapshot(), "A snapshot begins outside itself", start.position());
        this.history = history;
        this.view = view;
        this.point = start.lineage().snapshotStamp();
        this.askedAt = askedAt;
        this.position = start.position();
    }

    public static long moment(ClientHistory history) {
        return history.now();
    }

    /** The consumer has gone back to an earlier cursor, and has undone what came after it. */
    public void onResumed(Cursor cursor) {
        position = cursor.position();
        delivered.tailMap(position, false).clear();
    }

    public void onChange(Cursor cursor, Bytes key, @Nullable Bytes value, List<Header> headers) {
        Position at = cursor.position();
        require(position.isBefore(at), "A snapshot's reader went back", position, at);
        require(
                cursor.isInSnapshot() ? at.stamp() == point : isComplete(),
                "A change is on the wrong side of the mark",
                at,
                point);
        delivered.put(
                at,
                cursor.isInSnapshot()
                        ? history.identify(key, value, headers)
                        : history.identify(at, key, value, headers));
        position = at;
    }

    public void onBatchEnd(Cursor cursor, boolean isMark) {
        require(
                isMark == (!isComplete() && !cursor.isInSnapshot()),
                "The mark is not where the snapshot ends",
                position,
                cursor.position());
        require(
                !isMark || cursor.position().equals(Position.endOf(point)),
                "The mark is not at the snapshot's stamp",
                cursor.position());
        position = cursor.position();
    }

    public boolean isComplete() {
        return position.completeStamp() >= point;
    }

    /**
     * Checks all that needs hindsight.
     *
     * @param isAccepted whether the cluster has gone on from its last cursor after the faults. If not, a loss may have taken what it read
     */
    public void verify(Feed feed, boolean isAccepted) {
        Loss loss = history.loss();
        if (loss == null || isAccepted) {
            verifyRows(feed, loss);
            List<Write> later = history.savedIn(feed, view).stream()
                    .filter(write -> write.position().stamp() > point && !position.isBefore(write.position()))
                    .toList();
            List<Write> got =
                    List.copyOf(delivered.tailMap(Position.endOf(point)).values());
            require(
                    got.equals(later),
                    "The changes after a snapshot are not those that were saved",
                    view,
                    point,
                    got,
                    later);
        }
    }

    private void verifyRows(Feed feed, @Nullable Loss loss) {
        Map<Key, Write> model = new HashMap<>();
        for (Write write : history.savedIn(feed, View.of(feed, View.WHOLE_FEED))) {
            if (!ClientHistory.isInPartitions(write, point, feed, view)) {
                continue;
            }
            if (write.position().stamp() <= point) {
                model.put(Key.of(write), write);
            } else {
                boolean isNews =
                        askedAt < write.acknowledgedAt || (loss != null && loss.voidsAcknowledgement(write, askedAt));
                require(isNews, "A snapshot is older than a write that was acknowledged before it", write, point);
            }
        }
        Set<Key> keys = new HashSet<>();
        delivered.headMap(Position.endOf(point)).forEach((at, row) -> {
            require(
                    keys.add(Key.of(row)) && row.value() != null,
                    "A snapshot has a delete, or a key twice",
                    row,
                    point);
            verifyRow(at, row, model.remove(Key.of(row)), feed);
        });
        // A write that nobody has seen at its position may have replaced a value. If that was a put, its row comes
        // later.
        history.writes().stream()
                .filter(write -> write.position == null && !write.lost && (write.value() == null || !isComplete()))
                .forEach(write -> model.remove(Key.of(write)));
        for (Write last : model.values()) {
            require(
                    last.value() == null
                            || hasInheritedSuccessor(last)
                            || position.isBefore(
                                    point, last.partition, last.position().sequence()),
                    "A snapshot lacks a key",
                    last,
                    view,
                    point);
        }
    }

    /** An ended shard may lose a write after it has passed the value on. No other write then has its sequence number. */
    private boolean isInherited(Write lost, long sequence, Feed feed) {
        return history.mayBeInherited(lost) && sequencesBeside(lost, feed).noneMatch(other -> other == sequence);
    }

    /** Returns whether such a write may have replaced a value. If that was a put, its row comes later. */
    private boolean hasInheritedSuccessor(Write last) {
        return history.writes().stream()
                .anyMatch(write -> history.mayBeInherited(write)
                        && Key.of(write).equals(Key.of(last))
                        && write.acknowledgedAt > last.sentAt
                        && (write.value() == null || !isComplete()));
    }

    private LongStream sequencesBeside(Write lost, Feed feed) {
        return history.savedIn(feed, View.of(feed, View.WHOLE_FEED)).stream()
                .filter(write -> write.partition == lost.partition)
                .mapToLong(write -> write.position().sequence());
    }

    private void verifyRow(Position at, Write row, @Nullable Write last, Feed feed) {
        long sequence = last == null ? 0 : last.position().sequence();
        boolean isLatest = row.position != null
                ? row.equals(last) && at.sequence() == sequence
                : (!row.lost || isInherited(row, at.sequence(), feed))
                        && at.sequence() > sequence
                        && ClientHistory.isInPartitions(row, point, feed, view);
        require(
                isLatest && at.partition() == row.partition,
                "A snapshot's row is not its key's latest value",
                row,
                at,
                String.valueOf(last),
                view);
    }
}
