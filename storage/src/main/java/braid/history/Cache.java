package braid.history;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A map that is bounded in bytes, and drops what was used longest ago. Safe on any thread. */
final class Cache<K, V> {
    /** What has not been asked for in this many look-ups has lost its reader. */
    private static final int PATIENCE = 4096;

    private final LinkedHashMap<K, Slot<V>> slots = new LinkedHashMap<>(16, 0.75f, true);
    private final LongSupplier capacityBytes;
    private long bytes;
    private long lookUps;

    Cache(LongSupplier capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    @Nullable
    synchronized V get(K key) {
        lookUps++;
        Slot<V> slot = slots.get(key);
        if (slot == null) {
            return null;
        }
        slot.lastLookUp = lookUps;
        return slot.value;
    }

    synchronized void put(K key, V value, long valueBytes) {
        remove(key);
        slots.put(key, new Slot<>(value, valueBytes, lookUps));
        bytes += valueBytes;
        for (Iterator<Slot<V>> oldestFirst = slots.values().iterator(); oldestFirst.hasNext(); ) {
            Slot<V> oldest = oldestFirst.next();
            if (lookUps - oldest.lastLookUp >= PATIENCE) {
                oldestFirst.remove();
            } else if (bytes <= capacityBytes.getAsLong()) {
                break;
            }
            bytes -= oldest.bytes;
            oldest.bytes = 0;
            oldest.value = null; // The key stays for a while, so that its reader still counts for a share.
        }
    }

    synchronized void remove(K key) {
        Slot<V> slot = slots.remove(key);
        if (slot != null) {
            bytes -= slot.bytes;
        }
    }

    /** Returns the size at which the values of all the keys in use, and of one more, would fit. */
    synchronized long fairShareBytes() {
        return capacityBytes.getAsLong() / (slots.size() + 1);
    }

    private static final class Slot<V> {
        @Nullable
        V value;

        long bytes;
        long lastLookUp;

        Slot(V value, long bytes, long lastLookUp) {
            this.value = value;
            this.bytes = bytes;
            this.lastLookUp = lastLookUp;
        }
    }
}
