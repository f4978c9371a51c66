package braid.peer;

import braid.catalog.Catalog;
import braid.host.Loop;
import braid.link.Dispatcher;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.ShardMap;
import braid.model.Words;
import braid.peer.PeerProtocol.Guess;
import braid.peer.PeerProtocol.PassRequest;
import braid.peer.PeerProtocol.WhoIsElected;
import braid.peer.PeerProtocol.WhoLeads;
import braid.protocol.GroupProtocol.Sync;
import braid.protocol.KafkaProtocol.Produce;
import braid.wire.Message;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Guesses which node leads each shard. A wrong guess is refused, and the next replica is tried, so finding a leader
 * needs neither announcements nor the catalog's leader.
 *
 * <p>A leader that is cut from this node keeps its place while its followers hear it. It is then reached by a
 * <em>detour</em> through one of them. A detour has one stop, so nothing can circle.
 */
public final class Leaders {
    public static final int UNKNOWN = -1;

    /** How long a call looks for a leader. */
    public static final long CALL_MICROS = 3_000_000;

    /** Each takes about 1 KiB. Every worker of a group keeps one open. */
    private static final int MAX_OPEN_CALLS = 32_768;

    /** A detour costs a hop, and a follower may have named a leader that has just died, so it is soon asked again. */
    private static final long DETOUR_MICROS = 100_000;

    private record Detour(int through, long askAgainAt) {}

    private final Loop loop;
    private final Catalog catalog;
    private final Peers peers;
    private final Map<Integer, Integer> guesses = new HashMap<>();
    private final Map<Integer, Detour> detours = new HashMap<>();
    private final Set<Integer> asking = new HashSet<>();
    private final SlowLeaders slowLeaders;
    private BooleanSupplier othersServeBetter = () -> false;
    private int openCalls;

    public Leaders(Loop loop, Catalog catalog, Peers peers, int self) {
        this.loop = loop;
        this.catalog = catalog;
        this.peers = peers;
        this.slowLeaders = new SlowLeaders(loop, catalog, peers, self, guesses);
    }

    /** Lets other nodes make their detours through this one, and keeps a quarter of the calls for clients that ask little. */
    public void serve(Dispatcher dispatcher) {
        dispatcher.checkFloodsBy(request -> {
            if (!(request instanceof Sync || request instanceof Produce)) {
                requireFewerThan(MAX_OPEN_CALLS / 4 * 3);
            }
        });
        dispatcher.serve(WhoLeads.class, (link, who) -> CompletableFuture.completedFuture(new Guess(of(who.shard()))));
        dispatcher.serve(PassRequest.class, (link, pass) -> {
            PeerProtocol.requireNode(link);
            return callDirectly(pass.open()).thenApply(Message.class::cast);
        });
    }

    /** Returns the most likely leader among the reachable replicas, or {@link #UNKNOWN}. */
    public int of(int shard) {
        List<Integer> replicas = catalog.replicasOf(shard);
        int first = Math.max(0, replicas.indexOf(guesses.getOrDefault(shard, UNKNOWN)));
        for (int i = 0; i < replicas.size(); i++) {
            int node = replicas.get((first + i) % replicas.size());
            if (peers.isReachable(node)) {
                guesses.put(shard, node);
                return node;
            }
        }
        return UNKNOWN;
    }

    /** Returns the node that must pass on what is meant for a shard's leader, or if there is no need {@link #UNKNOWN}. */
    public int detourTo(int shard) {
        Detour detour = detours.isEmpty() ? null : detours.get(shard);
        if (detour == null) {
            return UNKNOWN;
        } else if (!peers.isReachable(detour.through) || reachesAll(shard)) {
            detours.remove(shard);
            return UNKNOWN;
        }
        if (loop.nowMicros() >= detour.askAgainAt) {
            askWhoLeads(shard, detour.through);
        }
        return detour.through;
    }

    /** Says how to tell that a caller should ask another node, rather than wait for a shard that is out of reach. */
    void giveUpWhile(BooleanSupplier isCutOff) {
        othersServeBetter = isCutOff;
    }

    public void learn(int shard, int leader) {
        slowLeaders.learn(shard, leader);
    }

    /** Moves on to the next replica, unless the guess has moved on since this node was tried. */
    public void refusedBy(int shard, int node) {
        List<Integer> replicas = catalog.replicasOf(shard);
        if (!replicas.isEmpty() && guesses.getOrDefault(shard, UNKNOWN) == node) {
            int next = replicas.get((replicas.indexOf(node) + 1) % replicas.size());
            guesses.put(shard, next);
            correctBy(node, shard, next);
        }
        if (!reachesAll(shard)) {
            askWhoLeads(shard, node);
        }
    }

    /** In a handover, the node that has refused knows the successor, or is it. Each wrong try would cost writers a tick. */
    private void correctBy(int refuser, int shard, int guess) {
        Futures.whenDone(
                loop,
                peers.call(refuser, new WhoIsElected(shard)),
                told -> {
                    if (catalog.replicasOf(shard).contains(told.leader()) && peers.isReachable(told.leader())) {
                        guesses.replace(shard, guess, told.leader());
                    }
                },
                unanswered -> {});
    }

    /** Looks for a node that reaches a shard of which this one reaches no replica. */
    public void seekDetour(int shard) {
        List<Integer> others = peers.answering();
        if (!others.isEmpty()) {
            askWhoLeads(shard, others.get(loop.random().nextInt(others.size())));
        }
    }

    /** Returns whether this node reaches most of a shard's replicas, so that waiting for their election makes sense. */
    public boolean reachesMajority(int shard) {
        List<Integer> replicas = catalog.replicasOf(shard);
        return 2 * replicas.stream().filter(peers::isReachable).count() > replicas.size();
    }

