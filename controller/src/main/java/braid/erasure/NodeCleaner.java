package braid.erasure;

import braid.catalog.Catalog;
import braid.compaction.ErasedValueFiles;
import braid.erasure.CleanupProtocol.CleanNode;
import braid.erasure.CleanupProtocol.DropReadBuffers;
import braid.erasure.CleanupProtocol.NodeCleanness;
import braid.history.History;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.model.ShardRange;
import braid.model.Stamps;
import braid.model.Words;
import braid.peer.NodeContext;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One node's part in a {@link Cleanup}. It purges the journal once its replicas have their checkpoints, and looks at what is left. */
final class NodeCleaner {
    /** A purge that was begun with these replicas. One that comes afterwards, or goes before it is done, may have written what it must remove. */
    private record Purge(CleanNode request, List<Shard> replicas, long id, BooleanSupplier isDone) {}

    private final NodeContext context;
    private final Shards shards;
    private final ErasedValueFiles values;
    private final ReadBuffers buffers;
    private @Nullable Purge purge;

    /** The journal cannot tell its later work from this purge's, so it is believed the first time that it is at rest. */
    private boolean isPurged;

    NodeCleaner(NodeContext context, Shards shards, ErasedValueFiles values, ReadBuffers buffers) {
        this.context = context;
        this.shards = shards;
        this.values = values;
        this.buffers = buffers;
        context.dispatcher().serve(CleanNode.class, (link, request) -> clean(request));
        context.dispatcher().serve(DropReadBuffers.class, (link, request) -> {
            buffers.drop(request.table(), request.through());
            return CompletableFuture.completedFuture(new Done());
        });
        shards.observe(new Shards.Observer() {
            @Override
            public void onRemoved(Shard shard) {
                if (purge != null
                        && purge.request.concerns(shard.id())
                        && !(isPurged && purge.replicas.contains(shard))) {
                    purge = null;
                }
            }
        });
    }

    private CompletableFuture<NodeCleanness> clean(CleanNode request) {
        Map<Integer, Long> checkpoints = new HashMap<>();
        request.checkpoints().forEach(end -> checkpoints.put(end.shard(), end.stamp()));
        List<Shard> replicas = shards.all().stream()
                .filter(shard -> shard.id() != Catalog.SHARD && request.concerns(shard.id()))
                .toList();
        String obstacle = obstacleToPurge(replicas, checkpoints);
        if (!obstacle.isEmpty()) {
            purge = null;
            return CompletableFuture.completedFuture(new NodeCleanness(obstacle, 0));
        }
        if (purge == null
                || purge.request.cleanup() != request.cleanup()
                || !Set.copyOf(purge.replicas).containsAll(replicas)) {
            purge = new Purge(
                    request,
                    replicas,
                    context.loop().random().nextLong(),
                    shards.replicas().purgeJournalWhole());
            isPurged = false;
        }
        isPurged |= purge.isDone.getAsBoolean();
        if (request.isConfirming()) {
            shards.replicas().forgetCheckpointedEntries();
            long through = checkpoints.values().stream().reduce(Stamps.NONE, Math::max);
            request.tables().forEach(table -> buffers.drop(table, through));
        }
        long spell = purge.id
                + purge.replicas.stream()
                        .mapToLong(shard -> shard.logs().history().eraser().copiedParts())
                        .sum();
        List<CompletableFuture<String>> obstacles = new ArrayList<>();
        replicas.forEach(
                shard -> obstacles.add(obstacleInHistory(shard, checkpoints.getOrDefault(shard.id(), Stamps.NONE))));
        obstacles.add(values.remain(request.tables(), request::concerns, checkpoints)
                .thenApply(any -> any ? "has latest values to rewrite" : ""));
        obstacles.add(strayHistory(request));
        obstacles.add(CompletableFuture.completedFuture(isPurged ? "" : "is clearing its journal"));
        return Futures.all(obstacles)
                .thenApply(all -> new NodeCleanness(
                        all.stream().filter(each -> !each.isEmpty()).findFirst().orElse(""), spell));
    }

    private String obstacleToPurge(List<Shard> replicas, Map<Integer, Long> checkpoints) {
        if (shards.replicas().isDiskFull()) {
            return "has a full disk";
        }
        for (Shard shard : replicas) {
            Long stamp = checkpoints.get(shard.id());
            if (stamp == null && hasOwnChanges(shard)) {
                return "has a replica of shard " + shard.id() + ", which is yet to begin or to be removed";
            } else if (stamp != null && shard.checkpointedStamp() < stamp) {
                return "has yet to catch up in shard " + shard.id();
            }
        }
        return "";
    }

    /** The successor of a move that was called off has none, and stays outside the map until it is retired. */
    private static boolean hasOwnChanges(Shard shard) {
        return shard.lastLoggedChange()
                > shard.span().predecessors().stream()
                        .mapToLong(ShardRange::until)
                        .reduce(Stamps.NONE, Math::max);
    }

    private static CompletableFuture<String> obstacleInHistory(Shard shard, long checkpoint) {
        History history = shard.logs().history();
        return !history.isWhole()
                ? CompletableFuture.completedFuture("is checking or repairing its history of shard " + shard.id())
                : history.eraser()
                        .filesLeft(checkpoint)
                        .thenApply(files -> files == 0
                                ? ""
                                : "has %s of shard %d to go through"
                                        .formatted(Words.count(files, "history file"), shard.id()));
    }

    private CompletableFuture<String> strayHistory(CleanNode request) {
        return shards.storage()
                .watchedWorker("erasure")
                .submit(shards.storage()::shardsWithFiles)
                .thenApply(found -> found.stream()
                        .filter(id -> request.concerns(id) && shards.get(id) == null)
                        .map(id -> "has history files of shard " + id + ", but no replica")
                        .findFirst()
                        .orElse(""));
    }
}
