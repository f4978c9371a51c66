package braid.postgres;

/** A fault that trying again does not mend. Its message says what to do. */
public final class SourceException extends RuntimeException {
    public enum Kind {
        /** The source's own settings are wrong. */
        INVALID,
        /** The database's settings, rights or tables have to change. */
        NOT_READY,
        /** The database can no longer send what follows the checkpoint. {@link Capture#repair} goes on from here. */
        HISTORY_LOST
    }

    private final Kind kind;

    SourceException(Kind kind, String message) {
        super(message);
        this.kind = kind;
    }

    public Kind kind() {
        return kind;
    }

    static SourceException invalid(String message) {
        return new SourceException(Kind.INVALID, message);
    }

    static SourceException historyLost(String cause) {
        return new SourceException(
                Kind.HISTORY_LOST,
                cause + " Changes may be missing. Repair the source, which copies its tables again.");
    }
}
