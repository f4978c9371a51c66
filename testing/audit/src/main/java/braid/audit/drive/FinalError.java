package braid.audit.drive;

/** An error that no retry can cure, as an HTTP answer or librdkafka has given it. */
final class FinalError extends RuntimeException {
    private static final long serialVersionUID = 1;

    final String code;

    FinalError(String code, String message) {
        super(message);
        this.code = code;
    }
}
