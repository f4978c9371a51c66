package braid.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.peer.NodeContext;
import braid.shard.LogMarks.Lapse;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Has all shards close the end of each file that a shard which is led here ends, and notes that in its {@link ClosedEnds}. */
final class EndCloser {
    private static final long LOOK_MICROS = 250_000;

    /** A silent shard is waited for during this part of the retention. The files stay that much longer. */
    private static final int WAITS_PER_RETENTION = 16;

    private final NodeContext context;
    private final ShardCloser sync;
    private final Set<Integer> busy = new HashSet<>();

    private EndCloser(NodeContext context, ShardCloser sync) {
        this.context = context;
        this.sync = sync;
    }

    static void start(NodeContext context, Shards shards) {
        EndCloser closer = new EndCloser(context, ShardCloser.start(context, shards));
        context.loop().every(LOOK_MICROS, () -> shards.all().forEach(closer::look));
    }

    private void look(Shard shard) {
        if (!shard.replica().isLeader() || shard.logs().lastStamp() == 0 || busy.contains(shard.id())) {
            return;
        }
        long end = shard.logs().history().latest().openStart();
        if (!ClosedEnds.isKeptBy(shard)) {
            // The record begins with the shard's first change, or with the files that an earlier release has left.
            attempt(shard, new ClosedEnds(end, 0, List.of()).saveIn(shard));
        } else if (end > ClosedEnds.of(shard).through()) {
            attempt(shard, sync.closePast(end).thenCompose(silent -> note(shard, end, silent)));
        }
    }

    private void attempt(Shard shard, CompletableFuture<?> step) {
        busy.add(shard.id());
        Futures.whenDone(context.loop(), step, done -> busy.remove(shard.id()), refused -> busy.remove(shard.id()));
    }

    private CompletableFuture<Long> note(Shard shard, long end, List<Integer> silent) {
        long after = ClosedEnds.of(shard).through();
        CompletableFuture<Long> youngest = ReplicaAges.ageOfFileWith(end, context, shard.id());
        return ReplicaAges.ageOfFileWith(after + 1, context, shard.id())
                .thenCompose(oldestMillis -> youngest.thenCompose(millis -> {
                    Lapse lapse = shard.marks().lapse();
                    ClosedEnds known = ClosedEnds.of(shard)
                            .without(shard.logs().history().trimmedThrough(), lapse == null ? 0 : lapse.through());
                    boolean mayWait = oldestMillis < context.catalog().retentionMillis() / WAITS_PER_RETENTION;
                    if (known.through() != after || (mayWait && !silent.isEmpty())) {
                        return completedFuture(0L);
                    }
                    ClosedEnds next = silent.isEmpty() && oldestMillis <= ClosedEnds.PROMPT_MILLIS
                            ? new ClosedEnds(end, Math.max(known.usualMillis(), oldestMillis), known.exceptions())
                            : known.with(new ClosedEnds.Late(after, end, millis, silent));
                    return next.saveIn(shard);
                }));
    }
}
