package braid.postgres;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A row's values as PostgreSQL prints them, with null for NULL.
 *
 * @param absent the columns that the server did not send: those outside an old key, or large ones that did not change
 */
record Row(Layout layout, @Nullable String[] values, BitSet absent) {
    boolean isWhole() {
        return absent.isEmpty();
    }

    boolean hasValuesOf(List<String> key) {
        for (String name : key) {
            if (values[layout.names().indexOf(name)] == null) {
                return false;
            }
        }
        return true;
    }

    /** Returns how much of the heap it can take. */
    long bytes() {
        return Tally.bytesOf(Arrays.asList(values));
    }

    List<String> valuesOf(List<String> key) {
        return key.stream()
                .map(name -> requireNonNull(values[layout.names().indexOf(name)], name))
                .toList();
    }

    /** Returns this row, with each absent value taken from the other row if that has it. */
    Row completedFrom(Row other) {
        if (isWhole()) {
            return this;
        }
        Row completed = new Row(layout, values.clone(), (BitSet) absent.clone());
        absent.stream().forEach(column -> {
            int there = other.layout.names().indexOf(layout.names().get(column));
            if (there >= 0 && !other.absent.get(there)) {
                completed.values[column] = other.values[there];
                completed.absent.clear(column);
            }
        });
        return completed;
    }
}
