package braid.shard;

import static java.util.Objects.requireNonNull;

import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What a block says of the Kafka producers whose changes it holds. It takes effect in the same entry as those changes, so
 * no failure leaves one without the other.
 *
 * @param puts which are applied whatever the registers hold
 * @param starts of the producers' batches, in order. Their offsets are known only once the block is applied, and are then
 *     added to registers, from which a retry is answered.
 */
public record ProducerMarks(List<Put> puts, List<BatchStart> starts) {
    /** As many as a producer may have in flight on one connection. */
    private static final int KEPT_OFFSETS = 5;

    /**
     * Where a producer's batch begins.
     *
     * @param key of the register for this producer and partition
     * @param number the producer's own, for the batch's first change
     * @param change the place of that change among all of the block, in the order in which they were sent
     * @param base what is added to a position in the partition to give a Kafka offset
     */
    public record BatchStart(String key, int number, int change, long base) {}

    /** The Kafka offset of the batch that begins with a producer's number. */
    public record BatchOffset(int number, long offset) {}

    private record Stored(List<BatchOffset> offsets) {}

    /** Returns the offsets in a register, oldest first: all of the last entry that added any, and at least the last five. */
    public static List<BatchOffset> offsetsIn(Registers registers, String key) {
        Register register = registers.get(key);
        return register == null ? List.of() : Records.decode(Stored.class, requireNonNull(register.value())).offsets;
    }

    /** Takes the sequence number that each change of the block has got. */
    void apply(Registers registers, long stamp, long[] sequences) {
        Map<String, List<BatchOffset>> added = new LinkedHashMap<>();
        for (BatchStart start : starts) {
            added.computeIfAbsent(start.key, key -> new ArrayList<>())
                    .add(new BatchOffset(start.number, start.base + sequences[start.change] - 1));
        }
        List<Put> all = new ArrayList<>(puts);
        added.forEach((key, offsets) -> {
            List<BatchOffset> earlier = offsetsIn(registers, key);
            int kept = Math.max(0, Math.min(earlier.size(), KEPT_OFFSETS - offsets.size()));
            offsets.addAll(0, earlier.subList(earlier.size() - kept, earlier.size()));
            all.add(new Put(key, Put.ANY, Records.encode(Stored.class, new Stored(offsets))));
        });
        registers.apply(stamp, all);
    }
}
