package braid.kafka;

import braid.host.Loop;
import braid.model.Stamps;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Puts questions to a shard, which all consumers of a node share. An answer covers every record that was acknowledged before its
 * question was sent.
 *
 * <p>An <em>exact</em> question also commits a log entry, and so waits until a restarted shard is whole.
 */
final class ShardQuestions {
    private static final long NEVER = Long.MIN_VALUE;

    /** Each question costs a round of messages among the shard's replicas, so those that overlap keep this far apart. */
    private static final long APART_MICROS = 1_000;

    static final class Question {
        private final CompletableFuture<Void> ended = new CompletableFuture<>();
        boolean isExact;

        /** A stamp that the shard must have closed. */
        long through = Stamps.NONE;

        long sentAt;
    }

    private final Loop loop;
    private final Consumer<Question> send;
    private final int mostUnanswered;
    private final ArrayDeque<Question> unanswered = new ArrayDeque<>();
    private boolean isWaiting;
    private @Nullable Question last;
    private @Nullable Question next;
    private long confirmedAsOf = NEVER;
    private long exactAsOf = NEVER;

    /** Whoever sends a question must later call {@link #onAnswered} or {@link #end}. */
    ShardQuestions(Loop loop, int mostUnanswered, Consumer<Question> send) {
        this.mostUnanswered = mostUnanswered;
        this.loop = loop;
        this.send = send;
    }

    long confirmedAsOf() {
        return confirmedAsOf;
    }

    /** Returns whether the answers cover what was acknowledged before a moment. */
    boolean covers(long micros, boolean exact) {
        return (exact ? exactAsOf : confirmedAsOf) >= micros;
    }

    /** Sees to it that a question has been sent since a moment. Completes once that is answered or refused. */
    CompletableFuture<Void> askSince(long micros, boolean exact) {
        if (last != null && last.sentAt >= micros && (last.isExact || !exact)) {
            return last.ended;
        }
        Question question = next == null ? new Question() : next;
        next = question;
        question.isExact |= exact;
        askIfDue();
        return question.ended;
    }

    /** Has the shard close a stamp before it answers. Those that want that in one turn share a question. */
    CompletableFuture<Void> askThrough(long stamp) {
        if (last != null && last.through >= stamp && !last.ended.isDone()) {
            return last.ended;
        }
        Question question = next;
        if (question == null) {
            question = new Question();
            next = question;
            loop.execute(this::askIfDue);
        }
        question.through = Math.max(question.through, stamp);
        return question.ended;
    }

    /** Returns whether a question has been unanswered for so long. */
    boolean isOverdue(long micros) {
        return !unanswered.isEmpty() && loop.nowMicros() - unanswered.element().sentAt >= micros;
    }

    void onAnswered(Question question) {
        confirmedAsOf = Math.max(confirmedAsOf, question.sentAt);
        exactAsOf = question.isExact ? Math.max(exactAsOf, question.sentAt) : exactAsOf;
        end(question);
    }

    /** Ends a question. Called by itself, it says that the answer is of no use. */
    void end(Question question) {
        unanswered.remove(question);
        question.ended.complete(null);
        askIfDue();
    }

    private void askIfDue() {
        Question question = next;
        if (question == null || unanswered.size() >= mostUnanswered) {
            return;
        }
        long early = unanswered.isEmpty() ? 0 : unanswered.getLast().sentAt + APART_MICROS - loop.nowMicros();
        if (early <= 0) {
            next = null;
            last = question;
            unanswered.add(question);
            question.sentAt = loop.nowMicros();
            send.accept(question);
        } else if (!isWaiting) {
            isWaiting = true;
            loop.schedule(early, () -> {
                isWaiting = false;
                askIfDue();
            });
        }
    }
}
