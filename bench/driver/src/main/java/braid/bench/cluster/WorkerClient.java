package braid.bench.cluster;

import braid.bench.system.Assignment;
import braid.bench.system.Receiver;
import braid.bench.system.Target;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.GroupOptions;
import braid.client.GroupWorker;
import braid.client.ReadOptions;
import braid.client.Source;
import braid.client.Start;
import braid.host.Loop;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One worker's client. It polls on the client's own loop, so a page crosses no thread on its way to the checker. */
final class WorkerClient implements Target.Reading {
    /** Before every change, so that a start which retention has overtaken is an error rather than a gap. */
    private static final Start BEGINNING = Start.afterStamp(0);

    private final BraidClient client;
    private final Loop loop;
    private final Feed feed;
    private final PartitionNumbers logs;
    private final Assignment assignment;
    private final Receiver receiver;
    private final Map<Integer, byte[]> cursors;
    private @Nullable ScannedBatch unfinished;
    private volatile boolean closed;

    WorkerClient(
            BraidClient client, Loop loop, Feed feed, PartitionNumbers logs, Assignment assignment, Receiver receiver) {
        this.client = client;
        this.loop = loop;
        this.feed = feed;
        this.logs = logs;
        this.assignment = assignment;
        this.receiver = receiver;
        this.cursors = new HashMap<>(assignment.cursors());
    }

    /** Reads the worker's streams of a feed whose layout never changes. */
    void read() {
        List<Integer> streams = IntStream.range(0, feed.streams())
                .filter(assignment::includes)
                .boxed()
                .toList();
        if (!streams.isEmpty()) {
            List<Cursor> saved =
                    cursors.values().stream().map(Cursor::fromBytes).toList();
            ReadOptions options = ReadOptions.feed(feed.name()).streams(streams);
            follow(client.openReader(options.from(Start.after(saved).orElse(BEGINNING))), this::read);
        }
    }

    /** Reads as a worker of a group, which holds each stream at a hand-off until the team has processed its givers. */
    void join(String group) {
        GroupOptions options = GroupOptions.of(group, feed.name())
                .startingAt(BEGINNING)
                .share(assignment.worker(), assignment.set().workers())
                .ownCursors((stream, epoch) -> savedCursor(stream));
        follow(client.joinAsync(options), () -> join(group));
    }

    @Override
    public void close() {
        closed = true;
        client.abort();
    }

    private @Nullable Cursor savedCursor(int stream) {
        byte[] saved = cursors.get(stream);
        return saved == null ? null : Cursor.fromBytes(saved);
    }

    private void follow(CompletableFuture<? extends Source> opening, Runnable retry) {
        Futures.whenDone(loop, opening, source -> source.onReady(() -> drain(source)), refusal -> {
            if (refusal.isRetryable() && !closed) {
                retry.run();
            } else {
                onRefusal(refusal);
            }
        });
    }

    private void drain(Source source) {
        try {
            while (!closed) {
                ScannedBatch batch = unfinished != null ? unfinished : poll(source);
                if (batch == null) {
                    return;
                }
                unfinished = receiver.take(batch) ? null : batch;
                if (source instanceof GroupWorker worker && batch.hasBegun()) {
                    report(worker, batch.position());
                }
                if (unfinished != null) {
                    loop.schedule(Receiver.RETRY_MILLIS * 1000L, () -> drain(source));
                    return;
                }
            }
        } catch (BraidException refusal) {
            onRefusal(refusal);
        } catch (RuntimeException damage) { // The loop's other clients should go on.
            receiver.onFailed(damage);
        }
    }

    private void report(GroupWorker worker, Cursor saved) {
        cursors.put(saved.stream(), saved.toBytes());
        try {
            worker.done(saved);
        } catch (BraidException refusal) {
            if (refusal.code() != ErrorCode.FENCED) { // A fenced worker rejoins, and resumes from what it has saved.
                throw refusal;
            }
        }
    }

    private @Nullable ScannedBatch poll(Source source) {
        Batch batch = source.poll();
        return batch == null ? null : new ScannedBatch(batch, logs);
    }

    private void onRefusal(BraidException refusal) {
        if (refusal.code() == ErrorCode.CURSOR_EXPIRED) {
            Futures.whenDone(
                    loop,
                    client.describe(feed.name()),
                    now -> receiver.onExpired(log -> logs.wasIn(now, assignment::includes, log)),
                    receiver::onFailed);
        } else {
            receiver.onFailed(refusal);
        }
    }
}
