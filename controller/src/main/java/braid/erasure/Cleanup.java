package braid.erasure;

import braid.catalog.Erasure;
import braid.catalog.Schema;
import braid.erasure.CleanupProtocol.CheckpointErasures;
import braid.erasure.CleanupProtocol.CleanNode;
import braid.erasure.CleanupProtocol.EmptyIntakes;
import braid.erasure.CleanupProtocol.NodeCleanness;
import braid.link.Futures;
import braid.model.BraidException;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.protocol.ErasureProtocol.ShardEnd;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt of the catalog's leader to get some erasures' values off all disks. Any shard's journal may have them, as a Kafka
 * intake, and any node's, as a former replica. So every shard checkpoints, and then every node is asked until it is clean.
 *
 * <p>A node that is clean may yet copy from one that is not. So the attempt succeeds only when all have been clean for several rounds,
 * and none has got anything in between.
 */
final class Cleanup {
    private static final Logger LOG = LoggerFactory.getLogger(Cleanup.class);

    /** Each of these also empties one more of the layers that readers' pages pass: a merger, a relay and a frontend. */
    private static final int CONFIRMING_ROUNDS = 3;

    private static final long PATIENCE_MICROS = 5_000_000;
    private static final NodeCleanness SILENT = new NodeCleanness("does not answer", 0);

    final List<Erasure> erasures;
    private final NodeContext context;
    private final long id;
    private @Nullable List<ShardEnd> checkpoints;

    /** By node, what the last round found, if all were clean. */
    private Map<Integer, Long> spells = Map.of();

    private int confirmed;
    private boolean awaitsASilentNode;
    private String waitingFor = "";

    Cleanup(NodeContext context, List<Erasure> erasures) {
        this.context = context;
        this.erasures = erasures;
        this.id = context.loop().random().nextLong();
    }

    /** Takes the next step, and returns whether no node has the values any more. */
    CompletableFuture<Boolean> step() {
        List<ShardEnd> known = checkpoints;
        return (known == null ? checkpointAll().thenCompose(this::askNodes) : askNodes(known))
                .whenComplete((isOver, error) -> {
                    if (error != null && Futures.cause(error) instanceof BraidException refusal) {
                        waitingFor = refusal.getMessage();
                    }
                });
    }

    String waitingFor() {
        return waitingFor;
    }

    boolean awaitsASilentNode() {
        return awaitsASilentNode;
    }

    private CompletableFuture<List<ShardEnd>> checkpointAll() {
        Leaders leaders = context.leaders();
        List<Integer> shards = context.catalog().shardIds();
        return Futures.all(shards.stream()
                        .map(shard -> leaders.call(new EmptyIntakes(shard)))
                        .toList())
                .thenCompose(emptied -> Futures.all(shards.stream()
                        .map(shard -> leaders.call(new CheckpointErasures(shard))
                                .thenApply(at -> new ShardEnd(shard, at.stamp())))
                        .toList()))
                .thenApply(all -> checkpoints = all);
    }

    private CompletableFuture<Boolean> askNodes(List<ShardEnd> known) {
        List<Integer> nodes = context.catalog().members().stream()
                .map(Schema.Member::node)
                .sorted()
                .toList();
        CleanNode request = new CleanNode(
                id, erasures.stream().map(Erasure::table).distinct().toList(), known, !spells.isEmpty());
        return Futures.all(nodes.stream()
                        .map(node -> Futures.within(
                                context.loop(), PATIENCE_MICROS, context.peers().call(node, request), SILENT))
                        .toList())
                .thenApply(answers -> judge(nodes, answers));
    }

    private boolean judge(List<Integer> nodes, List<NodeCleanness> answers) {
        LOG.debug("For {} erasures, nodes {} say {}", erasures.size(), nodes, answers);
        Map<Integer, Long> found = new HashMap<>();
        awaitsASilentNode = answers.contains(SILENT);
        waitingFor = "";
        for (int i = 0; i < nodes.size(); i++) {
            NodeCleanness answer = answers.get(i);
            found.put(nodes.get(i), answer.spell());
            if (!answer.obstacle().isEmpty() && (waitingFor.isEmpty() || answer.equals(SILENT))) {
                waitingFor = "Node " + nodes.get(i) + " " + answer.obstacle() + ".";
            }
        }
        confirmed = waitingFor.isEmpty() && found.equals(spells) ? confirmed + 1 : 0;
        spells = waitingFor.isEmpty() ? found : Map.of();
        return confirmed >= CONFIRMING_ROUNDS;
    }
}
