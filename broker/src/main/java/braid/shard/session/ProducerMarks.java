package braid.shard.session;

import static java.util.Objects.requireNonNull;

import braid.model.Stamps;
import braid.shard.Registers;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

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

    /** For so long after a producer has changed connections, it may retry what was in flight on the last two. */
    private static final long RETRY_STAMPS = Stamps.ofMillis(900_000);

    /**
     * Where a producer's batch begins.
     *
     * @param key of the register for this producer and partition
     * @param number the producer's own, for the batch's first change
     * @param change the place of that change among all of the block, in the order in which they were sent
     * @param base what is added to a position in the partition to give a Kafka offset
     * @param generation the producer's epoch plus one, or 0 from an earlier release
     */
    public record BatchStart(String key, int number, int change, long base, int generation, int connection) {}

    /** The Kafka offset of the batch that begins with a producer's number. */
    public record BatchOffset(int number, long offset, int generation) {}

    /**
     * What a register holds.
     *
     * @param offsets all of the last entry that added any, and at least the last five
     * @param earlier the last of each connection that the producer has left
     */
    private record Stored(List<BatchOffset> offsets, int connection, long movedAt, List<BatchOffset> earlier) {
        static final Stored NONE = new Stored(List.of(), 0, Stamps.NONE, List.of());

        Stored with(List<BatchStart> starts, long stamp, long[] sequences) {
            List<BatchOffset> all = new ArrayList<>(offsets);
            List<BatchOffset> left = new ArrayList<>(stamp - movedAt < RETRY_STAMPS ? earlier : List.of());
            int via = connection;
            long moved = movedAt;
            for (BatchStart start : starts) {
                if (start.connection != via && !all.isEmpty()) {
                    left.addAll(lastOf(all, KEPT_OFFSETS));
                    moved = stamp;
                }
                via = start.connection;
                all.add(new BatchOffset(start.number, start.base + sequences[start.change] - 1, start.generation));
            }
            return new Stored(
                    lastOf(all, Math.max(KEPT_OFFSETS, starts.size())),
                    via,
                    moved,
                    lastOf(left.stream().distinct().toList(), 2 * KEPT_OFFSETS));
        }

        private static List<BatchOffset> lastOf(List<BatchOffset> all, int most) {
            return all.subList(Math.max(0, all.size() - most), all.size());
        }
    }

    /** Returns the offsets in a register. They end with all those of the last entry that added any. */
    public static List<BatchOffset> offsetsIn(Registers registers, String key) {
        Stored stored = storedIn(registers, key);
        return Stream.concat(stored.earlier.stream(), stored.offsets.stream()).toList();
    }

    private static Stored storedIn(Registers registers, String key) {
        Register register = registers.get(key);
        return register == null ? Stored.NONE : Records.decode(Stored.class, requireNonNull(register.value()));
    }

    /** Takes the sequence number that each change of the block has got. */
    public void apply(Registers registers, long stamp, long[] sequences) {
        Map<String, List<BatchStart>> added = new LinkedHashMap<>();
        for (BatchStart start : starts) {
            added.computeIfAbsent(start.key, key -> new ArrayList<>()).add(start);
        }
        List<Put> all = new ArrayList<>(puts);
        added.forEach((key, own) -> {
            Stored stored = storedIn(registers, key).with(own, stamp, sequences);
            all.add(new Put(key, Put.ANY, Records.encode(Stored.class, stored)));
        });
        registers.apply(stamp, all);
    }
}
