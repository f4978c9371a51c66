package braid.audit.drive;

import java.util.Locale;

/** One part of the audit, with clusters and a record of its own. */
public enum Scenario {
    /** Crashes, pauses, cuts, bad disks, wrong clocks and floods. */
    FAULTS,
    /** Cuts of one direction or of some links. */
    CUTS,
    /** Faults while history is being trimmed. */
    RETENTION,
    /** A forced recovery from a follower that is behind. */
    RECOVERY,
    /** A forced recovery from a leader that was deposed. */
    DEPOSED,
    /** All nodes go back to older copies of their folders. */
    RESTORE,
    /** All nodes stop on the last release, and start on this one. */
    UPGRADE,
    /** Single requests whose answers are known beforehand, on small clusters. */
    PROBES;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
