package braid.history;

/** A window's place in its file and in the stream, without the list of its partitions, which may take megabytes. */
record Extent(long offset, long endOffset, long after, long through, long highestTime, Loans loans) {
    static Extent of(Window window) {
        WindowDirectory directory = window.directory();
        return new Extent(
                window.offset(),
                window.endOffset(),
                directory.after(),
                directory.through(),
                directory.highestTime(),
                directory.loans());
    }
}
