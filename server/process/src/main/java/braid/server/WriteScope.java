package braid.server;

import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The writing that a frontend does for one client, which must not outlast that client's wait.
 *
 * <p>A client that is refused or hung up on writes on elsewhere. So a frontend first {@linkplain #withdraw withdraws} the
 * scope, and tells the client only when its copies have {@linkplain #lapsed lapsed}. Owned by the loop.
 */
public final class WriteScope {
    private final FrontendContext context;
    private final List<CompletableFuture<Void>> awaitingAnswers = new ArrayList<>();
    private @Nullable BraidException withdrawn;
    private long unanswered;
    private long lapseAt;
    private boolean outlastsPauses;
    private CompletableFuture<?> hold = CompletableFuture.completedFuture(null);

    public WriteScope(FrontendContext context) {
        this.context = context;
    }

    /** Sees to it that nothing more is sent, and returns the first reason that was given for that. */
    public BraidException withdraw(BraidException why) {
        withdrawn = withdrawn != null ? withdrawn : why;
        return withdrawn;
    }

    /** Says whether its client waits for nothing, and so neither gives up during a pause of the node nor sends anything again. */
    public void setOutlastsPauses(boolean outlasts) {
        outlastsPauses = outlasts;
    }

    /** Returns whether the node's trouble, if it has any, leaves this scope alone. */
    public boolean outlastsTrouble() {
        return outlastsPauses && !context.isCutOff();
    }

    /** Sends nothing until a check is over, which is begun unless one is under way. */
    public void holdFor(Supplier<CompletableFuture<?>> check) {
        hold = hold.isDone() ? check.get() : hold;
    }

    /** Returns why nothing more may be sent, or null. A node that sends its clients away ends their scopes. */
    public @Nullable BraidException whyWithdrawn() {
        return context.trouble()
                .filter(why -> !outlastsTrouble())
                .map(this::withdraw)
                .orElse(withdrawn);
    }

    /** Returns why nothing may be sent just now, or null. After a stall, the sockets must first show who has left. */
    public @Nullable BraidException obstacle() {
        boolean waking = context.isWaking() || context.trouble().isPresent() || !hold.isDone();
        BraidException why = whyWithdrawn();
        return why == null && waking ? new BraidException(ErrorCode.BUSY, "This node has just stalled.") : why;
    }

    /** Notes a copy that a leader may take until this time of the loop. */
    public void onSent(long validUntil) {
        unanswered++;
        lapseAt = Math.max(lapseAt, validUntil);
    }

    public void onAnswered() {
        if (--unanswered == 0) {
            List.copyOf(awaitingAnswers).forEach(each -> each.complete(null));
        }
    }

    /** Completes once all that has been sent so far either has its place in a shard's order, or can get none. */
    public CompletableFuture<Void> lapsed() {
        long left = lapseAt - context.loop().nowMicros();
        if (unanswered == 0 || left <= 0) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Void> lapse = new CompletableFuture<>();
        awaitingAnswers.add(lapse);
        Loop.Timer timer = context.loop().schedule(left, () -> lapse.complete(null));
        return lapse.thenRun(() -> {
            timer.cancel();
            awaitingAnswers.removeIf(CompletableFuture::isDone);
        });
    }
}
