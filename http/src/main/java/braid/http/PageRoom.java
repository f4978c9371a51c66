package braid.http;

/**
 * The memory for the pages of all a door's readers, from a page's first change until its socket has taken it. When it
 * runs out, pages get shorter, and nobody is refused.
 */
final class PageRoom {
    private static final long SHARED_BYTES = 64 << 20;
    private static final int LARGEST_PAGE_BYTES = 4 << 20;

    /** A page may grow to this whatever the others hold, so that stalled readers cannot stop the rest. */
    private static final int ASSURED_PAGE_BYTES = 256 << 10;

    private long used;

    /** What one page holds. */
    final class Share {
        private int bytes;

        void growTo(int pageBytes) {
            used += pageBytes - bytes;
            bytes = pageBytes;
        }

        boolean isFull() {
            return bytes >= (used < SHARED_BYTES ? LARGEST_PAGE_BYTES : ASSURED_PAGE_BYTES);
        }

        void giveBack() {
            used -= bytes;
            bytes = 0;
        }
    }

    Share newShare() {
        return new Share();
    }
}
