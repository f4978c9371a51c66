package braid.simulation;

import static java.util.Objects.requireNonNull;

import braid.model.CompactionRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The plain model of a compacted partition: every record that was ever sent, at its offset, and when each may be missing. */
public final class CompactedLog {
    /** A null value is a tombstone. The timestamp is the same as no other record's. */
    public record Entry(String key, @Nullable String value, long timestamp, long sentAtMillis) {}

    /**
     * Settings that may have been in force until some time.
     *
     * @param rules null if the topic is not compacted
     * @param historyMillis no record leaves the history within this time
     */
    record Era(@Nullable CompactionRules rules, long historyMillis, long untilMillis) {
        static final long OPEN = Long.MAX_VALUE;

        long ageOf(Entry entry, long nowMillis) {
            return Math.min(nowMillis, untilMillis) - entry.sentAtMillis;
        }

        boolean mayRemove(Entry entry, long nowMillis) {
            return ageOf(entry, nowMillis) >= (rules == null ? historyMillis : rules.valueMillis());
        }
    }

    private final List<Entry> entries = new ArrayList<>();
    private final Map<String, Integer> lastOffsets = new HashMap<>();
    private final List<Era> eras;
    /** The offset below which a client has asked to delete records, and that below which it has been told that they are. */
    private long deleting;

    private long deleted;

    /** The list of eras grows as the settings change, and its last is the present one. */
    CompactedLog(List<Era> eras) {
        this.eras = eras;
    }

    void add(String key, @Nullable String value, long nowMillis) {
        lastOffsets.put(key, entries.size());
        entries.add(new Entry(key, value, 1_000L + entries.size(), nowMillis));
    }

    /** Forgets the records that a restore or a forced recovery has given up. Their keys' earlier ones count again. */
    void truncate(int kept) {
        entries.subList(kept, entries.size()).clear();
        lastOffsets.clear();
        IntStream.range(0, kept).forEach(offset -> lastOffsets.put(entries.get(offset).key, offset));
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

    public List<Entry> entries() {
        return entries;
    }

    /** Returns the offsets that are left once every time has passed that the rules name, unless that is a day or more. */
    List<Long> lasting() {
        long day = Duration.ofDays(1).toMillis();
        CompactionRules rules = requireNonNull(eras.get(eras.size() - 1).rules);
        return lastOffsets.values().stream()
                .filter(offset -> offset >= deleted
                        && rules.valueMillis() >= day
                        && (rules.tombstoneMillis() >= day
                                || entries.get(offset).value != null
                                || offset == entries.size() - 1))
                .map(Long::valueOf)
                .sorted()
                .toList();
    }

    /** Returns whether a consumer may be told that an offset has expired, or be started beyond it. */
    boolean mayHaveExpired(long offset, long nowMillis) {
        return offset < deleting
                || (offset < entries.size()
                        && eras.stream().anyMatch(era -> era.mayRemove(entries.get((int) offset), nowMillis)));
    }

    /** Returns whether a consumer may be led past a record in silence, given when it got the value that it has of each key. */
    boolean mayPassOver(long offset, Map<String, Long> heldSinceMillis, long nowMillis) {
        Entry entry = entries.get((int) offset);
        Long heldSince = heldSinceMillis.get(entry.key);
        return eras.stream().anyMatch(era -> {
            CompactionRules rules = era.rules;
            long inValues = era.ageOf(entry, nowMillis) - leastHistoryMillis();
            if (rules == null) {
                // A table that keeps its values only for snapshots gives up a delete with its history.
                return entry.value == null
                        && heldSince == null
                        && eras.subList(eras.indexOf(era), eras.size()).stream().anyMatch(later -> later.rules != null)
                        && era.mayRemove(entry, nowMillis);
            }
            if (lastOffsets.getOrDefault(entry.key, 0) > offset) {
                return inValues >= 0;
            }
            return entry.value == null
                    && inValues >= rules.tombstoneMillis()
                    && (heldSince == null || nowMillis - heldSince > rules.tombstoneMillis());
        });
    }

    private long leastHistoryMillis() {
        return eras.stream().mapToLong(Era::historyMillis).min().orElseThrow();
    }
}
