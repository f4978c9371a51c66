package braid.model;

/** Says which shards have some slots: at one stamp ({@link Owners}), or at any ({@link ShardMap}). */
public interface SlotShards {
    /** The shards with which the cluster formed, which have the slots only until their first move. */
    SlotShards FOUNDING = (start, end, visitor) -> {
        for (long from = start; from < end; ) {
            long shard = from / Table.SLOTS_PER_SHARD;
            long to = Math.min(end, (shard + 1) * Table.SLOTS_PER_SHARD);
            visitor.accept((int) shard, from, to);
            from = to;
        }
    };

    /** Takes some slots of one shard. */
    interface Visitor {
        void accept(int shard, long from, long to);
    }

    /** Visits each shard's part of the slots from one up to, but without, another. */
    void forEachIn(long from, long to, Visitor visitor);
}
