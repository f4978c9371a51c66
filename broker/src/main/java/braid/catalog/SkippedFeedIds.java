package braid.catalog;

import braid.model.Limits;

/** The ids that a recovered catalog has leapt over, since feeds which it has lost may have them. */
public record SkippedFeedIds(int after, int through) {
    /** By {@code after}. */
    public static final Kind<SkippedFeedIds> KIND = new Kind<>("skipped-ids/", SkippedFeedIds.class);

    /** Returns whether a feed that a current catalog lacks was lost, and not dropped. A table counts as lost also if it was dropped. */
    public static boolean isLost(int feed, Catalog catalog) {
        return feed <= Limits.TABLES
                || feed > LastIds.in(catalog).feed()
                || catalog.all(KIND, "").stream().anyMatch(ids -> ids.after < feed && feed <= ids.through);
    }
}
