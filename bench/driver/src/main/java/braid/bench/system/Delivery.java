package braid.bench.system;

/** A reusable window onto one delivered change, so that checking allocates nothing. */
public final class Delivery {
    public int log;
    public long sequence;
    /** Stays 0 in a system without stamps. */
    public long stamp;

    public boolean isDelete;
    public byte[] keyArray = {};
    public int keyOffset;
    public int keyLength;
    /** Holds what {@link BenchWrite#body()} did. */
    public byte[] bodyArray = {};

    public int bodyOffset;
    public int bodyLength;

    public void setKey(byte[] array, int offset, int length) {
        if (keyArray != array) { // Storing a reference costs a write barrier, and mostly it is the same one.
            keyArray = array;
        }
        keyOffset = offset;
        keyLength = length;
    }

    public void setBody(byte[] array, int offset, int length) {
        if (bodyArray != array) {
            bodyArray = array;
        }
        bodyOffset = offset;
        bodyLength = length;
    }
}
