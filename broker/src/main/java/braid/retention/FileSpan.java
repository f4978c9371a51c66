package braid.retention;

import braid.catalog.RetentionRules;
import braid.history.Manifest;
import braid.model.PartitionSet;
import braid.model.TableStamps;
import braid.partition.PartitionLogs;
import org.jspecify.annotations.Nullable;

/**
 * Says for how long a shard's open file may take changes: by the shortest retention of its tables. Between the ends of files, it looks only at the
 * tables that have changed since it was last asked.
 */
final class FileSpan {
    /** A short retention ends files early, and a long one keeps them all. So they do not end earlier than this part of the longest. */
    private static final int MOST_FILES_PER_RETENTION = 10_000;

    private record Basis(RetentionRules rules, long openStart, TableStamps trims) {}

    private @Nullable Basis basis;
    private long seenThrough;
    private long shortest;
    private long longest;

    long millis(PartitionLogs logs, RetentionRules rules) {
        long usual = rules.cluster().retentionMillis() / Retention.FILES_PER_RETENTION;
        Manifest manifest = logs.history().latest();
        if (rules.areUniform() || logs.lastStamp() <= manifest.openStart()) {
            return usual;
        }
        Basis now = new Basis(rules, manifest.openStart(), manifest.trims());
        if (!now.equals(basis) || logs.lastStamp() < seenThrough) {
            basis = now;
            seenThrough = now.openStart;
            shortest = Long.MAX_VALUE;
            longest = logs.retainedTables(PartitionSet.ALL)
                    .mapToLong(rules::millisOf)
                    .max()
                    .orElse(0);
        }
        logs.tablesChangedAfter(PartitionSet.ALL, seenThrough)
                .mapToLong(rules::millisOf)
                .forEach(millis -> {
                    shortest = Math.min(shortest, millis);
                    longest = Math.max(longest, millis);
                });
        seenThrough = logs.lastStamp();
        return Math.max(shortest / Retention.FILES_PER_RETENTION, Math.min(usual, longest / MOST_FILES_PER_RETENTION));
    }
}
