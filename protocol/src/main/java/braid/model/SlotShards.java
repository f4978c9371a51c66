package braid.model;

/** Says which shards have some slots: at one stamp ({@link Owners}), or at any ({@link ShardMap}). */
public interface SlotShards {
    /** Takes some slots of one shard. */
    interface Visitor {
        void accept(int shard, long from, long to);
    }

    /** Visits each shard's part of the slots from one up to, but without, another. */
    void forEachIn(long from, long to, Visitor visitor);
}
