package braid.client;

import braid.link.Futures;
import braid.model.ErrorCode;
import braid.protocol.GroupProtocol.GroupTicket;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** One request that changes a group, with the {@link GroupTicket} that it needs. */
record TicketedRequest<T>(
        Supplier<CompletableFuture<GroupTicket>> tickets, Function<GroupTicket, CompletableFuture<T>> request) {
    private static final int TRIES = 100;

    CompletableFuture<T> send() {
        return tickets.get().thenCompose(ticket -> send(ticket, TRIES));
    }

    /** The revision stays the first, since an earlier copy may have taken effect. */
    private CompletableFuture<T> send(GroupTicket ticket, int tries) {
        return request.apply(ticket).exceptionallyCompose(failure -> {
            if (!Futures.isRefusal(failure, ErrorCode.FENCED)) {
                return CompletableFuture.failedFuture(failure);
            }
            return tries == 1
                    ? Futures.refused(ErrorCode.BUSY, "The group keeps changing. Try again.")
                    : tickets.get().thenCompose(next -> send(next.withRevision(ticket.revision()), tries - 1));
        });
    }
}
