package braid.model;

/** Why something was refused. The names are stable. */
public enum ErrorCode {
    INTERNAL(false),
    INVALID_ARGUMENT(false),
    NOT_FOUND(false),
    ALREADY_EXISTS(false),
    TOO_LARGE(false),
    /** The state of the thing forbids the request, as an active group forbids a seek. */
    CONFLICT(false),
    /** The caller no longer holds what it tries to use, as a worker whose stream went to another. */
    FENCED(false),
    CURSOR_DAMAGED(false),
    /** The cursor is from another cluster, feed or stream. */
    CURSOR_FOREIGN(false),
    CURSOR_EXPIRED(false),
    /** A forced recovery or a restore may have removed changes before the cursor. */
    CURSOR_UNSAFE(false),
    /** A shard no longer remembers the writer, so it cannot tell whether a retried write was saved. */
    WRITER_FORGOTTEN(false),
    WRONG_CLUSTER(false),
    UNSUPPORTED_VERSION(false),
    UNAUTHENTICATED(false),
    FORBIDDEN(false),
    PORT_IN_USE(false),
    FOLDER_IN_USE(false),
    CLOSED(false),
    /** A shard has ended, and its successors are the ones to ask. A batch that gets this is not saved there, and never will be. */
    MOVED(false),
    UNAVAILABLE(true),
    NOT_LEADER(true),
    /** A writer's batch arrived before an earlier one. */
    OUT_OF_ORDER(true),
    OVERLOADED(true),
    DISK_FULL(true),
    /** Another change to the same thing is under way. */
    BUSY(true),
    TIMED_OUT(true);

    private final boolean retryable;

    ErrorCode(boolean retryable) {
        this.retryable = retryable;
    }

    /** Returns whether the same request may succeed later. */
    public boolean isRetryable() {
        return retryable;
    }
}
