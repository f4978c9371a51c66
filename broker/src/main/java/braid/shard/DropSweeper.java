package braid.shard;

import braid.catalog.Catalog;
import braid.link.Futures;
import braid.peer.NodeContext;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs a job that removes from a shard's registers what dropped feeds have left there. It runs on the shard's leader, when
 * a feed is dropped and when the leadership begins, so a cluster that drops nothing does no such work.
 */
public final class DropSweeper {
    private static final long RETRY_MICROS = 1_000_000;

    /** A second sweep catches what was still on its way to the shard during the first. */
    private static final long AGAIN_MICROS = 5_000_000;

    private final NodeContext context;
    private final Shards shards;
    private final Function<Shard, CompletableFuture<?>> job;
    private final Set<Integer> running = new HashSet<>();
    private final Set<Integer> due = new HashSet<>();

    private long drops;

    private DropSweeper(NodeContext context, Shards shards, Function<Shard, CompletableFuture<?>> job) {
        this.context = context;
        this.shards = shards;
        this.job = job;
    }

    /** The job is repeated until it succeeds. A feed that this node's copy of the catalog lacks may only be new. */
    public static void start(NodeContext context, Shards shards, Function<Shard, CompletableFuture<?>> job) {
        DropSweeper sweeper = new DropSweeper(context, shards, job);
        context.catalog().onChange(sweeper::onCatalogChanged);
        shards.observe(new Shards.Observer() {
            @Override
            public void onLeadership(Shard shard, boolean leading) {
                if (leading) {
                    context.loop().execute(() -> sweeper.sweep(shard.id()));
                }
            }
        });
    }

    private void onCatalogChanged() {
        if (context.catalog().drops() != drops) {
            drops = context.catalog().drops();
            context.loop().execute(this::sweepAll);
            context.loop().schedule(AGAIN_MICROS, this::sweepAll);
        }
    }

    private void sweepAll() {
        shards.all().forEach(shard -> sweep(shard.id()));
    }

    private void sweep(int id) {
        Shard shard = shards.get(id);
        if (id == Catalog.SHARD || shard == null || !shard.replica().isLeader()) {
            return;
        }
        if (!running.add(id)) {
            due.add(id);
            return;
        }
        Futures.whenDone(
                context.loop(),
                job.apply(shard),
                done -> onEnded(id),
                refusal -> context.loop().schedule(RETRY_MICROS, () -> {
                    due.add(id);
                    onEnded(id);
                }));
    }

    private void onEnded(int id) {
        running.remove(id);
        if (due.remove(id)) {
            sweep(id);
        }
    }
}
