package braid.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.host.HeapShare;
import braid.link.Futures;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.peer.NodeContext;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.Lag;
import braid.protocol.GroupProtocol.StreamStatus;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.Numbering;
import braid.shard.loss.LossJudge;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds, for one round of monitoring, the checkpoints and offsets at which a reader would get {@code CURSOR_UNSAFE}. The
 * answers for cursors change only with another recovery, so each round takes over those that it needs from the last. Those for
 * offsets change with trims too.
 */
final class LostCheckpoints {
    static final Lag MARK = new Lag(0, 0, "Its checkpoint lies in what a forced recovery or a restore has given up.");
    static final Lag EXPIRED = new Lag(0, 0, "Retention has removed the changes at its offset.");

    /** An answer takes a few hundred bytes, and all groups together can have millions of streams. */
    static final int ANSWER_BYTES = 256;

    private record Partition(long feedIdentity, int stream) {}

    private final NodeContext context;
    private final Catalog catalog;
    private final LossJudge judge;
    private final int recoveries;
    private final Answers<Cursor, Boolean> unsafe;
    private final Answers<Partition, Numbering> numberings;

    private record Answers<K, V>(Map<K, CompletableFuture<V>> now, Map<K, CompletableFuture<V>> before, long most) {
        CompletableFuture<V> get(K key, Supplier<CompletableFuture<V>> question) {
            CompletableFuture<V> known = before.get(key);
            CompletableFuture<V> answer = now.computeIfAbsent(
                    key, absent -> known != null && !known.isCompletedExceptionally() ? known : question.get());
            if (now.size() > most) {
                now.remove(key);
            }
            return answer;
        }
    }

    LostCheckpoints(NodeContext context, @Nullable LostCheckpoints previous) {
        this.context = context;
        this.catalog = context.catalog();
        this.judge = previous != null ? previous.judge : new LossJudge(catalog, context.leaders());
        this.recoveries = catalog.recoveries().size();
        LostCheckpoints last = previous != null && previous.recoveries == recoveries ? previous : null;
        long most = HeapShare.VERDICTS_ON_CHECKPOINTS.of(context.host()) / ANSWER_BYTES;
        this.unsafe = new Answers<>(new HashMap<>(), last == null ? Map.of() : last.unsafe.now, most);
        this.numberings = new Answers<>(new HashMap<>(), Map.of(), most);
    }

    /** Takes the streams one after another, since each may ask every shard. One that cannot be checked stays as it is. */
    CompletableFuture<GroupStatus> mark(GroupStatus group) {
        if (recoveries == 0) {
            return completedFuture(group);
        }
        List<StreamStatus> marked = new ArrayList<>();
        CompletableFuture<Void> all = completedFuture(null);
        for (StreamStatus stream : group.streams()) {
            all = all.thenCompose(done -> lagOf(stream))
                    .exceptionally(failure -> Futures.isRefusal(failure, ErrorCode.CURSOR_UNSAFE) ? MARK : stream.lag())
                    .thenAccept(lag -> marked.add(stream.with(lag)));
        }
        return all.thenApply(done -> group.with(marked));
    }

    private CompletableFuture<Lag> lagOf(StreamStatus stream) {
        Cursor cursor = stream.cursor();
        if (cursor != null) {
            return cursor.recoveries() == recoveries
                    ? completedFuture(stream.lag())
                    : unsafe.get(cursor, () -> ask(cursor)).thenApply(isLost -> isLost ? MARK : stream.lag());
        }
        Feed feed = catalog.feed(stream.feed());
        if (feed == null || stream.offset() <= 0) {
            return completedFuture(stream.lag());
        }
        FindOffset find = new FindOffset(feed.id(), stream.stream(), Goal.RECENT, 0);
        return numberings
                .get(
                        new Partition(feed.identity(), stream.stream()),
                        () -> context.peers().call(context.self(), find).thenApply(Numbering::of))
                .thenApply(numbering -> {
                    if (numbering.isInTrimmedEra(stream.offset())) {
                        return EXPIRED;
                    }
                    numbering.positionOf(stream.offset()); // A lost offset has none, and is refused.
                    return stream.lag();
                });
    }

    private CompletableFuture<Boolean> ask(Cursor cursor) {
        return judge.survived(cursor).thenApply(survived -> !survived);
    }
}
