package braid.partition;

import braid.model.PartitionSet;
import braid.model.Position;
import braid.wire.Bytes;
import java.util.concurrent.CompletableFuture;

/** The logs of one shard's partitions. */
@SuppressWarnings("DoNotCallSuggester")
public final class PartitionLogs {
    public long append(long stamp, long partition, int count, Bytes changes) {
        throw new UnsupportedOperationException();
    }

    public Registration register(PartitionSet partitions, Runnable onReady) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<Slice> read(PartitionSet partitions, Position after, long through, int maxBytes) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<Bytes> seal(long stamp, boolean endFile) {
        throw new UnsupportedOperationException();
    }

    public void trim(long throughStamp) {
        throw new UnsupportedOperationException();
    }

    public void onCheckpointed(Bytes state) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<Long> earliest(PartitionSet partitions) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<Long> countThrough(PartitionSet partitions, long stamp) {
        throw new UnsupportedOperationException();
    }

    public void restore(Bytes state) {
        throw new UnsupportedOperationException();
    }

    public void delete() {
        throw new UnsupportedOperationException();
    }

    public boolean isBackedUp() {
        throw new UnsupportedOperationException();
    }
}
