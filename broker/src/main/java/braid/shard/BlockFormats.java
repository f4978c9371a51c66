package braid.shard;

import braid.link.X;
import braid.config.NodeConfig.Tuning;
import braid.host.Loop;
import java.util.function.LongSupplier;

/**
 * Chooses the {@link BlockFormat} of each block that this node's leaders make.
 *
 * <p>Compression for storage would lengthen every change's wait, and readers expand it slowly. So blocks stay raw: a page gets LZ4
 * where it is merged, and history is compressed when it is sealed. Only for large batches, at a rate that would strain disks and links,
 * or when cores are scarce does the leader compress, once for all replicas.
 */
final class BlockFormats {
    /** Compression begins once the excess is what that rate brings in this part of a second. */
    private static final int EXCESS_DIVISOR = 20;

    /** Batches of this part of a full entry come from a bulk load or have large values, and their writers are in no hurry. */
    private static final int BULK_DIVISOR = 16;

    /** A tick this long shows that cores are scarce. Raw blocks would have each replica compress them. */
    private static final long SCARCE_FROM_MICROS = 8_000;

    private final Loop loop;
    private final LongSupplier tickMicros;
    private final Tuning tuning;

    /** The bytes a second that may stay raw. */
    private final double rate;

    /** The recent bytes beyond that rate. Unlike an average, it shows a burst within milliseconds. */
    private double excess;

    private long countedAt;

    BlockFormats(Loop loop, Tuning tuning, LongSupplier tickMicros) {
        this.tickMicros = tickMicros;
        this.loop = loop;
        this.tuning = tuning;
        this.rate = tuning.keptFromBytesPerSecond();
    }

    /** Counts a block of so many bytes of changes in so many batches, and returns its format. */
    BlockFormat next(long[] cuts, int bytes, int batches) {
        double limit = rate / EXCESS_DIVISOR;
        long now = loop.nowMicros();
        excess = Math.min(2 * limit, Math.max(0, excess - rate * (now - countedAt) / 1e6) + bytes);
        countedAt = now;
        boolean heavy = excess >= limit
                || tickMicros.getAsLong() >= X.get("scarce", SCARCE_FROM_MICROS)
                || bytes >= (long) tuning.windowBytes() * Math.min(batches, BULK_DIVISOR) / BULK_DIVISOR;
        return new BlockFormat(cuts, tuning.windowBytes() / 256, heavy);
    }
}
