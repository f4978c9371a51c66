package braid.simulation;

import static braid.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.HandOff;
import braid.model.Position;
import braid.model.View;
import braid.simulation.check.Loss;
import braid.simulation.check.Reading;
import braid.simulation.check.Write;
import braid.testing.SimHost;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One reader of the client library, which reports all that it is given to the history. It opens at {@link #open}. */
public final class SimReader {
    /** The changes read so far, of all streams. */
    public final List<Write> changes = new ArrayList<>();
    /** Every cursor given so far: after each change and after each batch. */
    public final List<Cursor> cursors = new ArrayList<>();

    public final SimHost host;
    final Feed feed;
    public final ReadOptions options;
    private final SimCluster cluster;

    private final BraidClient client;
    private final List<Integer> streams;
    private final Map<Integer, Reading> readings = new TreeMap<>();
    private Consumer<Reading> declareStart;
    private boolean firstLayout;
    private @Nullable SimNode pinnedTo;
    private String pinnedAddress = "";
    private @Nullable Reader reader;
    private @Nullable BraidException failure;
    private int limit = Integer.MAX_VALUE;
    private boolean stalled;
    private boolean closed;

    /** Prepares to read some streams, or one other choice of {@link View#stream()}. */
    public SimReader(SimCluster cluster, SimHost host, BraidClient client, Feed feed, List<Integer> streams) {
        this.cluster = cluster;
        this.host = host;
        this.client = client;
        this.feed = feed;
        this.streams = streams;
        this.declareStart = this::startsAtEarliest;
        this.options = ReadOptions.feed(feed.name());
        int first = streams.get(0);
        if (first >= 0) {
            options.streams(streams);
        } else if (first != View.WHOLE_FEED) {
            options.partition(View.partition(0) - first);
        }
    }

    public SimReader fromLatest() {
        declareStart = Reading::startsAtLatest;
        options.from(Start.latest());
        return this;
    }

    public SimReader afterStamp(long stamp) {
        declareStart = reading -> reading.startsAfter(Position.passed(stamp));
        options.from(Start.afterStamp(stamp));
        return this;
    }

    public SimReader after(Cursor cursor) {
        declareStart = reading -> reading.resumes(cursor);
        options.from(Start.after(Cursor.parse(cursor.toString())));
        return this;
    }

    public SimReader firstLayout() {
        firstLayout = true;
        options.firstLayout();
        return this;
    }

    public SimReader via(SimNode node) {
        pinnedTo = node;
        pinnedAddress = node.address();
        options.via(pinnedAddress);
        return this;
    }

    public SimReader untilNow() {
        options.untilNow();
        return this;
    }

    /** Closes after so many changes, even in the middle of a batch. */
    public SimReader limit(int count) {
        limit = count;
        return this;
    }

    public SimReader open() {
        for (int stream : streams) {
            readings.put(
                    stream,
                    cluster.history.read(host.name(), new View(feed.id(), feed.identity(), stream, firstLayout)));
        }
        Futures.whenDone(host.loop(), client.openReader(options), this::onOpened, this::onFailed);
        return this;
    }

    /** Stops polling, or starts again. */
    public void setStalled(boolean value) {
        stalled = value;
        host.loop().execute(this::drain);
    }

    public void close() {
        readings.values().forEach(Reading::onAbandoned);
        closed = true;
        if (reader != null) {
            reader.close();
        }
    }

    public boolean isOpen() {
        return reader != null && !closed;
    }

    public boolean isClosed() {
        return closed;
    }

    boolean followsLayouts() {
        return !firstLayout;
    }

    public @Nullable BraidException failure() {
        return failure;
    }

    public Cursor lastCursor() {
        return cursors.get(cursors.size() - 1);
    }

    /** Returns whether it has come past every acknowledged write of its streams, or has a good reason not to. */
    public boolean isCaughtUp() {
        Feed now = cluster.feed(feed.id());
        return closed
                || (pinnedTo != null && (pinnedTo.leaving || !pinnedTo.address().equals(pinnedAddress)))
                || (reader != null && readings.values().stream().allMatch(reading -> reading.isCaughtUp(now)));
    }

    @Override
    public String toString() {
        return (reader == null ? "opening " : "") + readings.values();
    }

    /** One notice stands for all of the reader's streams, so with several it need not be about this one. */
    private void startsAtEarliest(Reading reading) {
        reading.startsAtEarliest(cluster.trimmableWrites());
        if (reader != null && (streams.size() == 1 || reader.trimmedThrough().isEmpty())) {
            reading.onTrimNotice(reader.trimmedThrough().isPresent());
        }
    }

    private void onOpened(Reader opened) {
        reader = opened;
        if (closed) {
            opened.close();
            return;
        }
        for (Cursor start : opened.start()) {
            declareStart.accept(readingOf(start.stream()));
            onCursor(start);
        }
        opened.onReady(cluster.world.watched("a reader", this::drain));
    }

    private void drain() {
        try {
            while (reader != null && !closed && !stalled) {
                Batch batch = reader.poll();
                if (batch != null) {
                    onBatch(batch);
                } else if (reader.isFinished()) {
                    readings.values().forEach(Reading::onEndedAtNow);
                    close();
                } else {
                    return;
                }
            }
        } catch (BraidException refusal) {
            onFailed(refusal);
        }
    }

    private void onBatch(Batch batch) {
        Reading reading = readingOf(batch.stream());
        for (Change change : batch) {
            Write write = cluster.identify(change);
            reading.onChange(write, change.cursor().position());
            changes.add(write);
            keep(change.cursor());
            if (changes.size() == limit) {
                close();
                return;
            }
        }
        onCursor(batch.cursor());
        HandOff handOff = batch.handOff();
        if (handOff != null) {
            reading.onHandOff(handOff);
            requireNonNull(reader).pass(batch.stream());
        }
    }

    private void onCursor(Cursor cursor) {
        readingOf(cursor.stream()).onCursor(cursor.position());
        keep(cursor);
    }

    private void keep(Cursor cursor) {
        cursors.add(cursor);
        cluster.history.gave(cursor, readingOf(cursor.stream()));
    }

    private void onFailed(BraidException why) {
        if (closed) {
            return;
        }
        failure = why;
        close();
        Loss loss = cluster.history.loss();
        if (why.code() == ErrorCode.CURSOR_UNSAFE && streams.size() == 1) {
            if (reader
                    == null) { // Refused as it opened. The verdict is judged by the cursor that it was to start from.
                declareStart.accept(readingOf(streams.get(0)));
            }
            readingOf(streams.get(0)).onUnsafe();
        } else if (why.code() == ErrorCode.CURSOR_UNSAFE) {
            check(loss != null, "A cursor was called unsafe though nothing is ever lost", this);
        } else if (why.code() == ErrorCode.NOT_FOUND && loss != null) {
            check(
                    streams.stream()
                            .anyMatch(stream -> stream >= feed.layouts().get(0).streams()),
                    "A stream that no resize made was not found",
                    this);
        } else if (why.code() != ErrorCode.CURSOR_EXPIRED) {
            check(why.isRetryable() && reader == null, "A good reader was refused", this, why.code(), why);
        } else if (streams.size() == 1) { // With more, the error does not say for which.
            readingOf(streams.get(0)).onExpired(cluster.trimmableWrites(), cluster.prunedThrough(feed.id()));
        } else {
            check(cluster.plan.trims(), "A cursor expired though nothing is ever trimmed", this);
        }
    }

    public Reading readingOf(int stream) {
        return requireNonNull(readings.get(stream));
    }
}
