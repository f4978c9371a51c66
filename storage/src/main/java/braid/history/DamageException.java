package braid.history;

/** Some history is missing or fails its checks. */
final class DamageException extends RuntimeException {
    private final long stamp;

    DamageException(long stamp, String message) {
        super(message);
        this.stamp = stamp;
    }

    DamageException(long stamp, String file, Exception cause) {
        super(file + ": " + cause, cause);
        this.stamp = stamp;
    }

    /** Names the file to repair: the one that should hold what follows this stamp. */
    long stamp() {
        return stamp;
    }
}
