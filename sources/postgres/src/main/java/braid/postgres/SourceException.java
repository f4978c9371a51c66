package braid.postgres;

/** A fault that trying again does not mend. Its message says what to do. */
public final class SourceException extends RuntimeException {
    public enum Kind {
        /** The source's own settings are wrong. */
        INVALID,
        /** The database's settings, rights or tables have to change. */
        NOT_READY,
        /** The database can no longer send what follows the checkpoint. {@link Capture#begin} goes on from here. */
        HISTORY_LOST,
        /** A row is beyond the limit. Once it is smaller or gone, {@link Capture#begin} goes on from here. */
        TOO_LARGE
    }

    private final Kind kind;

    SourceException(Kind kind, String message) {
        super(message);
        this.kind = kind;
    }

    public Kind kind() {
        return kind;
    }

    public boolean needsRepair() {
        return kind == Kind.HISTORY_LOST || kind == Kind.TOO_LARGE;
    }

    static SourceException invalid(String message) {
        return new SourceException(Kind.INVALID, message);
    }

    static SourceException tooLarge(String cause) {
        return new SourceException(
                Kind.TOO_LARGE,
                ("%s A change may have %d bytes as JSON, and its key %d. Make the row smaller or delete it, and then repair"
                                + " the source. Or exclude that table with 'source add --replace' before the repair.")
                        .formatted(cause, CapturedChange.MOST_BYTES, CapturedChange.MOST_KEY_BYTES));
    }

    public static SourceException historyLost(String cause) {
        return new SourceException(
                Kind.HISTORY_LOST,
                cause + " Changes may be missing. Repair the source, which copies its tables again.");
    }
}
