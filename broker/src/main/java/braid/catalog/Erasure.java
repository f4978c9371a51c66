package braid.catalog;

import braid.model.ErasedKey;
import braid.model.KeyDigest;

/**
 * An erasure that every shard which may have its key has logged.
 *
 * @param through the highest of those shards' {@link ErasedKey#through}
 * @param recoveries how many forced recoveries and restores the cluster had had
 * @param erasedAtMillis when every node was found to be rid of the values, or 0
 */
public record Erasure(int table, KeyDigest key, long through, int recoveries, long askedAtMillis, long erasedAtMillis) {
    /** By {@link #name}, until every node is rid of the values. */
    public static final Kind<Erasure> UNFINISHED = new Kind<>("erasing/", Erasure.class);

    /** The same afterwards, for the most recent ones. */
    public static final Kind<Erasure> FINISHED = new Kind<>("erasure/", Erasure.class);

    public String name() {
        return key.nameIn(table);
    }

    /** Returns whether a shard may have lost its note of the erasure before that was carried out. */
    public boolean isInterrupted(Catalog catalog) {
        return erasedAtMillis == 0 && recoveries != catalog.recoveries().size();
    }

    public Erasure finishedAt(long millis) {
        return new Erasure(table, key, through, recoveries, askedAtMillis, millis);
    }
}
