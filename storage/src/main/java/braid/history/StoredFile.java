package braid.history;

import org.jspecify.annotations.Nullable;

/**
 * What a node keeps in mind of a history file.
 *
 * @param end the stamp of its last change, or 0 if the file is not known to have ended
 * @param bytes its size, holes and all
 * @param endedAtMillis when it ended, by this node's {@link RunningClock}
 * @param highestTime as in a piece, once it has ended
 * @param loans null while they are not known
 */
public record StoredFile(
        long start,
        long end,
        long bytes,
        long endedAtMillis,
        long highestTime,
        @Nullable Loans loans) {
    public StoredFile(long start, long end, long bytes, long endedAtMillis) {
        this(start, end, bytes, endedAtMillis, 0, null);
    }

    public boolean isEnded() {
        return end != 0;
    }

    static StoredFile unended(long start, long bytes) {
        return new StoredFile(start, 0, bytes, 0);
    }

    StoredFile endedBy(long millis) {
        return isEnded() && endedAtMillis > millis
                ? new StoredFile(start, end, bytes, millis, highestTime, loans)
                : this;
    }

    StoredFile with(@Nullable Loans other) {
        return new StoredFile(start, end, bytes, endedAtMillis, highestTime, other);
    }
}
