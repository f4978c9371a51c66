package braid.raft;

/**
 * Tells an entry from those of every other history, which may have its term and index.
 *
 * @param termId as in {@link TermStart}, or {@link #UNKNOWN}
 */
public record EntryId(long term, long index, long stamp, int termId) {
    public static final int UNKNOWN = 0;
}
