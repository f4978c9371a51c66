package braid.audit.check;

/**
 * Where a reader or a cursor stands in a stream's reference.
 *
 * @param next the index of the change that follows, or {@link #NOT_STARTED}
 */
record Place(int next, Standing standing) {
    /** A start that only its first change will show. */
    static final int NOT_STARTED = -1;

    static final Place ASTRAY = new Place(NOT_STARTED, Standing.ASTRAY);

    enum Standing {
        /** It must go on. */
        SAFE,
        /** It was reached within a span that was given up, by changes that were all kept. It may go on or fail. */
        AT_RISK,
        /** What led there is not what the stream now holds. It must fail. */
        ASTRAY
    }

    boolean isStarted() {
        return next != NOT_STARTED;
    }

    boolean isSafe() {
        return standing == Standing.SAFE;
    }

    boolean isAstray() {
        return standing == Standing.ASTRAY;
    }
}
