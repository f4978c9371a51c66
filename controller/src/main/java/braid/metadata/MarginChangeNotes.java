package braid.metadata;

import braid.catalog.Catalog;
import braid.catalog.Keeping;
import braid.catalog.Kind;
import braid.catalog.LossMargin;
import braid.catalog.MarginChanges;
import braid.catalog.RetentionRules;
import braid.catalog.Schema;
import braid.model.ClusterSettings;
import braid.model.TableRetention;
import java.util.List;
import java.util.stream.Stream;

/** Adds to any change of the catalog the {@link MarginChanges} that it makes. */
final class MarginChangeNotes {
    private MarginChangeNotes() {}

    static void addTo(Draft draft, Catalog catalog, long nowMillis) {
        List<Integer> tables = Stream.<Kind<?>>of(RetentionRules.OF_TABLE, Keeping.KIND)
                .flatMap(draft::namesIn)
                .distinct()
                .map(Integer::valueOf)
                .filter(table -> catalog.table(table) != null)
                .toList();
        if (tables.isEmpty() && draft.namesIn(Schema.SETTINGS).findAny().isEmpty()) {
            return;
        }
        ClusterSettings before = catalog.settings();
        Schema.Adopted after = draft.get(Schema.SETTINGS, "", catalog);
        if (before == null || after == null || !Keeping.hasAllFields(catalog)) {
            return;
        }
        MarginChanges known = MarginChanges.in(catalog);
        MarginChanges all = known.with(
                MarginChanges.ALL_TABLES,
                nowMillis,
                LossMargin.millisUnder(before, TableRetention.DEFAULT),
                LossMargin.millisUnder(after.settings(), TableRetention.DEFAULT));
        for (int table : tables) {
            Keeping keeping = draft.get(Keeping.KIND, table, catalog);
            RetentionRules.OfTable own = draft.get(RetentionRules.OF_TABLE, table, catalog);
            if (keeping != null && keeping.compaction() != null) {
                all = all.with(
                        table,
                        nowMillis,
                        LossMargin.millisOf(catalog, table),
                        LossMargin.millisUnder(
                                after.settings(), own == null ? TableRetention.DEFAULT : own.retention()));
            }
        }
        if (!all.equals(known)) {
            draft.put(MarginChanges.KIND, "", all);
        }
    }
}
