package braid.postgres;

import java.util.List;

/** The columns of some rows, in the order of their values. */
public record Layout(List<String> names, List<Long> typeOids) {
    boolean startsWith(Layout other) {
        int size = other.names.size();
        return names.size() >= size
                && names.subList(0, size).equals(other.names)
                && typeOids.subList(0, size).equals(other.typeOids);
    }
}
