package braid.shard;

import braid.history.Journaled;
import braid.journal.RecordAddress;
import braid.model.Piece;
import braid.raft.Entry;
import braid.replication.Replica;
import java.util.concurrent.CompletableFuture;
import org.agrona.collections.Long2ObjectHashMap;

/** The entries of a shard's open window that have compressed pieces, by which history finds those in the journal. */
final class WindowBlocks implements Journaled {
    private final Replica replica;
    private final Long2ObjectHashMap<Entry> byStamp = new Long2ObjectHashMap<>();

    WindowBlocks(Replica replica) {
        this.replica = replica;
    }

    /** Notes an entry, whose payload the block was decoded from. Returns the bytes of its compressed pieces. */
    int add(Entry entry, Command.Block block) {
        int bytes = 0;
        for (Piece piece : block.pieces()) {
            bytes += piece.isCompressed() ? piece.body().length() : 0;
        }
        if (bytes > 0) {
            byStamp.put(entry.stamp(), entry);
        }
        return bytes;
    }

    void clear() {
        byStamp.clear();
    }

    @Override
    public long addressOf(Piece piece) {
        Entry entry = byStamp.get(piece.stamp());
        if (entry == null) {
            return RecordAddress.NOT_KEPT;
        }
        long payload = replica.addressOf(entry.index());
        return payload == RecordAddress.NOT_KEPT
                ? payload
                : payload + entry.payload().offsetOf(piece.body());
    }

    @Override
    public CompletableFuture<Void> whenSaved() {
        return replica.whenSaved();
    }
}
