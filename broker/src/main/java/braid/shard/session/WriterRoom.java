package braid.shard.session;

import braid.host.HeapShare;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds the writers that all of a node's shards remember to their share of the heap. Beyond it a new writer takes the place of
 * idle ones, and waits if there are none. Leaders decide, and their blocks tell the other replicas.
 */
public final class WriterRoom {
    public static final int NO_LIMIT = 0;

    private static final long MEASURE_MICROS = 100_000;
    private static final int RETRY_MILLIS = 500;

    /** With its part of the last checkpoint. */
    private static final int PRODUCERS_REGISTER_BYTES = 512;

    private final Shards shards;
    private long measureAt = Long.MIN_VALUE;
    private long bytes;
    private long producersRegisters;
    private int replicas = 1;

    public WriterRoom(Shards shards) {
        this.shards = shards;
    }

    /** Returns the number of sessions from which a shard must forget idle ones for a new one. */
    public int mostSessionsOf(Shard shard) {
        return sessionsWithin(HeapShare.WRITERS.of(shards.context.host()), shard);
    }

    /** Returns the number of sessions from which a shard takes no new one while none is idle. */
    public int mostAtWorkIn(Shard shard) {
        return sessionsWithin(HeapShare.WRITERS.ampleOf(shards.context.host()), shard);
    }

    /** Returns the refusal for the first batch of a writer, if {@linkplain #mostAtWorkIn those that are at work} take all the room. */
    public @Nullable BraidException refusalOf(Shard shard, Batch batch, int most) {
        return most != NO_LIMIT && shard.sessions().lacksRoomFor(batch, most, shard.nextStamp())
                ? new BraidException(
                        ErrorCode.OVERLOADED,
                        "Shard %d has as many writers at work as the heap of node %d can remember. Reuse writers."
                                .formatted(shard.id(), shards.context.self()),
                        RETRY_MILLIS)
                : null;
    }

    /** A last resort, and no share: Kafka producers are forgotten too slowly to give memory back. */
    public boolean hasRoomForProducers() {
        measure();
        return producersRegisters * PRODUCERS_REGISTER_BYTES
                < shards.context.host().heapBytes() / 2;
    }

    private int sessionsWithin(long share, Shard shard) {
        measure();
        return bytes <= share
                ? NO_LIMIT
                : (int) Math.max(1, share / replicas / shard.sessions().bytesOfEach());
    }

    private void measure() {
        long now = shards.context.loop().nowMicros();
        if (now >= measureAt) {
            measureAt = now + MEASURE_MICROS;
            List<Shard> all = shards.all();
            bytes = all.stream().mapToLong(shard -> shard.sessions().bytes()).sum();
            producersRegisters = all.stream()
                    .mapToLong(shard -> shard.registers().ofProducers())
                    .sum();
            replicas = Math.max(1, all.size());
        }
    }
}
