package braid.erasure;

import braid.catalog.AdoptedVersion;
import braid.catalog.Catalog;
import braid.catalog.Erasure;
import braid.catalog.Schema;
import braid.catalog.ShardNumbers;
import braid.erasure.CleanupProtocol.CheckpointErasures;
import braid.erasure.CleanupProtocol.CleanNode;
import braid.erasure.CleanupProtocol.EmptyIntakes;
import braid.erasure.CleanupProtocol.NodeCleanness;
import braid.erasure.CleanupProtocol.NoteCleaned;
import braid.link.Futures;
import braid.model.BraidException;
import braid.peer.Leaders;
import braid.peer.NodeContext;
import braid.protocol.ErasureProtocol.ShardEnd;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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

    /** Each of these also empties one more of the layers that readers' pages pass. */
    private static final int CONFIRMING_ROUNDS = ReadBuffers.LAYERS;

    private static final long PATIENCE_MICROS = 5_000_000;
    private static final NodeCleanness SILENT = new NodeCleanness("does not answer", 0);

    final List<Erasure> erasures;
    private final NodeContext context;
    private final long id;
    private final int recoveries;
    private final List<ShardEnd> checkpoints = new ArrayList<>();

    /** By node, what the last round found, if all were clean. */
    private Map<Integer, Long> spells = Map.of();

    private int firstLaterShard;
    private int confirmed;
    private boolean awaitsASilentNode;
    private String waitingFor = "";

    Cleanup(NodeContext context, List<Erasure> erasures) {
        this.context = context;
        this.erasures = erasures;
        this.id = context.loop().random().nextLong();
        this.recoveries = context.catalog().recoveries().size();
    }

    /** Takes the next step, and returns whether no node has the values any more. */
    CompletableFuture<Boolean> step() {
        if (firstLaterShard == 0) {
            firstLaterShard = nextShard();
        }
        return checkpointTheRest()
                .thenCompose(all -> askNodes())
                .thenCompose(this::tellShards)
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

    /** Returns a number that is above every shard's so far, or 0. A catalog that has gone back may not know them all. */
    private int nextShard() {
        Catalog catalog = context.catalog();
        ShardNumbers numbers = ShardNumbers.of(catalog);
        boolean knowsAll = catalog.recoveries().isEmpty() || numbers.history() == catalog.history();
        return knowsAll && allNodesKnow(context) ? numbers.next() : 0;
    }

    /** Returns whether the cluster has the version of the protocol's later parts. */
    static boolean allNodesKnow(NodeContext context) {
        return AdoptedVersion.in(context.catalog()) >= 9;
    }

    private CompletableFuture<Boolean> tellShards(boolean isOver) {
        if (!isOver || !allNodesKnow(context)) {
            return CompletableFuture.completedFuture(isOver);
        }
        Set<Integer> present = Set.copyOf(context.catalog().shardIds());
        return Futures.all(checkpoints.stream()
                        .filter(end -> present.contains(end.shard()))
                        .map(end -> context.leaders().call(new NoteCleaned(end.shard(), end.stamp(), recoveries)))
                        .toList())
                .thenApply(told -> true);
    }

    /** At first those are all shards, and later the ones of the moves that were under way. */
    private CompletableFuture<?> checkpointTheRest() {
        Leaders leaders = context.leaders();
        List<Integer> shards = context.catalog().shardIds().stream()
                .filter(shard -> firstLaterShard == 0 || shard < firstLaterShard)
                .filter(shard -> checkpoints.stream().noneMatch(known -> known.shard() == shard))
                .toList();
        return Futures.all(shards.stream()
                        .map(shard -> leaders.call(new EmptyIntakes(shard)))
                        .toList())
                .thenCompose(emptied -> Futures.all(shards.stream()
                        .map(shard -> leaders.call(new CheckpointErasures(shard))
                                .thenApply(at -> new ShardEnd(shard, at.stamp())))
                        .toList()))
                .thenAccept(checkpoints::addAll);
    }

    private CompletableFuture<Boolean> askNodes() {
        List<Integer> nodes = context.catalog().members().stream()
                .map(Schema.Member::node)
                .sorted()
                .toList();
        CleanNode request = new CleanNode(
                id,
                erasures.stream().map(Erasure::table).distinct().toList(),
                List.copyOf(checkpoints),
                !spells.isEmpty(),
                firstLaterShard);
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
