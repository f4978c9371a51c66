package braid.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.host.Loop;
import braid.kafka.fetch.Claims.Claim;
import braid.link.Futures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * Lets one connection cross a gap only once its other offsets have been judged. A consumer that has read a lost record in one
 * partition thus gets its error before the newer records of another, though no group may know of it.
 */
final class GapGate {
    /** A silent shard holds up the others for so long, once. */
    private static final long PATIENCE_MICROS = 5_000_000;

    private final Map<TopicPartition, CompletableFuture<Boolean>> unjudged = new HashMap<>();
    private CompletableFuture<?> opened = completedFuture(null);
    private int recoveries;

    void onAsked(TopicPartition name) {
        unjudged.putIfAbsent(name, new CompletableFuture<>());
    }

    /** Notes that an offset is sound, or that the client has its final error. */
    void onJudged(TopicPartition name) {
        CompletableFuture<Boolean> judged = unjudged.remove(name);
        if (judged != null) {
            judged.complete(true);
        }
    }

    CompletableFuture<Claim> admit(Loop loop, Claim claim, long offset) {
        if (!claim.hasGapAfter(offset)) {
            return completedFuture(claim);
        }
        if (claim.numbering().recoveries() > recoveries) {
            recoveries = claim.numbering().recoveries();
            // It opens in a later turn, when the answer with the error has gone.
            opened = Futures.within(loop, PATIENCE_MICROS, Futures.all(List.copyOf(unjudged.values())), List.of())
                    .thenRunAsync(() -> {}, loop);
        }
        return opened.thenApply(open -> claim);
    }
}
