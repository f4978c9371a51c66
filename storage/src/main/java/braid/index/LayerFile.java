package braid.index;

import braid.wire.Bytes;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A layer that this replica has: in a file, or in memory until it is saved. Any thread may read it. */
final class LayerFile {
    final IndexLayer layer;
    final String name;

    // Only the loop uses these.
    long bytes;
    boolean damaged;
    boolean merging;

    private volatile @Nullable Supplier<Bytes> unsaved;

    LayerFile(int shard, IndexLayer layer, @Nullable Supplier<Bytes> unsaved) {
        this.layer = layer;
        this.name = layer.fileName(shard);
        this.unsaved = unsaved;
    }

    /** Returns what gives the content, unless that is durable in the file. */
    @Nullable
    Supplier<Bytes> unsaved() {
        return unsaved;
    }

    void onSaved(long size) {
        bytes = size;
        unsaved = null;
    }
}
