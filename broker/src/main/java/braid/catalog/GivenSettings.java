package braid.catalog;

import braid.model.TopicPolicy;
import java.util.List;

/** The settings that Kafka clients have given to a table's topic. */
public record GivenSettings(List<TopicPolicy.Setting> all) {
    /** By table id, for the tables that have any. */
    public static final Kind<GivenSettings> KIND = new Kind<>("topic-settings/", GivenSettings.class);

    /** Returns them together with the rules that are in force, which an operator may have changed since. */
    public static TopicPolicy policyOf(Catalog catalog, int table) {
        GivenSettings given = catalog.get(KIND, table);
        return new TopicPolicy(
                RetentionRules.of(catalog, table),
                Keeping.of(catalog, table).policy(),
                given == null ? List.of() : given.all);
    }
}
