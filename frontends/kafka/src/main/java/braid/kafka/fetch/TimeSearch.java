package braid.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.Batch;
import braid.client.Reader;
import braid.client.Scan;
import braid.host.Loop;
import braid.kafka.connection.Call;
import braid.kafka.connection.Caller;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Piece;
import braid.model.Run;
import braid.model.Stamps;
import braid.protocol.CompactedProtocol.ReadCompacted;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.jspecify.annotations.Nullable;

/** Finds a partition's first record whose timestamp is at or after some time. The shards know its stamp, or once the clocks have gone back only that it is not earlier. */
final class TimeSearch {
    private final CompletableFuture<ListOffsetsPartitionResponse> found = new CompletableFuture<>();
    private final ListOffsetsPartitionResponse greatest = new ListOffsetsPartitionResponse();
    private final Numbering numbering;
    private final long millis;
    private final long firstUndeleted;
    private final Goal goal;
    private long position;

    private TimeSearch(Offset start, long deletedBelow, Goal goal, long millis) {
        this.goal = goal;
        this.numbering = Numbering.of(start);
        this.firstUndeleted = numbering.positionsDeleted(deletedBelow);
        this.position = start.changes();
        this.millis = millis;
    }

    /** Finds the first record with the greatest timestamp. */
    static CompletableFuture<ListOffsetsPartitionResponse> findGreatest(Call<?> call, Feed feed, int stream) {
        LongFunction<CompletableFuture<ListOffsetsPartitionResponse>> search = millis -> call.awaited()
                .thenCompose(waits -> inHistory(call, feed, stream, Goal.KEPT_TIMESTAMP, Goal.KEPT_TIMESTAMP, millis));
        return search.apply(0)
                .thenCompose(
                        first -> first.offset() < 0 ? completedFuture(first) : narrow(search, first, Long.MAX_VALUE, 1))
                .thenCompose(best -> !call.context().isCompacted(feed)
                        ? completedFuture(best)
                        : call.caller()
                                .offset(feed, stream, Goal.TIMESTAMP, Math.max(0, best.timestamp()))
                                .thenApply(noneInValues -> best)
                                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED)
                                        ? inValuesOr(
                                                best,
                                                call,
                                                feed,
                                                stream,
                                                Goal.KEPT_TIMESTAMP,
                                                Math.max(0, best.timestamp()),
                                                null)
                                        : CompletableFuture.failedFuture(error)));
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

    /** Finds the first record at or after a time, and refuses to pass over removed ones. */
    static CompletableFuture<ListOffsetsPartitionResponse> find(Call<?> call, Feed feed, int stream, long millis) {
        return inHistory(call, feed, stream, Goal.TIMESTAMP, Goal.TIMESTAMP, millis)
                .exceptionallyCompose(error -> {
                    boolean isCompacted = call.context().isCompacted(feed);
                    if (!Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED)
                            || !(isCompacted || call.restoresAStore())) {
                        return CompletableFuture.failedFuture(error);
                    }
                    return inHistory(call, feed, stream, Goal.KEPT_TIMESTAMP, Goal.TIMESTAMP, millis)
                            .thenCompose(later -> isCompacted
                                    ? inValuesOr(later, call, feed, stream, Goal.TIMESTAMP, millis, error)
                                    : ifItMayBegin(later, call, feed, stream, error));
                });
    }

    /** Kafka Streams searches only to spare itself old records, and any error ends it. So it is refused no more than at the beginning. */
    private static CompletableFuture<ListOffsetsPartitionResponse> ifItMayBegin(
            ListOffsetsPartitionResponse kept, Call<?> call, Feed feed, int stream, Throwable refusal) {
        return StateInTopics.requireNoneIn(feed, call)
                .thenCompose(none -> call.caller().offset(feed, stream, Goal.EARLIEST, 0))
                .thenCompose(first ->
                        first.passesOverChanges() ? CompletableFuture.failedFuture(refusal) : completedFuture(kept));
    }

    /** The first goal says whether records may have been trimmed, and the second whether some may have been deleted by a client. */
    private static CompletableFuture<ListOffsetsPartitionResponse> inHistory(
            Call<?> call, Feed feed, int stream, Goal ofStart, Goal goal, long millis) {
        return call.caller()
                .offset(feed, stream, ofStart, millis)
                .thenCompose(start -> start.changes() == Offset.NONE
                        ? completedFuture(new ListOffsetsPartitionResponse())
                        : call.caller()
                                .readUntilNow(feed, stream, start.stamp())
                                .thenCompose(reader -> new TimeSearch(
                                                start, call.context().deletedBelow(feed, stream), goal, millis)
                                        .read(reader, call.broker().cache)));
    }

    /**
     * Looks among the compacted records for an earlier answer than the history gave, or without a refusal for a greater one. They are
     * read second, so they have whatever was trimmed in between.
     *
     * @param refusal what holds if the partition has no compacted records after all
     */
    private static CompletableFuture<ListOffsetsPartitionResponse> inValuesOr(
            ListOffsetsPartitionResponse ofHistory,
            Call<?> call,
            Feed feed,
            int stream,
            Goal goal,
            long millis,
            @Nullable Throwable refusal) {
        boolean isStrict = refusal != null && call.context().hasAllFields() && !call.restoresAStore();
        return call.caller()
                .offset(feed, stream, isStrict ? Goal.UNEXPIRED_SINCE : Goal.EARLIEST, isStrict ? millis : 0)
                .thenCompose(start -> {
                    if (start.stamp() != Stamps.NONE) {
                        return refusal == null ? completedFuture(ofHistory) : CompletableFuture.failedFuture(refusal);
                    }
                    return new TimeSearch(start, call.context().deletedBelow(feed, stream), goal, millis)
                            .inValues(call, feed, stream)
                            .thenApply(kept -> kept.offset() < 0 ? ofHistory : kept);
                });
    }

    /**
     * The latest values have no index of times, so they are read from the beginning, for as long as the client waits. A search that
     * {@linkplain Goal#KEPT_TIMESTAMP passes over removed records} is one for the greatest, and reads them all.
     */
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
                        long timestamp = change.hasTimestamp()
                                ? change.timestamp()
                                : page.dates().millisOf(record.stamp());
                        if (goal == Goal.TIMESTAMP) {
                            consider(timestamp);
                        } else if (timestamp >= millis
                                && timestamp > greatest.timestamp()
                                && position >= firstUndeleted) {
                            greatest.setOffset(numbering.offsetAfter(position)).setTimestamp(timestamp);
                        }
                    }
                    position = page.reached();
                    if (page.isLast()) {
                        found.complete(greatest);
                    }
                    return found.isDone()
                            ? found
                            : inValues(call, feed, stream).exceptionallyCompose(TimeSearch::retryIfOvertaken);
                });
    }

    private static CompletableFuture<ListOffsetsPartitionResponse> retryIfOvertaken(Throwable error) {
        return Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED)
                ? Futures.refused(ErrorCode.BUSY, "Retention has overtaken the search.")
                : CompletableFuture.failedFuture(error);
    }

    private CompletableFuture<ListOffsetsPartitionResponse> read(Reader reader, BatchCache cache) {
        Loop.Timer deadline = cache.loop.schedule(Caller.CALL_TIMEOUT.toMillis() * 1000, this::giveUp);
        reader.onReady(() -> {
            try {
                for (Batch batch; !found.isDone() && (batch = reader.poll()) != null; ) {
                    search(batch.scan(cache.pages, batch.after()));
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
        boolean isDeleted = position < firstUndeleted;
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
