package braid.postgres;

import java.util.List;

/**
 * A table's definition, from the database's catalog.
 *
 * @param id its schema and name as SQL writes them, such as {@code public."Orders"}
 * @param root the schema and the name of the partitioned table whose primary key covers this one, or else its own
 * @param file changes when the table is rewritten
 * @param membership changes when the table enters the publication, and is 0 while it is outside
 * @param columns all but the generated ones, which pgoutput does not send
 * @param key the columns of its primary key, in the index's order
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
        List<String> key) {

    /**
     * One of a table's columns.
     *
     * @param version changes when the column is altered in any way
     * @param filledIn whether it was added with a default that the existing rows took on
     */
    public record Column(
            int number, String name, long typeOid, String type, long collation, long version, boolean filledIn) {}

    /** Returns whether rows may have changed since the earlier definition with no change in the slot to say so. */
    boolean needsCopyAfter(Table earlier) {
        if (oid != earlier.oid || membership != earlier.membership || !key.equals(earlier.key)) {
            return true;
        }
        return columns.stream().anyMatch(column -> valuesMayDiffer(column, earlier));
    }

    private boolean valuesMayDiffer(Column column, Table earlier) {
        boolean rewritten = file != earlier.file;
        for (Column old : earlier.columns) {
            if (old.number == column.number || old.name.equals(column.name)) {
                return old.number != column.number
                        || !old.name.equals(column.name)
                        || !old.type.equals(column.type)
                        || (old.collation != column.collation && key.contains(column.name)) // A copy's order.
                        || (rewritten && old.version != column.version);
            }
        }
        return rewritten || column.filledIn;
    }

    /** Returns whether a user's text is its id, or its or its root's schema and name with a dot between. */
    public boolean isCalled(String text) {
        return text.equals(id) || plainNames().contains(text);
    }

    List<String> plainNames() {
        return List.of(schema + "." + name, String.join(".", root));
    }

    boolean looksLike(Table other) {
        return key.equals(other.key) && signature().equals(other.signature());
    }

    private List<List<String>> signature() {
        return columns.stream().map(column -> List.of(column.name, column.type)).toList();
    }

    String typeOf(String column) {
        return columns.get(layout().names().indexOf(column)).type;
    }

    Layout layout() {
        return new Layout(
                columns.stream().map(Column::name).toList(),
                columns.stream().map(Column::typeOid).toList());
    }
}
