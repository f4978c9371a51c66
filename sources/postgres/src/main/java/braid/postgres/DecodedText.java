package braid.postgres;

import braid.postgres.CapturedChange.Op;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Parses a change as the plugin test_decoding prints it after the table's name, such as {@code UPDATE: id[integer]:1 note[text]:'a'}. That
 * names no key and no type's OID, so it is held against the table's definition.
 */
final class DecodedText {
    /**
     * A column that the plugin prints.
     *
     * @param label what precedes its value
     * @param place its index in the table's layout, or -1 for a generated column
     */
    record Column(String label, int place) {}

    private final Table table;
    private final Layout layout;
    private final List<Column> columns;
    private final Map<Integer, Layout> earlierLayouts = new HashMap<>();
    private String text = "";
    private int at;

    /** How many of the layout's columns the last row had. */
    private int printed;

    DecodedText(Table table, List<Column> columns) {
        this.table = table;
        this.layout = table.layout();
        this.columns = columns;
    }

    /** Returns nothing unless it is a change of a row that has the table's key, and no column that the table lacks. */
    Optional<RowImages> parse(String change) {
        text = change;
        at = 0;
        RowImages images = null;
        if (skip("INSERT:")) {
            images = new RowImages(Op.CREATE, null, newRow());
        } else if (skip("DELETE:")) {
            images = new RowImages(Op.DELETE, oldRow(), null);
        } else if (skip("UPDATE: old-key:")) {
            Row before = oldRow();
            images = skip(" new-tuple:") ? new RowImages(Op.UPDATE, before, newRow().completedFrom(before)) : null;
        } else if (skip("UPDATE:")) {
            images = new RowImages(Op.UPDATE, null, newRow());
        }
        return Optional.ofNullable(images).filter(found -> at == text.length() && found.hasValuesOf(table.key()));
    }

    /** An old row's nulls are not printed. So only another value shows that it is whole, and not just a key. */
    private Row oldRow() {
        Row row = row(true);
        BitSet others = new BitSet();
        others.set(0, layout.names().size());
        table.key().forEach(name -> others.clear(layout.names().indexOf(name)));
        if (others.stream().allMatch(place -> row.values()[place] == null)) {
            row.absent().or(others);
        }
        return row;
    }

    /** It ends before the columns that were added later. One without the whole key stays as it is, with nulls there. */
    private Row newRow() {
        Row row = row(false);
        if (printed == layout.names().size() || !row.hasValuesOf(table.key())) {
            return row;
        }
        Layout earlier = earlierLayouts.computeIfAbsent(
                printed,
                count -> new Layout(
                        layout.names().subList(0, count), layout.typeOids().subList(0, count)));
        return new Row(earlier, Arrays.copyOf(row.values(), printed), row.absent());
    }

    private Row row(boolean lacksNulls) {
        printed = 0;
        Row row = new Row(layout, new String[layout.names().size()], new BitSet());
        for (Column column : columns) {
            if (skip(column.label)) {
                boolean unchanged = skip("unchanged-toast-datum");
                String value = unchanged ? null : value();
                if (column.place >= 0) {
                    row.values()[column.place] = value;
                    row.absent().set(column.place, unchanged);
                    printed = column.place + 1;
                }
            } else if (!lacksNulls) {
                break;
            }
        }
        return row;
    }

    /** Returns it as its type prints it. */
    private @Nullable String value() {
        if (skip("'") || skip("B'")) {
            int from = at;
            do {
                at = text.indexOf('\'', at) + 1;
            } while (skip("'"));
            return text.substring(from, at - 1).replace("''", "'");
        }
        int space = text.indexOf(' ', at);
        String word = text.substring(at, space < 0 ? text.length() : space);
        at += word.length();
        return switch (word) {
            case "null" -> null;
            case "true" -> "t";
            case "false" -> "f";
            default -> word;
        };
    }

    private boolean skip(String expected) {
        boolean isNext = text.startsWith(expected, at);
        at += isNext ? expected.length() : 0;
        return isNext;
    }
}
