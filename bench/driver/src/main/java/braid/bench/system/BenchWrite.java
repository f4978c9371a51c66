package braid.bench.system;

/**
 * A put or a delete.
 *
 * @param due when it is to be sent, in microseconds from the start of measurement
 * @param body a put's value; or the id of a delete, which has no value to carry it, for the header {@link #ID_HEADER}
 */
public record BenchWrite(long due, int table, int partition, byte[] key, boolean isDelete, byte[] body) {
    public static final String ID_HEADER = "id";
}
