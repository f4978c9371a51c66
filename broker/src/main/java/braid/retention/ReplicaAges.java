package braid.retention;

import braid.history.History;
import braid.history.StoredFile;
import braid.link.Futures;
import braid.link.Request;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.retention.RetentionProtocol.FindOldFiles;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.Shards;
import braid.wire.Message;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;

/** The ages of a shard's files by its replicas' running clocks. No trim goes by a higher age than these answers have. */
public final class ReplicaAges {
    private static final long PATIENCE_MICROS = 1_000_000;

    private ReplicaAges() {}

    static void serve(NodeContext context, Shards shards) {
        IntFunction<History> histories = id -> {
            Shard shard = shards.get(id);
            if (shard == null) {
                throw new BraidException(ErrorCode.UNAVAILABLE, "Shard " + id + " is not here.");
            }
            return shard.logs().history();
        };
        context.dispatcher()
                .serve(
                        FindOldFiles.class,
                        (link, find) -> CompletableFuture.completedFuture(
                                new Stamped(olderThan(find.millis(), histories.apply(find.shard())))));
    }

    /** Gives the end of the last file that was ended so long ago, or 0. */
    public static CompletableFuture<Long> olderThan(long millis, NodeContext context, int shard) {
        return highest(context, shard, new FindOldFiles(shard, millis), Stamped::stamp);
    }

    /** Returns the same for one replica. */
    static long olderThan(long millis, History history) {
        long through = 0;
        for (StoredFile file : history.endedFiles()) {
            if (file.isEnded()) {
                if (history.clock().millis() - file.endedAtMillis() < millis) {
                    break;
                }
                through = file.end();
            }
        }
        return through;
    }

    /** A trim needs a majority, and so one of any majority that answers here. */
    private static <R extends Message> CompletableFuture<Long> highest(
            NodeContext context, int shard, Request<R> question, ToLongFunction<R> figure) {
        List<Integer> replicas = context.catalog().replicasOf(shard);
        return Futures.all(replicas.stream()
                        .map(node -> Futures.within(
                                context.loop(),
                                PATIENCE_MICROS,
                                context.peers()
                                        .call(node, question)
                                        .thenApply(answer -> OptionalLong.of(figure.applyAsLong(answer))),
                                OptionalLong.empty()))
                        .toList())
                .thenApply(answers -> {
                    var heard =
                            answers.stream().flatMapToLong(OptionalLong::stream).summaryStatistics();
                    if (heard.getCount() * 2 <= replicas.size()) {
                        throw new BraidException(
                                ErrorCode.UNAVAILABLE, "Too few replicas of shard " + shard + " answer.");
                    }
                    return heard.getMax();
                });
    }
}
