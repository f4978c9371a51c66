package braid.group;

import braid.group.CoordinatorProtocol.ReadTrimmed;
import braid.group.CoordinatorProtocol.Trimmed;
import braid.host.Loop;
import braid.peer.Leaders;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Asks shards how far retention has trimmed them, and so also learns which of them are silent. All coordinators of a node share the
 * answers. Nothing is asked while no coordinator wants to know.
 */
final class ShardTrims {
    private static final long REUSE_MICROS = 400_000;
    private static final long SILENT_AFTER_MICROS = 500_000;

    private record Question(long askedAt, CompletableFuture<Trimmed> answer, boolean followsAFailure) {}

    private final Loop loop;
    private final Leaders leaders;
    private final Map<Integer, Question> byShard = new HashMap<>();

    ShardTrims(Loop loop, Leaders leaders) {
        this.loop = loop;
        this.leaders = leaders;
    }

    /** Returns a recent stamp above which the shard had kept every change. */
    CompletableFuture<Trimmed> trimmedThrough(int shard) {
        Question last = byShard.get(shard);
        if (last == null || (last.answer.isDone() && loop.nowMicros() - last.askedAt >= REUSE_MICROS)) {
            last = new Question(
                    loop.nowMicros(),
                    leaders.call(new ReadTrimmed(shard)),
                    last != null && last.answer.isCompletedExceptionally());
            byShard.put(shard, last);
        }
        return last.answer;
    }

    /** Returns whether a request to the shard would most likely have to wait. It is only a hint. */
    boolean isSilent(int shard) {
        Question last = byShard.get(shard);
        if (last == null || last.answer.isDone()) {
            return last != null && last.answer.isCompletedExceptionally();
        }
        return last.followsAFailure
                || loop.nowMicros() - last.askedAt >= SILENT_AFTER_MICROS
                || !leaders.reachesMajority(shard);
    }
}
