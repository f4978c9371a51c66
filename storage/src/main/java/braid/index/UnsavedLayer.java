package braid.index;

import braid.wire.Bytes;
import java.util.function.Supplier;

/** A flushed layer that may not be on the disk yet. A checkpoint carries those, so that it needs no room for new files. */
public final class UnsavedLayer {
    public record Stored(IndexLayer layer, Bytes content) {}

    private final IndexLayer layer;
    private Supplier<Bytes> content;

    UnsavedLayer(IndexLayer layer, Supplier<Bytes> content) {
        this.layer = layer;
        this.content = content;
    }

    public UnsavedLayer(Stored stored) {
        this(stored.layer, stored::content);
    }

    /** May encode the layer, so it belongs on a worker. */
    public Stored toStored() {
        return new Stored(layer, content());
    }

    IndexLayer layer() {
        return layer;
    }

    synchronized Bytes content() {
        Bytes encoded = content.get();
        content = () -> encoded;
        return encoded;
    }
}
