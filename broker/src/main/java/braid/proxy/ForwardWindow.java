package braid.proxy;

import braid.host.Loop;
import braid.link.Link;
import braid.peer.PeerProtocol.ReadClock;

/**
 * How much of large batches may go to one node. On a narrow link they would otherwise queue until they are late, and their
 * retries would leave no room for replication. A request that follows them shows how long they took.
 */
final class ForwardWindow {
    private static final long QUEUE_MICROS = 200_000;

    /** So much goes untimed, or half of a smaller window. */
    private static final long UNTIMED_BYTES = 256 << 10;

    private final Loop loop;
    private long allowedBytes = Long.MAX_VALUE;
    private long quickestMicros = 2 * QUEUE_MICROS;
    private long bytesUnderWay;
    private boolean timing;

    ForwardWindow(Loop loop) {
        this.loop = loop;
    }

    boolean admit(int bytes) {
        boolean fits = bytesUnderWay <= allowedBytes;
        bytesUnderWay += fits ? bytes : 0;
        return fits;
    }

    void onSent(Link link) {
        if (timing || bytesUnderWay <= Math.min(UNTIMED_BYTES, allowedBytes / 2)) {
            return;
        }
        timing = true;
        long bytes = bytesUnderWay;
        long began = loop.nowMicros();
        var unused = link.call(new ReadClock()).whenComplete((arrived, lost) -> {
            timing = false;
            bytesUnderWay -= bytes;
            if (lost == null) {
                onArrived(bytes, Math.max(1, loop.nowMicros() - began));
            }
            onSent(link);
        });
    }

    /** A way that is only long must not shrink the window. */
    private void onArrived(long bytes, long micros) {
        quickestMicros = Math.min(quickestMicros, micros);
        long fitting = bytes * (quickestMicros + QUEUE_MICROS) / micros;
        allowedBytes = fitting < bytes ? fitting : Math.max(allowedBytes, fitting);
    }
}
