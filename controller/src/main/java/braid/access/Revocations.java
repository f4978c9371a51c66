package braid.access;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.access.AccessProtocol.ConfirmRevoked;
import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.metadata.Editor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Token;
import braid.peer.NodeContext;
import braid.protocol.SecurityProtocol.Revoked;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** On the catalog's leader: finds out when a revocation holds on every node, since each has confirmed it or lost its {@link Lease}. */
final class Revocations {
    private static final long ROUND_MICROS = 2_000_000;

    /** The nodes that may still serve some tokens, and since when their revocation has been committed at the latest. */
    private record Spread(long since, Set<Integer> unconfirmed) {}

    private final NodeContext context;
    private final Catalog catalog;
    private final Map<List<String>, Spread> spreads = new HashMap<>();

    /** When this node first knew of each removal. A removed node renews no lease, but may still hold one. */
    private final Map<Integer, Long> removedAt = new HashMap<>();

    Revocations(NodeContext context) {
        this.context = context;
        this.catalog = context.catalog();
    }

    void serve(Editor editor) {
        context.dispatcher().serve(ConfirmRevoked.class, (link, request) -> confirm(request.hashes()));
        editor.onLeading(() -> {
            spreads.clear();
            return completedFuture(null);
        });
        catalog.onChange(this::noteRemovals);
        noteRemovals();
    }

    /** Asks the nodes that have yet to confirm a committed revocation, and after at most a round returns those that still have to. */
    CompletableFuture<Revoked> spread(List<String> hashes) {
        spreads.keySet().removeIf(known -> !areRevoked(known));
        Spread spread = spreads.computeIfAbsent(
                hashes, unused -> new Spread(context.loop().nowMicros(), nodesThatMayServe()));
        if (isOver(spread.since)) {
            spread.unconfirmed.clear();
        }
        CompletableFuture<Boolean> everywhere = new CompletableFuture<>();
        Runnable check = () -> {
            if (spread.unconfirmed.isEmpty()) {
                everywhere.complete(true);
            }
        };
        for (int node : List.copyOf(spread.unconfirmed)) {
            Futures.whenDone(
                    context.loop(),
                    context.peers().call(node, new ConfirmRevoked(hashes)),
                    done -> {
                        spread.unconfirmed.remove(node);
                        check.run();
                    },
                    silent -> {});
        }
        check.run();
        return Futures.within(context.loop(), ROUND_MICROS, everywhere, false)
                .thenApply(all -> new Revoked(List.copyOf(spread.unconfirmed)));
    }

    private Set<Integer> nodesThatMayServe() {
        Set<Integer> nodes = new TreeSet<>();
        catalog.members().forEach(member -> nodes.add(member.node()));
        removedAt.keySet().stream()
                .filter(node -> !isOver(removedAt.getOrDefault(node, 0L)))
                .forEach(nodes::add);
        return nodes;
    }

    private boolean isOver(long leaseFrom) {
        return context.loop().nowMicros() - leaseFrom >= Lease.SURELY_OVER_MICROS;
    }

    /** A copy that has the revocation has ended the token's links already. */
    private CompletableFuture<Done> confirm(List<String> hashes) {
        return (areRevoked(hashes) ? completedFuture(null) : catalog.refresh()).thenApply(fresh -> {
            if (!areRevoked(hashes)) {
                throw new BraidException(ErrorCode.UNAVAILABLE, "This node's catalog lacks the revocation.");
            }
            return new Done();
        });
    }

    private boolean areRevoked(List<String> hashes) {
        return hashes.stream().allMatch(hash -> {
            Token token = catalog.get(Schema.TOKEN, hash);
            return token != null && token.revoked();
        });
    }

    private void noteRemovals() {
        Schema.Retired retired = catalog.get(Schema.RETIRED, "");
        if (retired != null) {
            retired.nodes()
                    .forEach(node -> removedAt.putIfAbsent(node, context.loop().nowMicros()));
        }
    }
}
