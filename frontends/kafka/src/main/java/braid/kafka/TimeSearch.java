package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.Batch;
import braid.client.Reader;
import braid.client.Scan;
import braid.host.Loop;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Piece;
import braid.model.Run;
import braid.protocol.CompactedProtocol.ReadCompacted;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;

/** Finds a partition's first record whose timestamp is at or after some time. The shards know its stamp, or once the clocks have gone back only that it is not earlier. */
final class TimeSearch {
    private final CompletableFuture<ListOffsetsPartitionResponse> found = new CompletableFuture<>();
    private final Numbering numbering;
    private final long millis;
    private final long deletedBelow;
    private final Goal goal;
    private long position;

    private TimeSearch(Offset start, long deletedBelow, Goal goal, long millis) {
        this.goal = goal;
        this.deletedBelow = deletedBelow;
        this.numbering = Numbering.of(start);
        this.position = start.changes();
        this.millis = millis;
    }

    /** Finds the first record with the greatest timestamp. */
    static CompletableFuture<ListOffsetsPartitionResponse> findGreatest(Call<?> call, Feed feed, int stream) {
        LongFunction<CompletableFuture<ListOffsetsPartitionResponse>> search =
                millis -> call.awaited().thenCompose(waits -> find(call, feed, stream, Goal.KEPT_TIMESTAMP, millis));

        return search.apply(0)
                .thenCompose(first ->
                        first.offset() < 0 ? completedFuture(first) : narrow(search, first, Long.MAX_VALUE, 1));
    }

    /** Looks above the best record in growing strides, and then bisects up to a time beyond which there is none. */
    private static CompletableFuture<ListOffsetsPartitionResponse> narrow(
            LongFunction<CompletableFuture<ListOffsetsPartitionResponse>> search,
            ListOffsetsPartitionResponse best,
            long atMost,
            long stride) {
        if (best.timestamp() >= atMost) {
            return completedFuture(best);
        }
        long step = Math.min(stride, (atMost - best.timestamp() - 1) / 2 + 1);
        return search.apply(best.timestamp() + step)
                .thenCompose(next -> next.offset() < 0
                        ? narrow(search, best, best.timestamp() + step - 1, step)
                        : narrow(search, next, atMost, Math.min(step, Long.MAX_VALUE / 16) * 16));
    }

    /** Takes {@link Goal#TIMESTAMP}, which refuses to pass over removed records, or {@link Goal#KEPT_TIMESTAMP}. */
    static CompletableFuture<ListOffsetsPartitionResponse> find(
            Call<?> call, Feed feed, int stream, Goal goal, long millis) {
        boolean isCompacted = call.broker().context.isCompacted(feed);
        return call.caller()
                .offset(feed, stream, isCompacted ? Goal.TIMESTAMP : goal, millis)
                .thenCompose(start -> inHistory(call, feed, stream, goal, millis, start))
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED) && isCompacted
                        ? call.caller()
                                .offset(feed, stream, Goal.EARLIEST, 0)
                                .thenCompose(start -> new TimeSearch(
                                                start, call.broker().context.deletedBelow(feed, stream), goal, millis)
                                        .inValues(call, feed, stream))
                        : CompletableFuture.failedFuture(error));
    }

    private static CompletableFuture<ListOffsetsPartitionResponse> inHistory(
            Call<?> call, Feed feed, int stream, Goal goal, long millis, Offset start) {
        if (start.changes() == Offset.NONE) {
            return completedFuture(new ListOffsetsPartitionResponse());
        }
        return call.caller()
                .readUntilNow(feed, stream, start.stamp())
                .thenCompose(
                        reader -> new TimeSearch(start, call.broker().context.deletedBelow(feed, stream), goal, millis)
                                .read(reader, call.broker().loop));
    }

    /** The latest values have no index of times, so they are read from the beginning, for as long as the client waits. */
    private CompletableFuture<ListOffsetsPartitionResponse> inValues(Call<?> call, Feed feed, int stream) {
        return call.awaited()
                .thenCompose(waiting -> call.caller().client.call(new ReadCompacted(feed.id(), stream, position)))
                .thenCompose(page -> {
                    if (page.recoveries() != numbering.recoveries()) {
                        giveUp();
                    }
                    ChangeFormat change = new ChangeFormat();
                    for (Run record : Piece.runsOf(page.pieces())) {
                        change.read(record.changes().reader());
                        position = record.firstSequence() - 1;
                        consider(
                                change.hasTimestamp()
                                        ? change.timestamp()
                                        : page.dates().millisOf(record.stamp()));
                    }
                    position = page.reached();
                    if (found.isDone()) {
                        return found;
                    }
                    return page.isLast()
                            ? call.caller()
                                    .offset(feed, stream, Goal.OFFSET, position)
                                    .thenCompose(start -> inHistory(call, feed, stream, goal, millis, start))
                            : inValues(call, feed, stream);
                })
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED)
                        ? Futures.refused(ErrorCode.BUSY, "Retention has overtaken the search.")
                        : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<ListOffsetsPartitionResponse> read(Reader reader, Loop loop) {
        Loop.Timer deadline = loop.schedule(Caller.CALL_TIMEOUT.toMillis() * 1000, this::giveUp);
        reader.onReady(() -> {
            try {
                for (Batch batch; !found.isDone() && (batch = reader.poll()) != null; ) {
                    search(batch.scan());
                }
                if (reader.isFinished()) {
                    found.complete(new ListOffsetsPartitionResponse());
                }
            } catch (BraidException trimmedOrDropped) {
                giveUp();
            }
        });
        return found.whenComplete((match, failure) -> {
            deadline.cancel();
            reader.close();
        });
    }

    private void search(Scan scan) {
        for (; !found.isDone() && scan.next(); position++) {
            consider(Encoder.timestampOf(scan));
        }
    }

    private void consider(long timestamp) {
        boolean isDeleted = numbering.offsetAfter(position) < deletedBelow;
        if (timestamp >= millis && isDeleted && goal == Goal.TIMESTAMP) {
            found.completeExceptionally(
                    new BraidException(
                            ErrorCode.CURSOR_EXPIRED,
                            "DeleteRecords has removed a record from that time on. Seek to the beginning, or to a later time."));
        } else if (timestamp >= millis && !isDeleted && !found.isDone()) {
            found.complete(new ListOffsetsPartitionResponse()
                    .setOffset(numbering.offsetAfter(position))
                    .setTimestamp(timestamp));
        }
    }

    private void giveUp() {
        found.completeExceptionally(
                new BraidException(ErrorCode.BUSY, "The records around that time could not be read just now."));
    }
}
