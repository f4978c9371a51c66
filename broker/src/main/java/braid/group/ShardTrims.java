package braid.group;

import braid.group.CoordinatorProtocol.ReadTrimmed;
import braid.group.CoordinatorProtocol.Trimmed;
import braid.host.Loop;
import braid.link.Futures;
import braid.peer.Leaders;
import java.util.BitSet;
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

    /** An outage must not delay the pages of other streams by much. */
    private static final long PROMPT_MICROS = 130_000;

    private record Question(long askedAt, CompletableFuture<Trimmed> answer, boolean followsAFailure) {}

    private final Loop loop;
    private final Leaders leaders;
    private final Map<Integer, Question> byShard = new HashMap<>();

    private final BitSet slow = new BitSet();

    ShardTrims(Loop loop, Leaders leaders) {
        this.loop = loop;
        this.leaders = leaders;
    }

    /** Returns a recent stamp above which the shard had kept every change. */
    CompletableFuture<Trimmed> trimmedThrough(int shard) {
        Question last = byShard.get(shard);
        if (last == null || (last.answer.isDone() && loop.nowMicros() - last.askedAt >= REUSE_MICROS)) {
            return ask(shard);
        }
        return last.answer;
    }

    /** Returns the stamp as of now, or none from a shard that is slow to answer. Such a one is not waited for again until it has been prompt. */
    CompletableFuture<Trimmed> trimmedNow(int shard) {
        if (slow.get(shard) || isSilent(shard)) {
            return CompletableFuture.completedFuture(Trimmed.NOTHING);
        }
        CompletableFuture<Trimmed> answer = ask(shard);
        return Futures.within(loop, PROMPT_MICROS, answer, Trimmed.NOTHING)
                .whenComplete((stamp, failure) -> slow.set(shard, !answer.isDone()));
    }

    private CompletableFuture<Trimmed> ask(int shard) {
        long askedAt = loop.nowMicros();
        CompletableFuture<Trimmed> answer = leaders.call(new ReadTrimmed(shard)).thenApply(trimmed -> {
            slow.set(shard, loop.nowMicros() - askedAt >= PROMPT_MICROS);
            return trimmed;
        });
        Question last = byShard.get(shard);
        if (last == null || last.answer.isDone()) {
            byShard.put(shard, new Question(askedAt, answer, last != null && last.answer.isCompletedExceptionally()));
        }
        return answer;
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
