package braid.http;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The memory that a door's streams hold, by the largest batch that each has read. When it runs out, the streams that
 * have gone longest without sending are ended, and their readers resume from a cursor.
 */
final class StreamRoom {
    /** A stream holds a batch, its expanded copy with room to grow, and the next. */
    private static final int COPIES_OF_A_BATCH = 4;

    private final long limitBytes;
    private final Set<Share> stalestFirst = new LinkedHashSet<>();
    private long used;

    /** What one stream holds. */
    final class Share {
        private final Runnable onEvicted;
        private long bytes;

        private Share(Runnable onEvicted) {
            this.onEvicted = onEvicted;
        }

        /** Says that the stream is sending a batch of this size, or a part of it. Only others are ended for it. */
        void onSending(int batchBytes) {
            long needed = Math.max(bytes, (long) COPIES_OF_A_BATCH * batchBytes);
            giveBack();
            while (used + needed > limitBytes && !stalestFirst.isEmpty()) {
                Share stalest = stalestFirst.iterator().next();
                stalest.giveBack();
                stalest.onEvicted.run();
            }
            bytes = needed;
            used += needed;
            if (needed > 0) {
                stalestFirst.add(this);
            }
        }

        void giveBack() {
            stalestFirst.remove(this);
            used -= bytes;
            bytes = 0;
        }
    }

    StreamRoom(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    Share newShare(Runnable onEvicted) {
        return new Share(onEvicted);
    }
}
