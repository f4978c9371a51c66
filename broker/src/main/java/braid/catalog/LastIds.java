package braid.catalog;

import braid.model.Limits;
import java.util.Objects;

/**
 * The last ids that were handed out. Feeds are numbered after all possible tables, so they do not use up the ids that fit in a partition's.
 *
 * @param epoch of the catalog in which no higher id was known to be in use
 * @param branch likewise, the number of its branch
 */
public record LastIds(int table, int feed, long epoch, long branch) {
    public static final Kind<LastIds> KIND = new Kind<>("ids/", LastIds.class);

    public static LastIds in(Catalog catalog) {
        return Objects.requireNonNullElse(catalog.get(KIND, ""), new LastIds(0, Limits.TABLES + 1, 0, 0));
    }

    public boolean holdsFor(CatalogCopy catalog) {
        return epoch == catalog.charter().epoch() && branch == catalog.branch().number();
    }
}
