package braid.topic;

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
 */
record Round(long number, List<Batch> batches, long madeAfter, List<Origin> origins) {
    static final String KEYS = "intake/round/";

    /**
     * A producer's batch, and the shards that its changes go to.
     *
     * @param bytes how many it has in the parts for each of those; none if it must be finished however late
     * @param print by which its producer's mark knows it
     */
    record Origin(long producer, int table, int stream, int[] shards, int[] bytes, int epoch, long print) {
        static Origin of(ProducerBatch batch, int[] shards, int[] bytes, long print) {
            return new Origin(batch.producer(), batch.table(), batch.stream(), shards, bytes, batch.epoch(), print);
        }

        Origin toBeFinished() {
            return new Origin(producer, table, stream, shards, new int[0], epoch, print);
        }

        boolean mayBeWithdrawnFrom(BitSet unsaved) {
            return bytes.length > 0 && Arrays.stream(shards).allMatch(unsaved::get);
        }

        int bytesIn(int shard) {
            int place = Arrays.binarySearch(shards, shard);
            return place >= 0 && bytes.length > 0 ? bytes[place] : 0;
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
                origins.stream().filter(origin -> origin.uses(shards)).toList());
    }

    /** Returns whether it may have changes of a batch's producer and partition for some of its shards. */
    boolean hasChangesOf(ProducerBatch batch, BitSet shards) {
        return origins.isEmpty() || origins.stream().anyMatch(origin -> origin.sent(batch) && origin.uses(shards));
    }
}
