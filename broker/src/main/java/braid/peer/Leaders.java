package braid.peer;

import braid.catalog.Catalog;
import braid.host.Loop;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Words;
import braid.wire.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Guesses which node leads each shard. A wrong guess is refused, and the next replica is tried, so finding a leader
 * needs neither announcements nor the catalog's leader.
 */
public final class Leaders {
    public static final int UNKNOWN = -1;

    private static final long CALL_MICROS = 3_000_000;
    /** Each takes about 1 KiB. Every worker of a group keeps one open. */
    private static final int MAX_OPEN_CALLS = 32_768;

    private final Loop loop;
    private final Catalog catalog;
    private final Peers peers;
    private final Map<Integer, Integer> guesses = new HashMap<>();
    private int openCalls;

    public Leaders(Loop loop, Catalog catalog, Peers peers) {
        this.loop = loop;
        this.catalog = catalog;
        this.peers = peers;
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

    public void learn(int shard, int leader) {
        guesses.put(shard, leader);
    }

    /** Moves on to the next replica, unless the guess has moved on since this node was tried. */
    public void refusedBy(int shard, int node) {
        List<Integer> replicas = catalog.replicasOf(shard);
        if (!replicas.isEmpty() && guesses.getOrDefault(shard, UNKNOWN) == node) {
            guesses.put(shard, replicas.get((replicas.indexOf(node) + 1) % replicas.size()));
        }
    }

    /** Throws while too many calls are open. A client's request that asks every shard checks this before it starts. */
    public void requireRoom() {
        if (openCalls >= MAX_OPEN_CALLS) {
            throw new BraidException(
                    ErrorCode.OVERLOADED, "This node is waiting for " + openCalls + " answers from shards.", 500);
        }
    }

    /** Sends a request to a shard's leader, trying for a few seconds. The request must be safe to repeat. */
    public <R extends Message> CompletableFuture<R> call(ToShard<R> request) {
        CompletableFuture<R> answer =
                Futures.retrying(loop, CALL_MICROS, () -> !peers.isCutOff(), () -> callOnce(request));
        openCalls++;
        return answer.whenComplete((reply, error) -> openCalls--)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        Futures.isRefusal(error, ErrorCode.NOT_LEADER) ? leaderless(request.shard()) : error));
    }

    /** Sends a request to the most likely leader. */
    public <R extends Message> CompletableFuture<R> callOnce(ToShard<R> request) {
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

    /** The last replica's "not me" says nothing to a client, which never chose that node. */
    private BraidException leaderless(int shard) {
        return new BraidException(
                ErrorCode.UNAVAILABLE,
                "There is no leader for %s, on nodes %s. Electing one takes a majority of them; see 'braid cluster status'."
                        .formatted(Words.shards(List.of(shard)), catalog.replicasOf(shard)));
    }
}
