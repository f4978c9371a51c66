package braid.peer;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Member;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Words;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Says when clients would be better served by another node: this one is cut from the majority of some shard, and either
 * only other nodes still reach that shard's leader, or this one has lost most of the cluster. A shard that is down for
 * everyone is no reason to send clients away, since they may not need it.
 *
 * <p>A node that wakes from a long pause sends them away too, for a moment. What lies in its sockets and queues may be
 * from clients that gave up long ago, and have written on elsewhere.
 */
public final class IsolationCheck {
    private static final long LOOK_MICROS = 100_000;

    /** Sending every client away costs far more than a wrong doubt, so the trouble must outlast one. */
    private static final int LOOKS_TO_BE_SURE = 3;

    /** For how long another node's word holds. */
    private static final int LOOKS_A_WITNESS_LASTS = 20;

    /** Time to find the way to a leader through its follower. */
    private static final long DETOUR_MICROS = 1_000_000;

    /** So many nodes, this one among them, stand for the cluster. */
    private static final int SAMPLE = 9;

    /** A gap between two looks after which a client may have given up, and one after which it must be assumed to have. */
    private static final long STALL_MICROS = 350_000;

    private static final long PAUSE_MICROS = 2_000_000;

    /** Time for the frontends to accept and read all that has waited for them. */
    private static final int LOOKS_AFTER_A_PAUSE = 5;

    private static final int COPIES = 3;
    private static final long NEVER = Long.MAX_VALUE;

    private final NodeContext context;
    private final IntFunction<ToShard<?>> question;
    private final List<Runnable> listeners = new ArrayList<>();
    private final PlainProducers producers;
    private int looksInTrouble;
    private int witnessLooksLeft;
    private boolean asking;
    private int looksUntilAwake;
    private volatile boolean stalled;
    private volatile boolean isCutOff;
    private volatile long lookedAt = NEVER;
    private volatile Optional<BraidException> trouble = Optional.empty();

    /** Starts to look. {@code question} makes a cheap request that only a shard's leader answers. */
    public IsolationCheck(NodeContext context, IntFunction<ToShard<?>> question) {
        this.context = context;
        this.question = question;
        this.producers = new PlainProducers(context);
        context.loop().every(LOOK_MICROS, this::look);
        context.leaders().giveUpWhile(this::isCutOff);
    }

    /** Returns why this node cannot serve, if it cannot. Safe on any thread. */
    public Optional<BraidException> trouble() {
        return sinceLastLook() > PAUSE_MICROS ? Optional.of(paused()) : trouble;
    }

    /** Returns whether its trouble is more than a pause that is over. Safe on any thread. */
    public boolean isCutOff() {
        return isCutOff;
    }

    /** Returns whether this node has stood still since its last look but one. Safe on any thread. */
    public boolean isWaking() {
        return sinceLastLook() > STALL_MICROS || stalled;
    }

    /** Returns the clients that are best served here, whatever has changed since they came. */
    public PlainProducers producers() {
        return producers;
    }

    /** Calls back, on the node's loop, when the trouble begins and when it ends. */
    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    private void look() {
        long now = context.loop().nowMicros();
        stalled = now - lookedAt > STALL_MICROS;
        looksUntilAwake = now - lookedAt > PAUSE_MICROS ? LOOKS_AFTER_A_PAUSE : Math.max(0, looksUntilAwake - 1);
        List<Integer> shards = shardsOutOfReach();
        looksInTrouble = shards.isEmpty() ? 0 : looksInTrouble + 1;
        witnessLooksLeft = shards.isEmpty() ? 0 : Math.max(0, witnessLooksLeft - 1);
        boolean hasLostMost = !shards.isEmpty() && hasLostMost();
        boolean cutOff = hasLostMost || witnessLooksLeft > 0;
        if (!shards.isEmpty() && !hasLostMost) { // The witnesses in a lost zone would come to dial the whole cluster.
            askWitness(pick(shards));
        }
        isCutOff = looksUntilAwake == 0 && cutOff && looksInTrouble > LOOKS_TO_BE_SURE;
        if ((looksUntilAwake > 0 || isCutOff) != trouble.isPresent()) {
            trouble = trouble.isPresent()
                    ? Optional.empty()
                    : Optional.of(looksUntilAwake > 0 ? paused() : refusal(shards));
            listeners.forEach(Runnable::run);
        }
        lookedAt = now; // Last, so that other threads see either the gap or what follows from it.
    }

