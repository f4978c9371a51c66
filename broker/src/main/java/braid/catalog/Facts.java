package braid.catalog;

import braid.wire.Bytes;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The facts of a copy of the catalog, by key and by stamp, so that finding the recent ones costs nothing for the others. */
final class Facts {
    private static final Comparator<Fact> BY_STAMP =
            Comparator.comparingLong(Fact::stamp).thenComparing(Fact::key);

    private final NavigableMap<String, Fact> byKey = new TreeMap<>();
    private final NavigableSet<Fact> byStamp = new TreeSet<>(BY_STAMP);
    private final NavigableSet<Fact> tombstones = new TreeSet<>(BY_STAMP);
    private long bytes;

    @Nullable
    Fact get(String key) {
        return byKey.get(key);
    }

    int count() {
        return byKey.size();
    }

    /** Returns the size of the keys and values. */
    long bytes() {
        return bytes;
    }

    List<Fact> all() {
        return List.copyOf(byKey.values());
    }

    Stream<Fact> under(String prefix) {
        return byKey.subMap(prefix, prefix + Character.MAX_VALUE).values().stream();
    }

    Stream<Fact> after(long stamp) {
        return byStamp.tailSet(new Fact("", stamp + 1, Bytes.EMPTY), true).stream();
    }

    List<Fact> tombstonesThrough(long stamp) {
        return tombstones.stream().takeWhile(fact -> fact.stamp() <= stamp).toList();
    }

    void put(Fact fact) {
        remove(fact.key());
        byKey.put(fact.key(), fact);
        byStamp.add(fact);
        if (fact.isRemoved()) {
            tombstones.add(fact);
        }
        bytes += fact.key().length() + fact.value().length();
    }

    void remove(String key) {
        Fact old = byKey.remove(key);
        if (old != null) {
            byStamp.remove(old);
            tombstones.remove(old);
            bytes -= key.length() + old.value().length();
        }
    }
}
