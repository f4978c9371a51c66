package braid.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Words;
import braid.protocol.AdminProtocol.FindSilentNodes;
import braid.protocol.AdminProtocol.GetStatus;
import braid.protocol.AdminProtocol.SilentNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Looks from the operator's side at the nodes that the cluster does not reach. To a survivor, nodes that are cut off look
 * dead. They would not hear of a forced recovery: they could go on acknowledging writes that the cluster lacks, and giving
 * newer changes to a reader of lost ones.
 */
final class MissingNodes {
    private MissingNodes() {}

    /** Fails with {@code CONFLICT} if one of them answers this client, whichever shards it has. */
    static CompletableFuture<?> requireStopped(BraidClient client) {
        // The second look is for a node that has only just started.
        return runningApart(client)
                .thenCompose(first -> first.isEmpty() ? completedFuture(first) : runningApart(client))
                .thenAccept(MissingNodes::requireNone);
    }

    private static CompletableFuture<List<SilentNode>> runningApart(BraidClient client) {
        return client.call(new FindSilentNodes()).thenCompose(found -> {
            List<SilentNode> silent = found.nodes();
            return Futures.all(silent.stream()
                            .map(node -> answers(client, node, found.cluster()))
                            .toList())
                    .thenApply(answers -> IntStream.range(0, silent.size())
                            .filter(answers::get)
                            .mapToObj(silent::get)
                            .toList());
        });
    }

    /** A node that does not know the operator's token is running too. */
    private static CompletableFuture<Boolean> answers(BraidClient client, SilentNode node, long cluster) {
        return client.callAside(node.address(), new GetStatus())
                .thenApply(status -> status.cluster() == cluster)
                .exceptionally(failure -> Futures.cause(failure) instanceof BraidException refusal
                        && refusal.code() == ErrorCode.UNAUTHENTICATED);
    }

    private static void requireNone(List<SilentNode> running) {
        if (!running.isEmpty()) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    ("Nothing was changed: the cluster does not reach %s, but this client does, as at %s. Nodes that are"
                                    + " only cut off would go on serving beside the recovery. Mend the network or stop"
                                    + " them, and preview again.")
                            .formatted(
                                    Words.nodes(
                                            running.stream().map(SilentNode::id).toList()),
                                    running.get(0).address()));
        }
    }
}
