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
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;

/** Finds a partition's first record whose timestamp is at or after some time. The shards know its stamp, or once the clocks have gone back only that it is not earlier. */
final class TimeSearch {
    private final CompletableFuture<ListOffsetsPartitionResponse> found = new CompletableFuture<>();
    private final Numbering numbering;
    private final long millis;
    private long position;

    private TimeSearch(Offset start, long millis) {
        this.numbering = Numbering.of(start);
        this.position = start.changes();
        this.millis = millis;
    }

    static CompletableFuture<ListOffsetsPartitionResponse> find(Call<?> call, Feed feed, int stream, long millis) {
        return call.caller()
                .offset(feed, stream, Goal.TIMESTAMP, millis)
                .thenCompose(start -> inHistory(call, feed, stream, millis, start))
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED)
                                && call.broker().context.isCompacted(feed)
                        ? call.caller()
                                .offset(feed, stream, Goal.EARLIEST, 0)
                                .thenCompose(start -> new TimeSearch(start, millis).inValues(call, feed, stream))
                        : CompletableFuture.failedFuture(error));
    }

    private static CompletableFuture<ListOffsetsPartitionResponse> inHistory(
            Call<?> call, Feed feed, int stream, long millis, Offset start) {
        if (start.changes() == Offset.NONE) {
            return completedFuture(new ListOffsetsPartitionResponse());
        }
        return call.caller()
                .readUntilNow(feed, stream, start.stamp())
                .thenCompose(reader -> new TimeSearch(start, millis).read(reader, call.broker().loop));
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
                                    .thenCompose(start -> inHistory(call, feed, stream, millis, start))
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
        if (timestamp >= millis && !found.isDone()) {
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
