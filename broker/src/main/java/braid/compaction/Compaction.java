package braid.compaction;

import braid.latest.ValueFile;
import braid.peer.NodeContext;
import braid.shard.Shards;
import java.io.IOException;
import java.util.List;

/** Puts together a node's work on latest values. */
public final class Compaction {
    private static final long ROUND_MICROS = 1_000_000;

    private Compaction() {}

    /** Call it once the journal has been replayed. Blocks. */
    public static ErasedValueFiles start(NodeContext context, Shards shards) throws IOException {
        ValueFolder folder = new ValueFolder(context.loop(), shards.storage());
        ValueCopier copier = new ValueCopier(context, shards, folder);
        ValueReconciler reconciler = new ValueReconciler(context, shards, folder, copier);
        ValueScrub scrub = new ValueScrub(context.loop(), copier, () -> listedIn(shards));
        SnapshotHolds holds = new SnapshotHolds(context.loop());
        Compactor compactor = new Compactor(context, shards, folder, holds);
        ValueReader reader = new ValueReader(context, shards, folder, compactor);
        new SnapshotService(context, shards, reader, compactor, holds).start();
        ValueLogService.start(context.catalog(), shards, reader);

        context.loop().every(ROUND_MICROS, () -> {
            reconciler.round();
            scrub.round();
            compactor.round();
            reader.round();
        });
        context.counters()
                .add(
                        "latest_stored_bytes",
                        () -> listedIn(shards).stream()
                                .mapToLong(ValueFile::bytes)
                                .sum());
        return new ErasedValueFiles(shards, folder, copier);
    }

    /** Returns the files that the registers of a node's replicas list. */
    public static List<ValueFile> listedIn(Shards shards) {
        return shards.all().stream()
                .flatMap(shard -> TableValues.tablesIn(shard).stream()
                        .flatMap(table -> new TableValues(shard, table).files().stream()))
                .toList();
    }
}
