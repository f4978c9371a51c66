package braid.cli;

/** What a table has had of one salvaged key since the two histories parted. It is told of the key's changes in their order. */
final class SalvagedKey {
    /** What a missing line would be saved after, from the least to the most harmful. */
    enum Obstacle {
        NONE,

        /** A change that may be older or newer than the line. */
        DOUBTFUL,

        /** A change that was written after the recovery. */
        NEWER
    }

    private final long recoveredAt;
    private long keptThrough = Long.MAX_VALUE;
    private Obstacle obstacle = Obstacle.NONE;
    private int lastLinePresent = -1;
    private boolean coversNewerChange;
    private boolean coversLaterLine;

    /** Takes the stamp above which all changes in the key's shard were written after its last recovery. */
    SalvagedKey(long recoveredAt) {
        this.recoveredAt = recoveredAt;
    }

    /** Notes up to which stamp a line's history is proven to be the table's. */
    void onlyKeptThrough(long stamp) {
        keptThrough = Math.min(keptThrough, stamp);
    }

    /**
     * The table has a line of the file.
     *
     * @param isOriginal whether the recovery kept the change itself, and all before it is therefore older
     */
    void onLine(int line, boolean isOriginal) {
        coversNewerChange = !isOriginal && (coversNewerChange || obstacle == Obstacle.NEWER);
        coversLaterLine = line < lastLinePresent;
        lastLinePresent = Math.max(lastLinePresent, line);
        obstacle = Obstacle.NONE;
    }

    /**
     * The table has a change that is no line of the file. Its stamp is never compared with a line's, which followed other clocks.
     *
     * @param isSalvaged whether it came from another salvage, and so is older than its stamp
     */
    void onOtherChange(long stamp, boolean isSalvaged) {
        if (stamp > keptThrough) {
            boolean isNewer = !isSalvaged && stamp > recoveredAt;
            obstacle = isNewer || obstacle == Obstacle.NEWER ? Obstacle.NEWER : Obstacle.DOUBTFUL;
            coversNewerChange &= !isNewer;
            coversLaterLine &= !isNewer;
        }
    }

    /** Takes whether retention may have removed changes from after the histories parted. A line that the table has is later than those. */
    Obstacle obstacleTo(int line, boolean hasGap) {
        boolean isInDoubt = lastLinePresent < 0 ? hasGap : line < lastLinePresent;
        return obstacle == Obstacle.NONE && isInDoubt ? Obstacle.DOUBTFUL : obstacle;
    }

    /** Returns whether a salvaged line was saved after the key's last change from after the recovery. */
    boolean coversNewerChange() {
        return coversNewerChange;
    }

    /** Returns whether the key ends on one line though the table has a later one. */
    boolean coversLaterLine() {
        return coversLaterLine;
    }
}
