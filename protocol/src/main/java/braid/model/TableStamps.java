package braid.model;

import braid.wire.MalformedException;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A stamp for every table, such as how far a shard has trimmed it: one for all, and higher ones for some.
 *
 * @param tables the ids of those that have a higher one, rising
 * @param stamps for each of those tables
 */
public record TableStamps(long all, int[] tables, long[] stamps) {
    public static final TableStamps NONE = ofAll(Stamps.NONE);

    public TableStamps {
        if (tables.length != stamps.length) {
            throw new MalformedException("tables and their stamps differ in number");
        }
    }

    public static TableStamps ofAll(long stamp) {
        return new TableStamps(stamp, new int[0], new long[0]);
    }

    /** Gives each table the higher of the stamp for all and its own. */
    public static TableStamps of(long all, Map<Integer, Long> byTable) {
        int[] higher = byTable.entrySet().stream()
                .filter(each -> each.getValue() > all)
                .mapToInt(Map.Entry::getKey)
                .sorted()
                .toArray();
        return new TableStamps(
                all,
                higher,
                Arrays.stream(higher)
                        .mapToLong(table -> byTable.getOrDefault(table, all))
                        .toArray());
    }

    /** Reads a stored stamp for all tables, with what a later field adds if there is one. */
    public static TableStamps stored(long all, @Nullable TableStamps added) {
        return added == null ? ofAll(all) : added.atLeast(all);
    }

    /** Returns what a stored record needs besides the stamp for all tables. */
    public @Nullable TableStamps unlessUniform() {
        return isUniform() ? null : this;
    }

    public long of(int table) {
        int at = Arrays.binarySearch(tables, table);
        return at < 0 ? all : stamps[at];
    }

    public boolean isUniform() {
        return tables.length == 0;
    }

    public long highest() {
        return isUniform() ? all : Arrays.stream(stamps).reduce(all, Math::max);
    }

    /** Returns the highest stamp of some partitions' tables. */
    public long highestIn(PartitionSet partitions) {
        return isUniform() ? all : split(partitions).lastKey();
    }

    public long lowestIn(PartitionSet partitions) {
        return isUniform() ? all : split(partitions).firstKey();
    }

    /** Returns whether no table's stamp is below the one that it has in the others. */
    public boolean covers(TableStamps others) {
        for (int i = 0; i < others.tables.length; i++) {
            if (of(others.tables[i]) < others.stamps[i]) {
                return false;
            }
        }
        return all >= others.all;
    }

    public TableStamps max(TableStamps others) {
        return combine(others, Math::max);
    }

    public TableStamps min(TableStamps others) {
        return combine(others, Math::min);
    }

    public TableStamps atLeast(long stamp) {
        return stamp <= all ? this : max(ofAll(stamp));
    }

    public TableStamps atMost(long stamp) {
        return stamp >= highest() ? this : min(ofAll(stamp));
    }

    /** Leaves out the tables whose own stamp the others have reached, which makes a message of it short. */
    public TableStamps beyond(TableStamps others) {
        return only(table -> of(table) > others.of(table));
    }

    /** Leaves only some tables a stamp of their own. */
    public TableStamps only(IntPredicate wanted) {
        int[] kept = Arrays.stream(tables).filter(wanted).toArray();
        return kept.length == tables.length
                ? this
                : new TableStamps(
                        all, kept, Arrays.stream(kept).mapToLong(this::of).toArray());
    }

    /** Divides partitions by the stamps of their tables. There is always a part, if only an empty one. */
    public NavigableMap<Long, PartitionSet> split(PartitionSet partitions) {
        Map<Long, IntStream.Builder> tablesByStamp = new TreeMap<>();
        for (int i = 0; i < tables.length; i++) {
            if (partitions.hasSomeOf(tables[i])) {
                tablesByStamp
                        .computeIfAbsent(stamps[i], stamp -> IntStream.builder())
                        .add(tables[i]);
            }
        }
        NavigableMap<Long, PartitionSet> parts = new TreeMap<>();
        tablesByStamp.forEach((stamp, ids) -> parts.put(
                stamp, partitions.intersection(PartitionSet.ofTables(ids.build().toArray()))));
        PartitionSet rest = partitions.without(PartitionSet.union(parts.values()));
        if (!rest.isEmpty() || parts.isEmpty()) {
            parts.put(all, rest);
        }
        return parts;
    }

    private TableStamps combine(TableStamps others, LongBinaryOperator choice) {
        long forAll = choice.applyAsLong(all, others.all);
        int[] higher = new int[tables.length + others.tables.length];
        long[] chosen = new long[higher.length];
        int count = 0;
        for (int i = 0, j = 0; i < tables.length || j < others.tables.length; ) {
            boolean isOwn = j == others.tables.length || (i < tables.length && tables[i] <= others.tables[j]);
            boolean isOthers = i == tables.length || (j < others.tables.length && others.tables[j] <= tables[i]);
            higher[count] = isOwn ? tables[i] : others.tables[j];
            chosen[count] = choice.applyAsLong(isOwn ? stamps[i++] : all, isOthers ? others.stamps[j++] : others.all);
            count += chosen[count] > forAll ? 1 : 0;
        }
        return new TableStamps(forAll, Arrays.copyOf(higher, count), Arrays.copyOf(chosen, count));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TableStamps that
                && all == that.all
                && Arrays.equals(tables, that.tables)
                && Arrays.equals(stamps, that.stamps);
    }

    @Override
    public int hashCode() {
        return Objects.hash(all, Arrays.hashCode(tables), Arrays.hashCode(stamps));
    }

    @Override
    public String toString() {
        return all + (isUniform() ? "" : ", tables " + Arrays.toString(tables) + " " + Arrays.toString(stamps));
    }
}