    private long sinceLastLook() {
        return context.loop().nowMicros() - lookedAt;
    }

    private BraidException paused() {
        return new BraidException(
                ErrorCode.UNAVAILABLE, "Node " + context.self() + " is just back from a pause. Try another node.");
    }

    /** Dials only for shards whose nodes are known to be lost, so that one dead node draws no calls from all others. */
    private List<Integer> shardsOutOfReach() {
        Peers peers = context.peers();
        List<Integer> lost = peers.lost();
        if (lost.isEmpty()) {
            return List.of();
        }
        Catalog catalog = context.catalog();
        return catalog.shardIds().stream()
                .filter(shard -> {
                    List<Integer> nodes = catalog.replicasOf(shard);
                    return nodes.stream().anyMatch(lost::contains)
                            && possibleVotersOf(shard, nodes).stream()
                                    .allMatch(voters -> isMostOf(
                                                    voters,
                                                    voters.stream()
                                                            .filter(lost::contains)
                                                            .count())
                                            && hasLostMostOf(voters));
                })
                .toList();
    }

    /** A shard that is being copied has its old voters, or once some of the new ones have caught up, perhaps those. */
    private List<List<Integer>> possibleVotersOf(int shard, List<Integer> nodes) {
        Holding holding = nodes.size() > COPIES ? context.catalog().get(Schema.HOLDING, shard) : null;
        return holding == null
                ? List.of(nodes)
                : holding.caughtUp().isEmpty()
                        ? List.of(holding.replicas())
                        : List.of(holding.replicas(), holding.wanted());
    }

    /** Neighbours by id are spread over the zones. */
    private boolean hasLostMost() {
        return hasLostMostOf(context.catalog().members().stream()
                .map(Member::node)
                .sorted(Comparator.comparing(node -> node < context.self()))
                .limit(SAMPLE)
                .toList());
    }

    private boolean hasLostMostOf(List<Integer> nodes) {
        return isMostOf(
                nodes,
                nodes.stream()
                        .filter(node -> !context.peers().isReachable(node))
                        .count());
    }

    private void askWitness(int shard) {
        List<Integer> witnesses = context.peers().answering();
        if (!asking && !witnesses.isEmpty()) {
            asking = true;
            Futures.whenDone(
                    context.loop(),
                    context.leaders()
                            .callThrough(pick(witnesses), question.apply(shard))
                            .thenCompose(answered -> isServedByAReplica(shard)),
                    isServed -> {
                        asking = false;
                        witnessLooksLeft = isServed ? witnessLooksLeft : LOOKS_A_WITNESS_LASTS;
                    },
                    refusal -> asking = false);
        }
    }

    /** One replica that is in touch with the others is enough: it serves readers, and passes writes on. */
    private CompletableFuture<Boolean> isServedByAReplica(int shard) {
        boolean reachesOne = context.catalog().replicasOf(shard).stream()
                .anyMatch(node -> node != context.self() && context.peers().isReachable(node));
        return reachesOne
                ? Futures.retrying(
                                context.loop(),
                                DETOUR_MICROS,
                                () -> context.leaders().callOnce(question.apply(shard)))
                        .handle((answer, refusal) -> refusal == null)
                : CompletableFuture.completedFuture(false);
    }

    private BraidException refusal(List<Integer> shards) {
        return new BraidException(
                ErrorCode.UNAVAILABLE,
                "Node %d cannot reach a majority of %s. Try another node."
                        .formatted(context.self(), Words.shards(shards)));
    }

    private int pick(List<Integer> choices) {
        return choices.get(context.loop().random().nextInt(choices.size()));
    }

    private static boolean isMostOf(List<Integer> nodes, long count) {
        return 2 * count > nodes.size();
    }
}
