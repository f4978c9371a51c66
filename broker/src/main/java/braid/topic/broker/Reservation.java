package braid.topic.broker;

import braid.model.ChangeFormat;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Registers.Put;
import braid.wire.Records;
import java.util.Arrays;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/**
 * Tells a shard which of its keys an intake's next round may write. It is a register there before the round is committed.
 *
 * @param round the round's number, which is used again if the round is given up
 * @param id is not
 * @param keys their hashes, in rising order
 */
public record Reservation(int intake, long round, long id, long[] keys) {
    public static final String KEYS = "intake/reserved/";

    private static final XXHash64 HASH = XXHashFactory.safeInstance().hash64();
    private static final int HASH_BITS = 48;

    /** Stands for records without a key. No key has this hash, but the shard must know that a part is coming. */
    public static final long KEYLESS = -1;

    /** Records without a key are not reserved: they replace nothing, and a partition's one intake keeps each producer's order. */
    public static long hashOf(long partition, ChangeFormat change) {
        return HASH.hash(change.array(), change.keyOffset(), change.keyLength(), partition) >>> (Long.SIZE - HASH_BITS);
    }

    public boolean has(long hash) {
        return Arrays.binarySearch(keys, hash) >= 0;
    }

    public boolean isOfSession(Batch batch) {
        return batch.session() == Batch.permanentSession(intake);
    }

    public boolean precedes(Reservation other) {
        return intake == other.intake && round < other.round;
    }

    public Put toPut() {
        return new Put(key(), Put.KEEP_FIRST, Records.encode(Reservation.class, this));
    }

    public Put toRemoval() {
        return new Put(key(), Put.ANY, null);
    }

    private String key() {
        return KEYS + intake + "/" + Long.toUnsignedString(id, Character.MAX_RADIX);
    }
}
