package braid.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Words;
import braid.protocol.AdminProtocol.FindSilentNodes;
import braid.protocol.AdminProtocol.SilentNode;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Looks from the operator's side at the nodes that the cluster does not reach. To a survivor, nodes that are cut off look
 * dead. They would not hear of a forced recovery: they could go on acknowledging writes that the cluster lacks, and giving
 * newer changes to a reader of lost ones.
 */
final class MissingNodes {
    /** {@code refusal} is empty if the node served the request. */
    private record Answer(SilentNode node, String refusal) {}

    private MissingNodes() {}

    /** Fails with {@code CONFLICT} if one of them answers this client, whichever shards it has. */
    static CompletableFuture<?> requireStopped(BraidClient client) {
        // The second look is for a node that has only just started.
        return runningApart(client)
                .thenCompose(first -> first.isEmpty() ? completedFuture(first) : runningApart(client))
                .thenAccept(MissingNodes::requireNone);
    }

    private static CompletableFuture<List<Answer>> runningApart(BraidClient client) {
        return client.call(new FindSilentNodes())
                .thenCompose(found -> Futures.all(found.nodes().stream()
                        .map(node -> client.answerAt(node.address())
                                .thenApply(answer -> answer.map(refusal -> new Answer(node, refusal))))
                        .toList()))
                .thenApply(answers -> answers.stream().flatMap(Optional::stream).toList());
    }

    private static void requireNone(List<Answer> running) {
        if (!running.isEmpty()) {
            Answer first = running.get(0);
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    ("Nothing was changed: the cluster does not reach %s, but this client does, as at %s. Nodes that are"
                                    + " only cut off would go on serving beside the recovery. Mend the network or stop"
                                    + " them, and preview again.%s")
                            .formatted(
                                    Words.nodes(running.stream()
                                            .map(answer -> answer.node.id())
                                            .toList()),
                                    first.node.address(),
                                    first.refusal.isEmpty() ? "" : " Its answer: " + first.refusal));
        }
    }
}
