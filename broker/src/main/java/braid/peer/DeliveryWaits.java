package braid.peer;

import braid.model.Page;
import braid.model.Stamps;
import braid.protocol.MonitorProtocol.Histogram;
import java.util.Arrays;

/**
 * How long changes wait from their stamp until this node sends them to a client. A page is recorded once, and all its
 * changes count as having waited as long as its oldest. So the cost is that of a page, and the error is never flattering.
 */
public final class DeliveryWaits {
    private static final class Buckets {
        final long[] boundsMillis = {
            2, 5, 10, 15, 20, 30, 40, 50, 75, 100, 150, 250, 500, 1000, 2500, 5000, 10_000, 60_000, 600_000, 3_600_000
        };
        final long[] counts = new long[boundsMillis.length + 1];
        long sumMillis;

        void add(long millis, int changes) {
            int at = Arrays.binarySearch(boundsMillis, millis);
            counts[at >= 0 ? at : -at - 1] += changes;
            sumMillis += millis * changes;
        }

        Histogram read() {
            return new Histogram(boundsMillis.clone(), counts.clone(), sumMillis);
        }
    }

    private final Buckets live = new Buckets();
    private final Buckets catchUp = new Buckets();

    /** Records a page that is being sent. Both times are by the wall clock. */
    public void record(Page page, long subscribedAtMicros, long nowMicros) {
        if (page.firstStamp() != Stamps.NONE) {
            long savedAt = Stamps.toMillis(page.firstStamp());
            Buckets buckets = savedAt >= subscribedAtMicros / 1000 ? live : catchUp;
            buckets.add(Math.max(0, nowMicros / 1000 - savedAt), page.changes());
        }
    }

    /** Returns the waits of changes that were saved while their reader was subscribed. */
    public Histogram live() {
        return live.read();
    }

    /** Returns the waits of changes that were already there when their reader came. */
    public Histogram catchUp() {
        return catchUp.read();
    }
}
