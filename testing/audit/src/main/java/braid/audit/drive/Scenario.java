package braid.audit.drive;

import java.util.Locale;

/** One part of the audit, with clusters and a record of its own. */
public enum Scenario {
    /** Crashes, pauses, cuts, bad disks, wrong clocks and floods. */
    FAULTS,
    /** Cuts of one direction or of some links. */
    CUTS,
    /** Restarts beside a dead node. */
    ABSENT,
    /** Faults while the journal's segments are kept as history, and trimmed. */
    HEAVY,
    /** The same faults and retention on more nodes, with smaller values and a reader of HTTP pages too. */
    BROAD,
    /** Slow links and disks. */
    SLOW,
    /** Faults while history is being trimmed. */
    RETENTION,
    /** A forced recovery from a follower that is behind. */
    RECOVERY,
    /** A forced recovery from a leader that was deposed. */
    DEPOSED,
    /** One command recovers every shard of a replica that is behind. */
    WHOLESALE,
    /** All nodes are killed and one stays dead. One command recovers its shards, and loses nothing. */
    BLACKOUT,
    /** All nodes go back to older copies of their folders. */
    RESTORE,
    /** All nodes stop on the last release, and start on this one. */
    UPGRADE,
    /** Single requests whose answers are known beforehand, on small clusters. */
    PROBES;

    /** Gives each scenario its own faults. Two forms of one scenario get the same. */
    long seedFrom(long seed) {
        return seed ^ (this == BROAD ? HEAVY : this).name().hashCode();
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
