package braid.peer;

import java.util.Arrays;

/**
 * How much longer a node's usual commit takes than its quickest. A slow disk or a far follower slows all commits alike, and a pause only a
 * few. So this is the time that commits spend waiting for threads and cores, whoever withholds those.
 */
final class CommitDelay {
    /** The latest commits stand for a busier period. */
    private static final int MOST_COMMITS = 1024;

    private final long[] took = new long[MOST_COMMITS];
    private int commits;

    void onCommitted(long tookMicros) {
        took[commits++ % MOST_COMMITS] = tookMicros;
    }

    boolean hasCommits() {
        return commits > 0;
    }

    /** Returns the delay of the commits since the last call, or 0 if there were none. */
    long takeMicros() {
        int count = Math.min(commits, MOST_COMMITS);
        commits = 0;
        Arrays.sort(took, 0, count);
        return took[count / 2] - took[0];
    }
}
