package braid.wire;

/** How values of one type are written and read. */
interface Format {
    void write(ByteWriter out, Object value);

    Object read(ByteReader in);

    /** Returns the room left for a record's length: more if it may be large, so that its content need not move. */
    default int lengthWidth() {
        return 1;
    }

    /** Returns the value of a field that an earlier release did not write. */
    default Object absent() {
        throw new MalformedException("A required field is missing");
    }
}
