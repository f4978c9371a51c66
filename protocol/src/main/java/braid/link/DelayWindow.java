package braid.link;

/**
 * How many bytes may be under way. It grows while answers are quick and shrinks while they are slow, so that a backlog
 * waits before the window and not in the queues behind it.
 */
public final class DelayWindow {
    /**
     * The quickest is forgotten this slowly, so that a way that has become longer for good does not keep it small. It is
     * forgotten only while the window is at its least: otherwise its own queue would come to pass for the way.
     */
    private static final int MEMORY_ANSWERS = 1024;

    private final int leastBytes;
    private final int mostBytes;
    private final int growthDivisor;
    private int bytes;
    private long quickest = Long.MAX_VALUE / 4;

    /** In a round trip the window halves, or grows by the part of itself that {@code growthDivisor} names. */
    public DelayWindow(int leastBytes, int firstBytes, int mostBytes, int growthDivisor) {
        this.growthDivisor = growthDivisor;
        this.leastBytes = leastBytes;
        this.mostBytes = mostBytes;
        this.bytes = firstBytes;
    }

    public int bytes() {
        return bytes;
    }

    /**
     * Learns from one answer.
     *
     * @param slackMicros an answer is slow if it takes this much longer than twice the quickest
     * @param wasFull the window grows only if more was waiting than it let through
     */
    public void onAnswered(int answeredBytes, long roundTripMicros, long slackMicros, boolean wasFull) {
        long forgotten = bytes == leastBytes ? (roundTripMicros - quickest) / MEMORY_ANSWERS : 0;
        quickest = Math.min(roundTripMicros, quickest + forgotten);
        if (isSlow(roundTripMicros, slackMicros)) {
            bytes = Math.max(leastBytes, bytes - answeredBytes / 2);
        } else if (wasFull) {
            bytes = Math.min(mostBytes, bytes + answeredBytes / growthDivisor);
        }
    }

    /** Takes a round trip that the least window has not shortened for the way's own, so that it is just not slow. */
    public void accept(long roundTripMicros, long slackMicros) {
        quickest = Math.max(quickest, (roundTripMicros + roundTripMicros / 8 - slackMicros) / 2);
    }

    public boolean isSlow(long roundTripMicros, long slackMicros) {
        return roundTripMicros > 2 * quickest + slackMicros;
    }

    public void reset() {
        bytes = leastBytes;
    }
}
