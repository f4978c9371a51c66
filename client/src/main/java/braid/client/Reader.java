package braid.client;

import static braid.protocol.Arguments.require;

import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Feed;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a whole feed, a partition or some streams, outside any group. It keeps nothing in the cluster: to resume, keep
 * a cursor.
 *
 * <p>When partitions move, a stream that gives or gains some shows a {@link Batch#handOff()}, and waits there for
 * {@link #pass}. Only a reader of numbered streams meets those.
 */
public final class Reader implements Source {
    private final SubscriptionSet intake;
    private final List<Cursor> start;
    private final Optional<Instant> trimmedThrough;
    private final Map<Integer, Subscription> streams = new ConcurrentSkipListMap<>();
    private volatile @Nullable Batch atHandOff;

    Reader(SubscriptionSet intake, List<Cursor> start, Optional<Instant> trimmedThrough) {
        this.intake = intake;
        this.start = start;
        this.trimmedThrough = trimmedThrough;
        intake.onAllComplete(intake.inbox::complete);
        // A node opens streams in the order of asking, and thousands take a while. So the oldest go first.
        start.stream()
                .sorted(Comparator.comparingLong(cursor -> cursor.position().stamp()))
                .forEachOrdered(cursor -> streams.put(cursor.stream(), intake.open(cursor, 0)));
        intake.connect();
    }

    @Override
    public Feed feed() {
        return intake.scan.feed();
    }

    /** Returns how stamps translate into times, as of the last batch. */
    public Dates dates() {
        return intake.scan.dates();
    }

    /** Returns the cursor at which each stream began. */
    public List<Cursor> start() {
        return start;
    }

    /**
     * For a start at the earliest, returns the time up to which retention had removed changes of this reader's partitions, for
     * their age or for {@code retention.size}. It is empty if they had lost none, and for any other start.
     */
    public Optional<Instant> trimmedThrough() {
        return trimmedThrough;
    }

    /** Returns the stamp up to which a reader until now is sure to read. Its last batches may reach beyond. */
    public long lastStamp() {
        return intake.lastStamp;
    }

    /** Returns about how much memory the batches take that have arrived and have not been polled. */
    public long bufferedBytes() {
        return intake.inbox.waitingBytes();
    }

    @Override
    public @Nullable Batch poll(Duration timeout) {
        return intake.inbox.await(this, timeout);
    }

    @Override
    public @Nullable Batch poll() {
        return pollIf(batch -> true);
    }

    /**
     * Like {@link #poll()}, but a stream whose next batch is not wanted keeps it for a later poll. {@link #onReady} does not announce that
     * batch again. The test must be quick, and must not use this reader.
     */
    public @Nullable Batch pollIf(Predicate<Batch> wanted) {
        Batch last = atHandOff;
        if (last != null && last.hasUnseenHandOff()) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "Stream %d has reached a hand-off, which the program ignored. Check Batch.handOff() and call"
                                    .formatted(last.stream())
                            + " Reader.pass(), or read in a group or the whole feed, which need neither.");
        }
        Batch batch = intake.inbox.take(wanted);
        if (batch != null && batch.holdsStream()) {
            atHandOff = batch;
        }
        return batch;
    }

    /**
     * Lets a stream go on from the hand-off that it last showed. To keep each key in order, call this once the
     * hand-off's givers have been processed up to its stamp. Any thread may call.
     */
    public void pass(int stream) {
        Subscription subscription = streams.get(stream);
        require(subscription != null && subscription.slot.pass(), "Stream %d is not at a hand-off.", stream);
    }

    /**
     * Asks that a stream's cursor soon reach a stamp, even if the stream is idle. Take the stamp from a batch with changes of another
     * stream. Any thread may call.
     */
    public void askForProgress(int stream, long stamp) {
        Subscription subscription = streams.get(stream);
        if (subscription != null) {
            intake.inbox.gate.execute(() -> subscription.await(stamp));
        }
    }

    /** Leaves the changes with these cursors out of all batches, for a reader that follows a group's skips. Any thread may call. */
    public Reader leaveOut(List<Cursor> changes) {
        intake.scan.setSkips(changes);
        return this;
    }

    /** Also reads the stream of this cursor, such as one that a resize has made. Any thread may call. */
    public void add(Cursor after) {
        addAll(List.of(after));
    }

    /** The same for several streams, which is quicker than adding each. */
    public void addAll(List<Cursor> cursors) {
        require(intake.lastStamp == SubscriptionSet.NEVER, "A reader that ends cannot take more streams.");
        try {
            cursors.forEach(after -> streams.compute(after.stream(), (stream, present) -> {
                require(present == null, "The reader has stream %d already.", stream);
                return intake.open(after, 0);
            }));
        } finally {
            if (!cursors.isEmpty()) {
                intake.connect();
            }
        }
    }

    /** Stops reading a stream, such as a retired one. Any thread may call. */
    public void remove(int stream) {
        Subscription subscription = streams.remove(stream);
        if (subscription != null) {
            intake.drop(subscription);
        }
    }

    @Override
    public void onReady(Runnable callback) {
        intake.inbox.onReady(callback, this::close);
    }

    @Override
    public @Nullable BraidException obstacle() {
        return intake.obstacle();
    }

    @Override
    public boolean isFinished() {
        return intake.inbox.isFinished();
    }

    @Override
    public void close() {
        intake.close("reader");
    }
}
