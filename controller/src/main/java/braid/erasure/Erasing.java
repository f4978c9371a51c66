package braid.erasure;

import braid.catalog.Catalog;
import braid.catalog.Erasure;
import braid.compaction.ErasedValueFiles;
import braid.fanout.Subscriptions;
import braid.metadata.Editor;
import braid.peer.NodeContext;
import braid.shard.Shards;

/** Puts together a node's work on erasures. */
public final class Erasing {
    private static final long ROUND_MICROS = 1_000_000;

    private Erasing() {}

    public static ReadBuffers start(
            NodeContext context, Shards shards, Editor editor, ErasedValueFiles values, Subscriptions subscriptions) {
        Catalog catalog = context.catalog();
        ReadBuffers buffers = new ReadBuffers(subscriptions);
        ShardErasures leading = new ShardErasures(context, shards);
        new NodeCleaner(context, shards, values, buffers);
        Cleanups cleanups = new Cleanups(context, editor);
        cleanups.start();
        new ErasureRequests(context, editor, cleanups).start();
        context.loop()
                .every(
                        ROUND_MICROS,
                        () -> shards.all().forEach(shard -> {
                            shard.logs().history().eraser().round();
                            leading.removePassedNotes(shard);
                        }));
        catalog.onChange(
                Erasure.UNFINISHED,
                name -> context.loop().execute(() -> {
                    Erasure begun = catalog.get(Erasure.UNFINISHED, name);
                    if (begun != null) {
                        buffers.drop(begun.table(), begun.through());
                    }
                }));
        context.counters()
                .add(
                        "erasure_unfinished_seconds",
                        () -> catalog.all(Erasure.UNFINISHED, "").stream()
                                .mapToLong(erasure -> (context.clock().millis() - erasure.askedAtMillis()) / 1000)
                                .reduce(0, Math::max));
        return buffers;
    }
}
