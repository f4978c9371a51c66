package braid.retention;

import braid.history.History;
import braid.link.Futures;
import braid.link.Request;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.retention.RetentionProtocol.Age;
import braid.retention.RetentionProtocol.FindOldFiles;
import braid.retention.RetentionProtocol.ReadFileAge;
import braid.shard.Shard;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.Shards;
import braid.wire.Message;
import java.util.List;
import java.util.LongSummaryStatistics;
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
                        (link, find) -> CompletableFuture.completedFuture(new Stamped(
                                ClosedEnds.NONE.olderThan(find.millis(), 0, histories.apply(find.shard())))));
        context.dispatcher()
                .serve(
                        ReadFileAge.class,
                        (link, read) ->
                                CompletableFuture.completedFuture(ageIn(histories.apply(read.shard()), read.stamp())));
    }

    /** Gives the end of the last file that was ended so long ago, or 0. */
    public static CompletableFuture<Long> olderThan(long millis, NodeContext context, int shard) {
        return highest(context, shard, new FindOldFiles(shard, millis), Stamped::stamp);
    }

    /** Gives the age of the first file that reaches a stamp, or 0. */
    static CompletableFuture<Long> ageOfFileWith(long stamp, NodeContext context, int shard) {
        return highest(context, shard, new ReadFileAge(shard, stamp), Age::millis);
    }

    private static Age ageIn(History history, long stamp) {
        return new Age(history.endedFiles().stream()
                .filter(file -> file.end() >= stamp)
                .mapToLong(file -> history.clock().millis() - file.endedAtMillis())
                .findFirst()
                .orElse(0));
    }

    /** A trim needs a majority, and so one of any majority that answers here. */
    private static <R extends Message> CompletableFuture<Long> highest(
            NodeContext context, int shard, Request<R> question, ToLongFunction<R> figure) {
        List<Integer> replicas = context.catalog().replicasOf(shard);
        CompletableFuture<Long> ofMajority = new CompletableFuture<>();
        LongSummaryStatistics heard = new LongSummaryStatistics();
        for (int node : replicas) {
            Futures.whenDone(
                    context.loop(),
                    context.peers().call(node, question),
                    answer -> {
                        heard.accept(Math.max(0, figure.applyAsLong(answer)));
                        if (heard.getCount() * 2 > replicas.size()) {
                            ofMajority.complete(heard.getMax());
                        }
                    },
                    silent -> {});
        }
        return Futures.within(context.loop(), PATIENCE_MICROS, ofMajority, -1L)
                .thenCompose(most -> most >= 0
                        ? CompletableFuture.completedFuture(most)
                        : Futures.refused(ErrorCode.UNAVAILABLE, "Too few replicas of shard " + shard + " answer."));
    }
}
