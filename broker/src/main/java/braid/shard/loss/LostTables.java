package braid.shard.loss;

import static java.util.Objects.requireNonNullElse;

import braid.catalog.Catalog;
import braid.catalog.Kind;
import braid.model.PartitionSet;
import braid.shard.Shard;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tables that a recovered catalog has lost, while shards still have their changes. No reader can ask for those, so such a shard
 * trims nothing until an operator has given them up.
 */
public final class LostTables {
    /** There is one, named by the empty string, once an operator has given up a table. */
    public static final Kind<GivenUp> GIVEN_UP = new Kind<>("given-up/", GivenUp.class);

    /** The ids of lost tables that retention may remove. */
    public record GivenUp(List<Integer> tables) {
        public static GivenUp in(Catalog catalog) {
            return requireNonNullElse(catalog.get(GIVEN_UP, ""), new GivenUp(List.of()));
        }

        public GivenUp and(List<Integer> more) {
            return new GivenUp(
                    Stream.concat(tables.stream(), more.stream()).distinct().toList());
        }
    }

    private LostTables() {}

    /** Returns those that hold a shard's trims. A table that is newer than this copy of the catalog may be among them. */
    public static List<Integer> in(Shard shard, Catalog catalog) {
        if (catalog.history() == 0) {
            return List.of();
        }

        PartitionSet unknown = PartitionSet.ALL
                .without(catalog.tableIds())
                .without(PartitionSet.ofTables(
                        GivenUp.in(catalog).tables.stream().mapToInt(id -> id).toArray()))
                .without(catalog.droppedTables().ids());
        return shard.logs().retainedTables(unknown).boxed().toList();
    }
}
