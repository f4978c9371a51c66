package braid.recovery.forced;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Member;
import java.util.List;

/** The nodes that may have become voters of a shard since the moment of a disk on which it has only one. */
public final class PossibleVoters {
    private PossibleVoters() {}

    /**
     * No node votes before the catalog names it, and no shard grows during its takeover.
     *
     * @param isCurrent whether the catalog's leader has confirmed the copy. Otherwise any node may have become one.
     */
    public static List<Integer> of(int shard, CatalogCopy catalog, boolean isCurrent) {
        Holding holding = catalog.holding(shard);
        if (holding == null || !isCurrent || recoveredLast(shard, catalog) == Catalog.SHARD) {
            return catalog.members().stream().map(Member::node).toList();
        }
        return catalog.get(Schema.TAKEOVER, shard) == null ? holding.voters() : List.of();
    }

    /** Returns the shard or the catalog. A catalog that was recovered after the shard may be from an old disk itself. */
    private static int recoveredLast(int shard, CatalogCopy catalog) {
        return catalog.recoveries().stream()
                .filter(recovery -> !recovery.isRestore())
                .map(Catalog.Recovery::shard)
                .filter(recovered -> recovered == shard || recovered == Catalog.SHARD)
                .reduce(shard, (earlier, later) -> later);
    }
}
