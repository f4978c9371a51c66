package braid.history;

/**
 * What retention needs to know of a history file.
 *
 * @param end the stamp of its last change, or 0 if the file is not known to have ended
 * @param endedAtMillis when it ended, by this node's own clock
 */
public record StoredFile(long start, long end, long bytes, long endedAtMillis) {
    public boolean isEnded() {
        return end != 0;
    }

    static StoredFile unended(long start, long bytes) {
        return new StoredFile(start, 0, bytes, 0);
    }
}
