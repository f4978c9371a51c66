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
import braid.model.View;
import braid.simulation.check.SnapshotReading;
import braid.testing.SimHost;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A consumer that builds a copy of one view from a snapshot, and can resume after any row or change that it has had. */
public final class SimSnapshotReader {
    private final SimCluster cluster;
    private final SimHost host;
    private final BraidClient client;
    private final View view;
    private final List<Cursor> cursors = new ArrayList<>();
    private @Nullable SnapshotReading reading;
    private @Nullable Reader reader;
    private @Nullable BraidException failure;
    private long batchesLeft;
    private int openings;
    private boolean finished;

    public SimSnapshotReader(SimCluster cluster, SimHost host, BraidClient client, View view) {
        this.cluster = cluster;
        this.host = host;
        this.client = client;
        this.view = view;
    }

    /** Takes so many batches from its start, or from any cursor that it has had, and then stalls. */
    void read(long batches) {
        open(cursors.isEmpty() ? 0 : 1 + cluster.random().nextInt(cursors.size()), batches, false);
    }

    /** Goes on from its last cursor as far as the present. */
    public void finish() {
        open(cursors.size(), Long.MAX_VALUE, true);
    }

    void close() {
        openings++;
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }

    public boolean isFinished() {
        return finished;
    }

    @Nullable
    BraidException failure() {
        return failure;
    }

    public void verify() {
        if (reading != null) {
            check(!finished || reading.isComplete(), "A reader finished within its snapshot", this);
            reading.verify(cluster.feed(view.feed()), finished);
        }
    }

    @Override
    public String toString() {
        return "snapshot of %s, %d cursors, %s"
                .formatted(view, cursors.size(), finished ? "finished" : reader == null ? failure : reader.obstacle());
    }

    private void open(int keptCursors, long batches, boolean untilNow) {
        close();
        if (failure != null) {
            return;
        }
        cursors.subList(keptCursors, cursors.size()).clear();
        batchesLeft = batches;
        Start start = Start.snapshot();
        if (reading != null) {
            Cursor last = Cursor.parse(cursors.get(keptCursors - 1).toString());
            reading.onResumed(last);
            start = Start.after(last);
        }
        int opening = openings;
        long askedAt = SnapshotReading.moment(cluster.history);
        Futures.whenDone(
                host.loop(),
                client.openReader(optionsFor(start, untilNow)),
                opened -> {
                    if (opening == openings) {
                        onOpened(opened, askedAt);
                    } else {
                        opened.close();
                    }
                },
                refusal -> {
                    if (opening == openings && refusal.isRetryable()) {
                        open(keptCursors, batches, untilNow);
                    } else if (opening == openings) {
                        failure = refusal;
                    }
                });
    }

    private ReadOptions optionsFor(Start start, boolean untilNow) {
        ReadOptions options = ReadOptions.feed(cluster.feed(view.feed()).name()).from(start);
        if (view.stream() >= 0) {
            options.streams(view.stream());
        } else if (view.stream() != View.WHOLE_FEED) {
            options.partition(View.partitionOf(view.stream()));
        }
        return untilNow
                ? options.untilNow()
                : options.bufferBytes(1 << cluster.random().nextInt(1, 20));
    }

    private void onOpened(Reader opened, long askedAt) {
        reader = opened;
        if (reading == null) {
            cursors.add(opened.start().get(0));
            reading = new SnapshotReading(cluster.history, view, cursors.get(0), askedAt);
        }
        opened.onReady(cluster.world.watched(host.name(), this::drain));
    }

    private void drain() {
        try {
            for (Batch batch; reader != null && batchesLeft > 0 && (batch = reader.poll()) != null; batchesLeft--) {
                take(batch, requireNonNull(reading));
                if (batch.handOff() != null) {
                    reader.pass(batch.stream());
                }
            }
            finished |= reader != null && reader.isFinished();
        } catch (BraidException refusal) {
            failure = refusal;
        }
        if (finished || failure != null) {
            close();
        }
    }

    private void take(Batch batch, SnapshotReading record) {
        for (Change change : batch) {
            record.onChange(change.cursor(), change.key(), change.value(), change.headers());
            cursors.add(change.cursor());
        }
        record.onBatchEnd(batch.cursor(), batch.endsSnapshot());
        cursors.add(batch.cursor());
    }
}
