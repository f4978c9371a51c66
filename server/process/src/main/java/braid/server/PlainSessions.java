package braid.server;

import braid.host.Loop;
import braid.link.Futures;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.protocol.WriteProtocol.SessionOpened;
import braid.server.Parts.Numbers;
import braid.server.Parts.Part;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the writes of clients that number nothing, so that the frontend's own retries save them once.
 *
 * <p>Each batch borrows a sparse session for itself. So one that is given up leaves no gap before another client's, and a
 * loss in a forced recovery is not reported to whoever writes next. Owned by the loop.
 */
public final class PlainSessions {
    /** Far less than it takes a shard to forget a writer. */
    private static final long FRESH_MICROS = 10_000_000;

    private static final long WHILE_WANTED = Long.MAX_VALUE / 2;

    /** A copy from before a forced recovery is refused anyway, by its deadline. */
    private static final int ANY_RECOVERIES = Batch.ANY_RECOVERIES;

    private record Session(long id, long last) {}

    private static final class ToShard {
        /** The last one used comes first, since a shard remembers only so many. */
        final ArrayDeque<Session> free = new ArrayDeque<>();

        @Nullable
        CompletableFuture<SessionOpened> opening;

        /** A stamp that the shard had closed not long ago. */
        long since;

        long freshUntil = Long.MIN_VALUE;
    }

    private final Loop loop;
    private final BatchSender sender;
    private final Map<Integer, ToShard> shards = new HashMap<>();

    public PlainSessions(Loop loop, BatchSender sender) {
        this.loop = loop;
        this.sender = sender;
    }

    /** Saves a part. Two that must keep their order must not be under way together. */
    public CompletableFuture<Ack> save(WriteScope scope, Part part) {
        ToShard way = wayTo(part.shard());
        return Futures.retrying(loop, WHILE_WANTED, () -> scope.whyWithdrawn() == null, () -> recentStamp(part.shard()))
                .thenCompose(since -> {
                    Session session =
                            way.free.isEmpty() ? new Session(loop.random().nextLong(), 0) : way.free.pop();
                    Numbers numbers = new Numbers(session.id, since, session.last + 1, session.last, ANY_RECOVERIES);
                    return sender.save(scope, part, numbers, WHILE_WANTED).whenComplete((ack, failure) -> {
                        way.free.push(new Session(session.id, numbers.number()));
                        if (failure == null) {
                            onClosed(way, ack.stamp());
                        }
                    });
                });
    }

    private CompletableFuture<Long> recentStamp(int shard) {
        ToShard way = wayTo(shard);
        if (loop.nowMicros() < way.freshUntil) {
            return CompletableFuture.completedFuture(way.since);
        }
        if (way.opening == null || way.opening.isDone()) {
            way.opening = sender.open(shard);
        }
        return way.opening.thenApply(opened -> onClosed(way, opened.since()));
    }

    private long onClosed(ToShard way, long stamp) {
        way.since = stamp;
        way.freshUntil = loop.nowMicros() + FRESH_MICROS;
        return stamp;
    }

    private ToShard wayTo(int shard) {
        return shards.computeIfAbsent(shard, unused -> new ToShard());
    }
}
