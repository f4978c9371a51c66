package braid.model;

import java.util.List;

/**
 * The settings that all nodes of a cluster follow, whatever their own files say.
 *
 * @param retentionMillis how long changes stay readable
 * @param retentionBytes the most history that one node keeps over all its shards, or {@link #NO_SIZE_LIMIT}
 * @param replaceAfterMillis how long a node may be dead before its replicas are rebuilt elsewhere
 */
public record ClusterSettings(long retentionMillis, long retentionBytes, long replaceAfterMillis) {
    public static final long NO_SIZE_LIMIT = 0;

    public boolean limitsSize() {
        return retentionBytes != NO_SIZE_LIMIT;
    }

    /** Returns whether these may remove a change that the others would keep. */
    public boolean keepLessThan(ClusterSettings others) {
        return retentionMillis < others.retentionMillis
                || (limitsSize() && (!others.limitsSize() || retentionBytes < others.retentionBytes));
    }

    /** Returns the settings that keep all that either keeps, and wait as long as either. */
    public ClusterSettings orMore(ClusterSettings others) {
        return new ClusterSettings(
                Math.max(retentionMillis, others.retentionMillis),
                limitsSize() && others.limitsSize() ? Math.max(retentionBytes, others.retentionBytes) : NO_SIZE_LIMIT,
                Math.max(replaceAfterMillis, others.replaceAfterMillis));
    }

    /** Returns the settings that keep only what both keep, and wait no longer than either. */
    public ClusterSettings orLess(ClusterSettings others) {
        return new ClusterSettings(
                Math.min(retentionMillis, others.retentionMillis),
                limitsSize() && others.limitsSize()
                        ? Math.min(retentionBytes, others.retentionBytes)
                        : Math.max(retentionBytes, others.retentionBytes),
                Math.min(replaceAfterMillis, others.replaceAfterMillis));
    }

    /** Returns each setting as a line of a configuration file. */
    public List<String> lines() {
        return List.of(
                "retention = " + Units.write(retentionMillis, Units.OF_TIME),
                "retention.size = " + (limitsSize() ? Units.write(retentionBytes, Units.OF_SIZE) : "none"),
                "replace.after = " + Units.write(replaceAfterMillis, Units.OF_TIME));
    }
}
