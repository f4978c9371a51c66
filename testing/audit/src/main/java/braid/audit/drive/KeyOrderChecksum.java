package braid.audit.drive;

import java.util.HashMap;
import java.util.Map;

/** A checksum of changes that depends on the order within each key, and not on the order across keys. */
final class KeyOrderChecksum {
    private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final Map<String, Long> byKey = new HashMap<>();
    private long changes;

    void add(String key, String value) {
        byKey.put(key, (byKey.getOrDefault(key, (long) key.hashCode()) ^ value.hashCode()) * ODD_MULTIPLIER + 1);
        changes++;
    }

    long changes() {
        return changes;
    }

    long digest() {
        return byKey.values().stream().mapToLong(Long::longValue).sum();
    }
}
