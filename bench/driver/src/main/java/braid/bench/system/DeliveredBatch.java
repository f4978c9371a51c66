package braid.bench.system;

/** Some changes of one stream, in order. */
public interface DeliveredBatch {
    int stream();

    /** Points the window at the next change, or returns false if there is none. */
    boolean next(Delivery window);

    /** Returns the cursor after all that {@link #next} has given, in the form in which a consumer would save it. */
    byte[] cursor();
}
