package braid.postgres;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets a flood of small messages gather in the socket. The server sends each by itself, and a reader that keeps up makes it pay for a
 * wake-up each time, which slows the one process that decodes the log. Below that rate nothing waits.
 */
final class BulkReads extends FilterInputStream {
    private static final long SPAN_NANOS = 10_000_000;

    /** Within a span. That is about 30,000 small changes a second. */
    private static final long FLOOD_BYTES = 48 << 10;

    private static final long PAUSE_NANOS = 500_000;

    private long spanBegan;
    private long bytesInSpan;
    private boolean wasFlood;

    BulkReads(InputStream in) {
        super(in);
    }

    @Override
    public int read(byte[] into, int offset, int room) throws IOException {
        int count = in.read(into, offset, room);
        long now = System.nanoTime();
        if (now - spanBegan >= SPAN_NANOS) {
            wasFlood = bytesInSpan >= FLOOD_BYTES && now - spanBegan < 2 * SPAN_NANOS;
            spanBegan = now;
            bytesInSpan = 0;
        }
        bytesInSpan += count;
        if (wasFlood && count < room && in.available() == 0) {
            LockSupport.parkNanos(PAUSE_NANOS);
        }
        return count;
    }
}
