package braid.client;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Words;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.AdminProtocol.GetStatus;
import braid.protocol.AdminProtocol.Recovered;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Looks from the operator's side at the nodes that a forced recovery would give up. To a survivor, nodes that are cut off
 * look dead. They may still have a majority, and would go on acknowledging writes that are then lost.
 */
final class MissingNodes {
    private MissingNodes() {}

    /** Fails with {@code CONFLICT} if one of them answers, and sees a leader where it does not see the survivor. */
    static CompletableFuture<?> requireStopped(BraidClient client, List<Recovered> plan) {
        return Futures.all(plan.stream()
                .flatMap(step -> step.silent().stream())
                .distinct()
                .map(address -> client.callAside(address, new GetStatus())
                        .handle((status, silence) -> silence == null ? shardsLedIn(status, plan) : List.<Integer>of())
                        .thenAccept(led -> {
                            if (!led.isEmpty()) {
                                throw cutOff(address, led);
                            }
                        }))
                .toList());
    }

    private static List<Integer> shardsLedIn(ClusterStatus status, List<Recovered> plan) {
        return plan.stream()
                .filter(step -> status.nodes().stream().noneMatch(node -> node.id() == step.survivor() && node.up()))
                .map(Recovered::shard)
                .filter(id -> status.shards().stream().anyMatch(shard -> shard.shard() == id && shard.leader() >= 0))
                .toList();
    }

    private static BraidException cutOff(String address, List<Integer> shards) {
        return new BraidException(
                ErrorCode.CONFLICT,
                ("Nothing was changed: the node at %s is only cut off, and on its side a majority still takes writes for %s."
                                + " A recovery would lose them. Mend the network, or stop the nodes of that side.")
                        .formatted(address, Words.shards(shards)));
    }
}
