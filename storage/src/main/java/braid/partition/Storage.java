package braid.partition;

import braid.host.Host;
import braid.wire.Bytes;
import org.jspecify.annotations.Nullable;

/** The partition logs of all a node's replicas. */
@SuppressWarnings("DoNotCallSuggester")
public final class Storage {
    public Storage(Host host) {}

    public PartitionLogs open(int shard, @Nullable Bytes state) {
        return new PartitionLogs();
    }

    public long partitionReads() {
        throw new UnsupportedOperationException();
    }

    public long emptyPartitionReads() {
        throw new UnsupportedOperationException();
    }

    public long bytesRead() {
        throw new UnsupportedOperationException();
    }

    public long bytesStored() {
        throw new UnsupportedOperationException();
    }
}
