package braid.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.BraidClient;
import braid.host.Loop;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.protocol.ReadProtocol.CheckCursor;
import braid.protocol.ReadProtocol.Described;
import braid.protocol.ReadProtocol.FindRecovery;
import braid.protocol.WriteProtocol.CheckSaved;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Asks the node whether a numbered writer began in a history which the cluster has lost, and remembers the answer. Owned by the loop. */
final class WriterHistories {
    private static final int MOST_REMEMBERED = 10_000;

    /** A write to other shards must not depend on the witness's. The check goes on, and tells a later request. */
    private static final long PATIENCE_MICROS = 250_000;

    private final Loop loop;

    /** Whether each witness is lost. A rollback of whole disks restarts the node, so an answer stays true. */
    private final Map<Cursor, CompletableFuture<Boolean>> answers = new LinkedHashMap<>();

    /** Whether each point in a shard that takes no changes is kept. The successors judge the losses that are on record. */
    private final Map<CheckSaved, CompletableFuture<Boolean>> keptPoints = new LinkedHashMap<>();

    WriterHistories(Loop loop) {
        this.loop = loop;
    }

    /** Returns how many of the catalog's recoveries a writer knows of, by which the shards judge it. */
    CompletableFuture<Integer> recoveriesKnownTo(WriterId writer, Described table, BraidClient client) {
        if (!writer.hasWitness()) {
            return completedFuture(writer.recoveries());
        }
        int feed = table.feed().id();
        CompletableFuture<Integer> count = writer.checksum() == table.checksum()
                ? completedFuture(table.recoveries())
                : client.call(new FindRecovery(feed, writer.checksum())).thenApply(found -> found.recoveries());
        return count.thenCombine(isWitnessLost(writer, feed, client), (known, isLost) -> {
            if (known < 0 || isLost) {
                throw new BraidException(
                        ErrorCode.WRITER_FORGOTTEN,
                        "This writer began in a history that a restore or a forced recovery has given up, so its writes may be lost.");
            }
            return known;
        });
    }

    /**
     * Fails if a writer has lost writes that these open shards cannot judge: in the shards before them, or in some that are
     * gone. After a rollback of whole disks, a later shard may have the number of one that is gone.
     */
    CompletableFuture<?> requireEarlierWrites(WriterId writer, Set<Integer> shards, ShardMap map, BraidClient client) {
        List<ShardRange> unwritten = shards.stream()
                .filter(shard -> !writer.reached().containsKey(shard))
                .map(map::range)
                .toList();
        return Futures.all(writer.reached().entrySet().stream()
                .filter(point -> {
                    ShardRange left = map.range(point.getKey());
                    return left == null
                            || point.getValue().stamp() <= left.since()
                            || (!left.isOpen()
                                    && unwritten.stream().anyMatch(next -> next.overlaps(left.from(), left.to())));
                })
                .map(point -> requireKept(new CheckSaved(point.getKey(), point.getValue(), null), client))
                .toList());
    }

    private CompletableFuture<Void> requireKept(CheckSaved check, BraidClient client) {
        CompletableFuture<Boolean> answer = keptPoints.get(check);
        if (answer == null || answer.isCompletedExceptionally()) {
            answer = client.call(check).thenApplyAsync(found -> found.kept().equals(check.point()), loop);
            keptPoints.put(check, answer);
            if (keptPoints.size() > MOST_REMEMBERED) {
                keptPoints.remove(keptPoints.keySet().iterator().next());
            }
        }
        return answer.thenAccept(isKept -> {
            if (!isKept) {
                throw new BraidException(
                        ErrorCode.WRITER_FORGOTTEN,
                        "Shard %d was restored or recovered by force, and may have lost writes that it had acknowledged to this writer."
                                .formatted(check.shard()));
            }
        });
    }

    private CompletableFuture<Boolean> isWitnessLost(WriterId writer, int feed, BraidClient client) {
        CompletableFuture<Boolean> known = answers.get(writer.witness());
        if (known != null && !known.isCompletedExceptionally()) {
            return known.isDone() ? known : completedFuture(false);
        }
        CompletableFuture<Boolean> answer = client.call(new CheckCursor(feed, writer.witness()))
                .thenApply(sound -> false)
                .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.CURSOR_UNSAFE)
                        ? completedFuture(true)
                        : CompletableFuture.failedFuture(failure));
        answers.put(writer.witness(), answer);
        if (answers.size() > MOST_REMEMBERED) {
            answers.remove(answers.keySet().iterator().next());
        }
        return Futures.within(loop, PATIENCE_MICROS, answer, false);
    }
}
