package braid.simulation;

import braid.model.CompactionRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The plain model of a compacted partition: every record that was ever sent, at its offset, and when each may be missing. */
final class CompactedLog {
    /** A null value is a tombstone. The timestamp is the same as no other record's. */
    record Entry(String key, @Nullable String value, long timestamp, long sentAtMillis) {}

    private final List<Entry> entries = new ArrayList<>();
    private final Map<String, Integer> lastOffsets = new HashMap<>();
    private final CompactionRules rules;
    private final long historyMillis;

    /** The offset below which a client has asked to delete records, and that below which it has been told that they are. */
    private long deleting;

    private long deleted;

    /** No record is compacted within {@code historyMillis}. */
    CompactedLog(CompactionRules rules, long historyMillis) {
        this.rules = rules;
        this.historyMillis = historyMillis;
    }

    void add(String key, @Nullable String value, long nowMillis) {
        lastOffsets.put(key, entries.size());
        entries.add(new Entry(key, value, 1_000L + entries.size(), nowMillis));
    }

    void onDeleting(long below) {
        deleting = Math.max(deleting, below);
    }

    void onDeleted(long below) {
        deleted = Math.max(deleted, below);
    }

    long deleted() {
        return deleted;
    }

    List<Entry> entries() {
        return entries;
    }

    /** Returns the offsets that are left once every time has passed that the rules name, unless that is a day or more. */
    List<Long> lasting() {
        long day = Duration.ofDays(1).toMillis();
        return lastOffsets.values().stream()
                .filter(offset -> offset >= deleted
                        && rules.valueMillis() >= day
                        && (rules.tombstoneMillis() >= day || entries.get(offset).value != null))
                .map(Long::valueOf)
                .sorted()
                .toList();
    }

    /** Returns whether a consumer may be told that an offset has expired, or be started beyond it. */
    boolean mayHaveExpired(long offset, long nowMillis) {
        return offset < deleting
                || (offset < entries.size()
                        && nowMillis - entries.get((int) offset).sentAtMillis >= rules.valueMillis());
    }

    /** Returns whether a consumer may be led past a record in silence, given when it got the value that it has of each key. */
    boolean mayPassOver(long offset, Map<String, Long> heldSinceMillis, long nowMillis) {
        Entry entry = entries.get((int) offset);
        long inValues = nowMillis - entry.sentAtMillis - historyMillis;
        if (lastOffsets.getOrDefault(entry.key, 0) > offset) {
            return inValues >= 0;
        }
        Long heldSince = heldSinceMillis.get(entry.key);
        return entry.value == null
                && inValues >= rules.tombstoneMillis()
                && (heldSince == null || nowMillis - heldSince > rules.tombstoneMillis());
    }
}
