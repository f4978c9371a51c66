package braid.model;

import java.util.List;

/**
 * Gives a page's changes the times that their shards' logs have for them.
 *
 * @param shifts those of every shard that is not among the exceptions
 * @param exceptions for each shard, oldest first
 */
public record ChangeDates(List<Dates.Shift> shifts, List<OfShard> exceptions) {
    public static final ChangeDates NONE = new ChangeDates(List.of(), List.of());

    /** The shifts by which a shard's changes up to a stamp are dated. */
    public record OfShard(int shard, long through, List<Dates.Shift> shifts) {}

    public boolean isEmpty() {
        return shifts.isEmpty() && exceptions.isEmpty();
    }

    /** Returns by how much the stamp of a shard's change is ahead of its time. */
    public long leadAt(int shard, long stamp) {
        for (int i = 0; i < exceptions.size(); i++) {
            OfShard own = exceptions.get(i);
            if (own.shard == shard && stamp <= own.through) {
                return Dates.leadAt(own.shifts, stamp);
            }
        }
        return Dates.leadAt(shifts, stamp);
    }
}
