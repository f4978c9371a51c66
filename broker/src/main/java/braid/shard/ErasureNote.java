package braid.shard;

import braid.model.Stamps;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.wire.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A register that asks all of a shard's replicas to get the entries before it out of their journals. See {@link JournalExpiry}. */
public final class ErasureNote {
    private static final String KEY = "intake/erase";

    private ErasureNote() {}

    /** Sees to it that the note follows the entry with a stamp. */
    public static CompletableFuture<Long> cover(Shard shard, long stamp) {
        return stampIn(shard) >= stamp
                ? CompletableFuture.completedFuture(stampIn(shard))
                : shard.update(List.of(new Put(KEY, Put.ANY, Bytes.EMPTY)), RegisterRoom.Limit.RESERVE);
    }

    static long stampIn(Shard shard) {
        Register note = shard.registers().get(KEY);
        return note == null ? Stamps.NONE : note.stamp();
    }
}
