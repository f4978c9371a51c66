package braid.shard;

import braid.model.Stamps;
import braid.raft.Entry;
import braid.raft.Eras;

/**
 * Where a dated {@linkplain Eras era} begins in a shard's log. Replicated state.
 *
 * @param stamp of its first entry that starts no term. That follows the clock, and so is above the stamps of a history that
 *     the recovery gave up. A writer that began in the era has had this stamp, or a later one, closed.
 */
record EraStart(long era, long stamp) {
    static final EraStart NONE = new EraStart(0, Stamps.NONE);

    EraStart after(Entry entry) {
        if (entry.termStart() == null) {
            return entry.stamp() < stamp ? new EraStart(era, entry.stamp()) : this;
        }
        return Eras.isDated(entry.term()) && Eras.of(entry.term()) != era
                ? new EraStart(Eras.of(entry.term()), Long.MAX_VALUE)
                : this;
    }
}
