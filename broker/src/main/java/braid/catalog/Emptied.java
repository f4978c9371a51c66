package braid.catalog;

import braid.model.Stamps;

/**
 * Says which readers from the earliest change have passed over all that a shard's retired predecessors had. It is those whose
 * {@linkplain braid.model.Lineage#earliestAt start} was fixed at or after a stamp. Any other was still owed some of it.
 */
public record Emptied(long at) {
    /** By shard, from the retirement of its predecessors until its own. */
    public static final Kind<Emptied> KIND = new Kind<>("emptied/", Emptied.class);

    /** Returns {@link Stamps#NONE} for a shard that stands in for none. */
    public static long of(Catalog catalog, int shard) {
        Emptied emptied = catalog.get(KIND, shard);
        return emptied == null ? Stamps.NONE : emptied.at;
    }
}
