package braid.postgres;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table's definition, from the database's catalog.
 *
 * @param id its schema and name as SQL writes them, such as {@code public."Orders"}
 * @param root the schema and the name of the partitioned table whose primary key covers this one, or else its own
 * @param file changes when the table is rewritten
 * @param membership changes when the table enters the publication, and is 0 while it is outside
 * @param columns all but the generated ones, which pgoutput does not send
 * @param key the columns of its primary key, in the index's order
 * @param stamps null if release 0.7.0 stored the table
 */
public record Table(
        String id,
        String schema,
        String name,
        List<String> root,
        long oid,
        long file,
        long membership,
        List<Column> columns,
        List<String> key,
        @Nullable Stamps stamps) {

    /**
     * One of a table's columns.
     *
     * @param version changes when the column is altered in any way
     * @param filledIn whether it was added with a default that the existing rows took on
     */
    public record Column(
            int number, String name, long typeOid, String type, long collation, long version, boolean filledIn) {}

    /**
     * What moves with a migration even if a later one undoes it.
     *
     * @param keyConstraint the OID of the primary key
     * @param highestColumn the highest column number so far, also of a dropped or generated one
     * @param ancestry the tables that it is a partition of, with the transactions that attached it; or empty
     * @param rootMembership as {@code membership}, for the root of a partition
     * @param labels a digest of the enums' labels, the composites' attributes and the reg types' names in its columns' types, or empty
     * @param currency the locale in which its money is printed, unless that is C or it has none
     */
    public record Stamps(
            long keyConstraint,
            int highestColumn,
            String ancestry,
            long rootMembership,
            String labels,
            String currency) {}

    /** A table of which no more is known. */
    public Table(
            String id,
            String schema,
            String name,
            List<String> root,
            long oid,
            long file,
            long membership,
            List<Column> columns,
            List<String> key) {
        this(id, schema, name, root, oid, file, membership, columns, key, null);
    }

    /**
     * Returns whether the rows that were passed on under the earlier definition are sure to be right under this one. Of all changes
     * to the columns, only appending some without a value leaves them so.
     */
    boolean continues(Table earlier) {
        int kept = earlier.columns.size();
        boolean rewritten = file != earlier.file;
        int highest = earlier.stamps == null ? earlier.columns.get(kept - 1).number : earlier.stamps.highestColumn;
        return oid == earlier.oid
                && (membership == earlier.membership || earlier.wasAdopted())
                && key.equals(earlier.key)
                && hasStampsOf(earlier)
                && columns.size() >= kept
                && IntStream.range(0, kept).allMatch(i -> isSame(columns.get(i), earlier.columns.get(i), rewritten))
                && columns.stream()
                        .skip(kept)
                        .allMatch(added -> added.number > highest && !added.filledIn && !rewritten);
    }

    private boolean isSame(Column column, Column old, boolean rewritten) {
        return old.number == column.number
                && old.name.equals(column.name)
                && old.typeOid == column.typeOid
                && old.type.equals(column.type)
                && (old.collation == column.collation || !key.contains(column.name)) // A copy's order.
                && (old.version == column.version || !rewritten);
    }

    /** A table without stamps takes on the first that it gets, but its money was printed in the locale C. */
    private boolean hasStampsOf(Table earlier) {
        Stamps now = requireNonNull(stamps);
        Stamps was = earlier.stamps;
        return was == null
                ? now.currency.isEmpty()
                : now.keyConstraint == was.keyConstraint
                        && now.currency.equals(was.currency)
                        && hasStayedInPlaceSince(earlier)
                        && !isRelabelledSince(earlier);
    }

    boolean hasStayedInPlaceSince(Table earlier) {
        return root.equals(earlier.root)
                && (earlier.stamps == null || requireNonNull(stamps).ancestry.equals(earlier.stamps.ancestry));
    }

    /** A column of a further enum or composite type counts too, since nothing is known of that type's past. */
    boolean isRelabelledSince(Table earlier) {
        return earlier.stamps != null && !requireNonNull(stamps).labels.equals(earlier.stamps.labels);
    }

    boolean isSiblingOf(Table other) {
        return root.equals(other.root) && key.equals(other.key) && rootMembership() == other.rootMembership();
    }

    /** Returns whether it shares its keys with the other partitions of its root. */
    boolean sharesKeys() {
        return !root.get(1).equals(name) || !root.get(0).equals(schema);
    }

    /** Returns whether a captured table is a partition that no survey has seen yet, and that is published only by its root. */
    boolean wasAdopted() {
        return membership == 0;
    }

    long rootMembership() {
        return stamps == null ? 0 : stamps.rootMembership;
    }

    Table withRoot(List<String> other) {
        return new Table(id, schema, name, other, oid, file, membership, columns, key, stamps);
    }

    Table withMembership(long other) {
        return new Table(id, schema, name, root, oid, file, other, columns, key, stamps);
    }

    /** Returns whether a user's text is its id, or its or its root's schema and name with a dot between. */
    public boolean isCalled(String text) {
        return text.equals(id) || text.equals(schema + "." + name) || text.equals(String.join(".", root));
    }

    boolean looksLike(Table other) {
        return key.equals(other.key) && signature().equals(other.signature());
    }

    private List<List<String>> signature() {
        return columns.stream().map(column -> List.of(column.name, column.type)).toList();
    }

    Layout layout() {
        return new Layout(
                columns.stream().map(Column::name).toList(),
                columns.stream().map(Column::typeOid).toList());
    }
}
