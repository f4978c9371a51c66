package braid.model;

import static java.util.Objects.requireNonNull;

/** A refusal: a code for programs, and for people the cause and the remedy. */
public final class BraidException extends RuntimeException {
    private static final int DEFAULT_RETRY_MILLIS = 50;

    private final ErrorCode code;
    private final int retryAfterMillis;

    public BraidException(ErrorCode code, String message) {
        this(code, message, code.isRetryable() ? DEFAULT_RETRY_MILLIS : 0);
    }

    public BraidException(ErrorCode code, String message, int retryAfterMillis) {
        super(message, null, true, !code.isRetryable()); // Passing trouble is common, and its stack says nothing.
        this.code = code;
        this.retryAfterMillis = retryAfterMillis;
    }

    public ErrorCode code() {
        return code;
    }

    public boolean isRetryable() {
        return code.isRetryable();
    }

    /** Returns how long to wait before a retry; 0 if none will help. */
    public int retryAfterMillis() {
        return retryAfterMillis;
    }

    @Override
    public String getMessage() {
        return requireNonNull(super.getMessage());
    }
}
