package braid.topic.producer;

import static java.util.Objects.requireNonNull;

import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.wire.Records;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;

/**
 * What one entry of an {@link Intake} adds.
 *
 * @param number below those of its batches, and above those of earlier rounds
 * @param madeAfter the stamp that the shard had closed by then
 * @param origins whose changes the batches hold; none in a round of an earlier release
 * @param reservation the id of its {@link braid.topic.broker.Reservation}s; 0 in a round of an earlier release
 */
record Round(long number, List<Batch> batches, long madeAfter, List<Origin> origins, long reservation) {
    static final String KEYS = "intake/round/";

    /** More than a round can have of parts that are full, and so are followed by another for their shard. */
    private static final int FULL_PARTS = 16;

    /** A producer's partition, and the shards that its changes go to. */
    record Origin(long producer, int table, int stream, int[] shards) {
        static Origin of(ProducerBatch batch, BitSet shards) {
            return new Origin(
                    batch.producer(),
                    batch.table(),
                    batch.stream(),
                    shards.stream().toArray());
        }

        boolean sent(ProducerBatch batch) {
            return producer == batch.producer() && table == batch.table() && stream == batch.stream();
        }

        boolean uses(BitSet some) {
            return Arrays.stream(shards).anyMatch(some::get);
        }
    }

    static Round in(Register register) {
        return Records.decode(Round.class, requireNonNull(register.value()));
    }

    /** A shard that has saved a part with this number, or a higher one, has all its parts of a round. */
    static long leastLastPart(long round) {
        return round + FULL_PARTS;
    }

    String key() {
        return KEYS + String.format(Locale.ROOT, "%019d", number);
    }

    Put toPut() {
        return new Put(key(), Put.ANY, Records.encode(Round.class, this));
    }

    long lastNumber() {
        return batches.isEmpty() ? number : batches.get(batches.size() - 1).number();
    }

    BitSet shards() {
        BitSet shards = new BitSet();
        batches.forEach(part -> shards.set(part.shard()));
        return shards;
    }

    long bytes() {
        return batches.stream().mapToLong(part -> part.changes().length()).sum();
    }

    /** Returns what is left of it for some shards. */
    Round onlyFor(BitSet shards) {
        return new Round(
                number,
                batches.stream().filter(part -> shards.get(part.shard())).toList(),
                madeAfter,
                origins.stream().filter(origin -> origin.uses(shards)).toList(),
                reservation);
    }

    /** Returns whether it may have changes of a batch's producer and partition for some of its shards. */
    boolean hasChangesOf(ProducerBatch batch, BitSet shards) {
        return origins.isEmpty() || origins.stream().anyMatch(origin -> origin.sent(batch) && origin.uses(shards));
    }
}
