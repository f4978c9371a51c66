package braid.shard;

/**
 * How a block is cut into pieces.
 *
 * @param cuts rising partition ids that no piece should span, because readers' shares begin or end there
 * @param compressFrom the size from which a piece compresses well alone
 * @param forStorage whether a large block's pieces get history's compression at once
 */
record BlockFormat(long[] cuts, int compressFrom, boolean forStorage) {
    /** Returns how many other threads are worth waking for a block: one for each quarter of a millisecond or so. */
    int helpersFor(int bytes) {
        return bytes / Math.max(1, compressFrom) / (forStorage ? 24 : 64);
    }

    /** Returns whether the trip to another thread would take about as long as the work. */
    boolean isQuickToEncode(int bytes) {
        return braid.link.X.on("encloop") || helpersFor(forStorage ? 2 * bytes : bytes) == 0;
    }
}