    /** Throws while too many calls are open. A client's request that asks every shard checks this before it starts. */
    public void requireRoom() {
        requireFewerThan(MAX_OPEN_CALLS);
    }

    private void requireFewerThan(int calls) {
        if (openCalls >= calls) {
            throw new BraidException(
                    ErrorCode.OVERLOADED, "This node is waiting for " + openCalls + " answers from shards.", 500);
        }
    }

    /**
     * Sends a request to a shard's leader, trying for a few seconds. If this node reaches no replica, it looks for one that does. The
     * request must be safe to repeat.
     */
    public <R extends Message> CompletableFuture<R> call(ToShard<R> request) {
        CompletableFuture<R> answer =
                Futures.retrying(loop, CALL_MICROS, () -> isWorthWaitingFor(request.shard()), () -> {
                    if (of(request.shard()) == UNKNOWN) {
                        seekDetour(request.shard());
                    }
                    return callOnce(request);
                });
        openCalls++;
        return answer.whenComplete((reply, error) -> openCalls--)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        Futures.isRefusal(error, ErrorCode.NOT_LEADER) ? leaderless(request.shard()) : error));
    }

    private boolean isWorthWaitingFor(int shard) {
        return !peers.isCutOff() && (reachesMajority(shard) || !othersServeBetter.getAsBoolean());
    }

    /**
     * Asks shards by this node's map. Whenever one says {@code MOVED}, it waits for a newer map and asks anew, for a few seconds.
     */
    public <T> CompletableFuture<T> acrossMoves(Function<ShardMap, CompletableFuture<T>> question) {
        return acrossMoves(question, loop.nowMicros() + CALL_MICROS);
    }

    private <T> CompletableFuture<T> acrossMoves(Function<ShardMap, CompletableFuture<T>> question, long deadline) {
        ShardMap map = catalog.shardMap();
        return question.apply(map)
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.MOVED)
                        ? Futures.retrying(loop, deadline - loop.nowMicros(), () -> requireOtherThan(map))
                                .thenCompose(newer -> acrossMoves(question, deadline))
                        : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<ShardMap> requireOtherThan(ShardMap outdated) {
        return catalog.shardMap().equals(outdated)
                ? CompletableFuture.failedFuture(new BraidException(
                        ErrorCode.UNAVAILABLE,
                        "Some partitions are on their way to another shard. See 'braid cluster status'.",
                        5))
                : CompletableFuture.completedFuture(catalog.shardMap());
    }

    /** Sends a request to the most likely leader. */
    public <R extends Message> CompletableFuture<R> callOnce(ToShard<R> request) {
        int through = detourTo(request.shard());
        return through == UNKNOWN ? callDirectly(request) : callThrough(through, request);
    }

    /** The same, and if that fails while most of the shard's replicas are out of reach, has any node that answers pass it on. */
    public <R extends Message> CompletableFuture<R> callOnceByAnyWay(ToShard<R> request) {
        return callOnce(request).exceptionallyCompose(error -> {
            List<Integer> others = peers.answering();
            return Futures.cause(error) instanceof BraidException no
                            && no.isRetryable()
                            && !others.isEmpty()
                            && !reachesMajority(request.shard())
                    ? callThrough(others.get(loop.random().nextInt(others.size())), request)
                    : CompletableFuture.failedFuture(error);
        });
    }

    /** Has another node send a request to the leader. */
    @SuppressWarnings("unchecked") // The leader's reply comes back as it is.
    <R extends Message> CompletableFuture<R> callThrough(int node, ToShard<R> request) {
        return (CompletableFuture<R>) peers.call(node, PassRequest.of(request));
    }

    private <R extends Message> CompletableFuture<R> callDirectly(ToShard<R> request) {
        int shard = request.shard();
        int node = of(shard);
        if (node == UNKNOWN) {
            return CompletableFuture.failedFuture(unreachable(shard));
        }
        return peers.call(node, request).whenComplete((reply, error) -> {
            if (error != null
                    && Futures.cause(error) instanceof BraidException no
                    && no.code() == ErrorCode.NOT_LEADER) {
                refusedBy(shard, node);
            }
        });
    }

    public BraidException unreachable(int shard) {
        return new BraidException(
                ErrorCode.UNAVAILABLE,
                "No replica of shard " + shard + " is reachable; it is on nodes " + catalog.replicasOf(shard) + ".");
    }

    private boolean reachesAll(int shard) {
        return catalog.replicasOf(shard).stream().allMatch(peers::isReachable);
    }

    private void askWhoLeads(int shard, int replica) {
        if (asking.add(shard)) {
            Consumer<Integer> follow = leader -> {
                asking.remove(shard);
                if (catalog.replicasOf(shard).contains(leader) && !peers.isReachable(leader)) {
                    detours.put(shard, new Detour(replica, loop.nowMicros() + DETOUR_MICROS));
                } else {
                    detours.remove(shard);
                }
            };
            Futures.whenDone(
                    loop,
                    peers.call(replica, new WhoLeads(shard)),
                    guess -> follow.accept(guess.leader()),
                    refusal -> follow.accept(UNKNOWN));
        }
    }

    /** The last replica's "not me" says nothing to a client, which never chose that node. */
    public BraidException leaderless(int shard) {
        return new BraidException(
                ErrorCode.UNAVAILABLE,
                "There is no leader for %s, on nodes %s. Electing one takes a majority of them; see 'braid cluster status'."
                        .formatted(Words.shards(List.of(shard)), catalog.replicasOf(shard)));
    }
}
