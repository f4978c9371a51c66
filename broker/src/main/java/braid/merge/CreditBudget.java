package braid.merge;

import java.util.function.LongSupplier;

/**
 * The memory against which a node's mergers give their shards credit. One that finds no room has next to none,
 * and gets more when there is. Credit cannot be taken back, so that of a quiet merger is simply not counted.
 */
final class CreditBudget {
    private final LongSupplier limit;
    private long claimedByAll;

    /** What one merger may come to hold. */
    final class Claim {
        private long granted;
        private long claimed;
        private long receivedLately;

        /**
         * Returns whether there was any room. A quarter is kept for modest claims. The last claim may overdraw, or a very wide
         * merger would never fit.
         */
        boolean tryFor(long bytes, boolean modest) {
            long most = limit.getAsLong();
            if (claimedByAll >= (modest ? most : most / 4 * 3)) {
                return false;
            }
            granted = bytes;
            set(bytes);
            return true;
        }

        long bytes() {
            return claimed;
        }

        void onReceived(int bytes) {
            receivedLately += bytes;
            set(claimed + bytes);
        }

        /** Keeps only what the merger holds, and as much as it has received since the last call. */
        void shrinkTo(long held) {
            set(held + receivedLately);
            receivedLately = 0;
        }

        void clear() {
            granted = 0;
            shrinkTo(0);
        }

        private void set(long bytes) {
            long next = Math.min(granted, bytes);
            claimedByAll += next - claimed;
            claimed = next;
        }
    }

    CreditBudget(LongSupplier limit) {
        this.limit = limit;
    }

    long claimed() {
        return claimedByAll;
    }

    Claim newClaim() {
        return new Claim();
    }
}
