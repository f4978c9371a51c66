package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.Batch;
import braid.client.Reader;
import braid.client.Scan;
import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Finds a partition's first record whose timestamp is at or after some time.
 *
 * <p>History is indexed by when changes were saved, and a record's timestamp is its producer's. So the search reads
 * forward from somewhat before the first change that was saved at that time. If it finds a record early on, timestamps
 * run ahead there, and it starts again further back. A search that does not end in time is refused, never guessed.
 */
final class TimeSearch {
    /** A record is taken for the first if so many before it are older. */
    private static final long MARGIN = 10_000;

    /** A record's offset and timestamp. */
    record Found(long offset, long timestamp) {}

    /** A record, by the number of changes before it. */
    private record Match(long position, long timestamp) {}

    private final Call<?> call;
    private final Feed feed;
    private final int stream;
    private final long millis;
    private final long deadlineMicros;

    private TimeSearch(Call<?> call, Feed feed, int stream, long millis) {
        this.call = call;
        this.feed = feed;
        this.stream = stream;
        this.millis = millis;
        this.deadlineMicros = call.broker().loop.nowMicros() + Caller.CALL_TIMEOUT.toMillis() * 1000;
    }

    /** Fails with {@code CURSOR_EXPIRED} if retention has removed a change that was saved from that time on. */
    static CompletableFuture<Optional<Found>> find(Call<?> call, Feed feed, int stream, long millis) {
        TimeSearch search = new TimeSearch(call, feed, stream, millis);
        return search.offset(Goal.TIME, millis)
                .thenCompose(saved -> search.offset(Goal.EARLIEST, 0)
                        .thenCompose(first ->
                                search.offset(Goal.LATEST, 0).thenCompose(last -> search.around(saved, first, last))));
    }

    private CompletableFuture<Optional<Found>> around(Offset saved, Offset first, Offset last) {
        long anchor = saved.changes() == Offset.NONE ? last.changes() : saved.changes();
        Offset lowest = anchor < first.changes() ? saved : first;
        return from(anchor, 2 * MARGIN, lowest, last.changes())
                .thenApply(
                        match -> match.map(it -> new Found(Numbering.of(last).offsetAfter(it.position), it.timestamp)));
    }

    private CompletableFuture<Optional<Match>> from(long anchor, long back, Offset lowest, long end) {
        if (anchor - back <= lowest.changes()) {
            return read(lowest, end);
        }
        return offset(Goal.OFFSET, anchor - back)
                .thenCompose(start -> read(start, end))
                .thenCompose(match -> match.isPresent() && match.get().position < anchor - back + MARGIN
                        ? from(anchor, 4 * back, lowest, end)
                        : completedFuture(match));
    }

    private CompletableFuture<Optional<Match>> read(Offset start, long end) {
        if (start.changes() >= end) {
            return completedFuture(Optional.empty());
        }
        Loop loop = call.broker().loop;
        return call.caller().read(feed, stream, start.stamp()).thenCompose(reader -> {
            Pass pass = new Pass(reader, start.changes(), end);
            Loop.Timer deadline = loop.schedule(Math.max(0, deadlineMicros - loop.nowMicros()), pass::giveUp);
            reader.onReady(pass::advance);
            return pass.result.whenComplete((match, failure) -> {
                deadline.cancel();
                reader.close();
            });
        });
    }

    private CompletableFuture<Offset> offset(Goal goal, long given) {
        return call.caller().offset(feed, stream, goal, given);
    }

    /** One reading, up to the first match or the end. */
    private final class Pass {
        final CompletableFuture<Optional<Match>> result = new CompletableFuture<>();
        private final Reader reader;
        private final long end;
        private long position;

        Pass(Reader reader, long position, long end) {
            this.reader = reader;
            this.position = position;
            this.end = end;
        }

        void advance() {
            try {
                for (Batch batch; !result.isDone() && (batch = reader.poll()) != null; ) {
                    search(batch.scan());
                }
            } catch (BraidException trimmedOrDropped) {
                result.completeExceptionally(searchAgain());
            }
        }

        void giveUp() {
            call.complain("searched %s-%d for the timestamp %d, and reached only record %d of %d in time."
                    .formatted(feed.name(), stream, millis, position, end));
            result.completeExceptionally(searchAgain());
        }

        private void search(Scan scan) {
            for (; scan.next(); position++) {
                long timestamp = Encoder.timestampOf(scan);
                if (timestamp >= millis && position < end) {
                    result.complete(Optional.of(new Match(position, timestamp)));
                    return;
                }
            }
            if (position >= end) {
                result.complete(Optional.empty());
            }
        }
    }

    private static BraidException searchAgain() {
        return new BraidException(ErrorCode.BUSY, "The records around that time could not be read just now.");
    }
}
