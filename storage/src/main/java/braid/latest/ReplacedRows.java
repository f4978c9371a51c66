package braid.latest;

/**
 * The replaced rows that a compacted topic keeps. Its consumers read the files as of the last trim, and must get a row for as long as its
 * replacement is young enough to be lost.
 *
 * @param trimmedThrough the stamp as of which consumers read now
 * @param youngAfter the stamp after which a replacement is young
 * @param leastLife a row that is replaced within so many stamps is not read before its replacement is old
 */
public record ReplacedRows(long trimmedThrough, long youngAfter, long leastLife) {
    public static final ReplacedRows NONE = new ReplacedRows(0, Long.MAX_VALUE, 0);

    boolean include(long stamp, long until) {
        return until != Rows.NEVER
                && until > Math.max(youngAfter, trimmedThrough)
                && (stamp <= trimmedThrough || until - stamp >= leastLife);
    }
}
