package braid.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives a page's changes the times that their shards' logs have for them.
 *
 * @param shifts those of every shard that is not among the exceptions
 * @param exceptions for each shard, oldest first
 */
public record ChangeDates(List<Dates.Shift> shifts, List<OfShard> exceptions) {
    public static final ChangeDates NONE = new ChangeDates(List.of(), List.of());

    /**
     * The shifts by which a shard's changes up to a stamp are dated.
     *
     * @param slots the shard's, or null for those that it had as a founding shard
     */
    public record OfShard(
            int shard,
            long through,
            List<Dates.Shift> shifts,
            @Nullable ShardRange slots) {
        public OfShard(int shard, long through, List<Dates.Shift> shifts) {
            this(shard, through, shifts, null);
        }

        boolean has(Table table, int partition) {
            return slots == null ? shard == table.foundingShardOf(partition) : slots.has(table, partition);
        }
    }

    public boolean isEmpty() {
        return shifts.isEmpty() && exceptions.isEmpty();
    }

    /** Returns by how much the stamp of a partition's change is ahead of its time. */
    public long leadAt(Table table, int partition, long stamp) {
        for (int i = 0; i < exceptions.size(); i++) {
            OfShard own = exceptions.get(i);
            if (stamp <= own.through && own.has(table, partition)) {
                return Dates.leadAt(own.shifts, stamp);
            }
        }
        return Dates.leadAt(shifts, stamp);
    }
}
