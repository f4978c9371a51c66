package braid.replication;

/** What the state machines know of the disk. The journal is no guide to that, since its files are written in advance. */
public interface FreeSpace {
    FreeSpace AMPLE = new FreeSpace() {
        @Override
        public boolean isFull() {
            return false;
        }

        @Override
        public long freeBytes() {
            return Long.MAX_VALUE;
        }

        @Override
        public boolean admitEntries(long bytes) {
            return true;
        }
    };

    boolean isFull();

    /** Returns whether the disk has stopped answering for the state machines' files. */
    default boolean isHung() {
        return false;
    }

    long freeBytes();

    /** Counts a leader's entries against the free space, or returns false if earlier ones may have used that up. */
    boolean admitEntries(long bytes);
}
