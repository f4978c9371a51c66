package braid.peer;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** How long a node's commits have taken in one period. */
final class CommitTimes {
    /** The latest commits stand for a busier period. */
    private static final int MOST_COMMITS = 1024;

    /**
     * The usual commit of a period, which a pause in a few does not move.
     *
     * @param delayMicros how much longer it took than the quickest. A slow disk or a far follower slows all alike, so this was spent waiting for threads and cores
     */
    record Median(long micros, long delayMicros) {}

    private final long[] took = new long[MOST_COMMITS];
    private int commits;

    void onCommitted(long tookMicros) {
        took[commits++ % MOST_COMMITS] = tookMicros;
    }

    /** Ends the period. Returns null if it had no commits. */
    @Nullable
    Median takeMedian() {
        int count = Math.min(commits, MOST_COMMITS);
        commits = 0;
        Arrays.sort(took, 0, count);
        return count == 0 ? null : new Median(took[count / 2], took[count / 2] - took[0]);
    }
}
