package braid.bench.check;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * When each write was sent, and its fingerprint, by log and sequence number. Judging an expired cursor takes that much,
 * so it is kept only in a run that outlasts its retention. Thread-safe.
 */
public final class SentWrites {
    private static final long[] NONE = {};

    /** For each log and change: the time, then the fingerprint, which is 0 where nothing was acknowledged. */
    private final long[][] writes;

    public SentWrites(int logs) {
        writes = new long[logs][];
        Arrays.fill(writes, NONE);
    }

    public synchronized void onSaved(int log, long sequence, long sentAt, long content) {
        int at = Math.toIntExact(2 * (sequence - 1));
        if (at >= writes[log].length) {
            writes[log] = Arrays.copyOf(writes[log], 2 * at + 2);
        }
        writes[log][at] = sentAt;
        writes[log][at + 1] = Fingerprints.placed(content, log, sequence);
    }

    /** Returns whether the change that a team needs next from one of these logs was sent by a time. */
    public synchronized boolean hasNextSentBy(TeamCheck team, BitSet feed, IntPredicate logs, long time) {
        return feed.stream().filter(logs).anyMatch(log -> {
            long at = 2 * team.position(log);
            return at < writes[log].length && writes[log][(int) at + 1] != 0 && writes[log][(int) at] <= time;
        });
    }

    /** Returns what was acknowledged up to where a team has stopped. */
    public synchronized Tally tallyUpTo(TeamCheck team, BitSet feed, int maxRanges) {
        Tally tally = Tally.empty(writes.length, maxRanges);
        feed.stream().forEach(log -> {
            for (int at = 0; at < Math.min(2 * team.position(log), writes[log].length); at += 2) {
                tally.add(log, writes[log][at + 1] == 0 ? 0 : 1, writes[log][at + 1]);
            }
        });
        return tally;
    }
}
