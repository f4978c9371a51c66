package braid.catalog;

import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The facts of a copy of the catalog, by key and by stamp. A search costs what it finds. */
final class Facts {
    private static final Comparator<Fact> OLDEST_FIRST =
            Comparator.comparingLong(Fact::stamp).thenComparing(Fact::key);

    private final NavigableMap<String, Fact> byKey = new TreeMap<>();
    private final NavigableSet<Fact> byStamp = new TreeSet<>(OLDEST_FIRST);
    private final NavigableMap<String, Fact> tombstones = new TreeMap<>();
    private NavigableSet<String> changed = new TreeSet<>();
    private long bytes;

    void put(Fact fact) {
        remove(fact.key());
        changed.add(fact.key());
        // A value that came in a message shares the whole message's array.
        Fact own = new Fact(fact.key(), fact.stamp(), Bytes.of(fact.value().copy()));
        byKey.put(own.key(), own);
        byStamp.add(own);
        if (own.isRemoved()) {
            tombstones.put(own.key(), own);
        }
        bytes += sizeOf(own);
    }

    void remove(String key) {
        Fact old = byKey.remove(key);
        if (old != null) {
            changed.add(key);
            byStamp.remove(old);
            tombstones.remove(key);
            bytes -= sizeOf(old);
        }
    }

    /** Returns the keys that have been set or removed since the last call. */
    NavigableSet<String> takeChanged() {
        NavigableSet<String> keys = changed;
        changed = new TreeSet<>();
        return keys;
    }

    void clear() {
        changed.addAll(byKey.keySet());
        byKey.clear();
        byStamp.clear();
        tombstones.clear();
        bytes = 0;
    }

    @Nullable
    Fact get(String key) {
        return byKey.get(key);
    }

    /** Returns all in the order of their keys. */
    List<Fact> all() {
        return List.copyOf(byKey.values());
    }

    /** Returns those whose keys start with a prefix, in the order of their keys. */
    List<Fact> under(String prefix) {
        List<Fact> found = new ArrayList<>();
        // A stream would first count the whole tail.
        for (Fact fact : byKey.tailMap(prefix).values()) {
            if (!fact.key().startsWith(prefix)) {
                break;
            }
            found.add(fact);
        }
        return found;
    }

    /** Returns those that were set after a stamp, oldest first. */
    List<Fact> after(long stamp) {
        return List.copyOf(byStamp.tailSet(new Fact("", stamp + 1, Bytes.EMPTY)));
    }

    List<Fact> tombstonesThrough(long stamp) {
        return tombstones.values().stream()
                .filter(fact -> fact.stamp() <= stamp)
                .toList();
    }

    int size() {
        return byKey.size();
    }

    /** Returns the size of the keys and values. */
    long bytes() {
        return bytes;
    }

    private static long sizeOf(Fact fact) {
        return (long) fact.key().length() + fact.value().length();
    }
}
