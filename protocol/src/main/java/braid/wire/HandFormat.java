package braid.wire;

/** A record that has {@link Fields} of its own: its length, then whatever they write. */
record HandFormat(Fields<Object> fields, int lengthWidth) implements Format {
    @Override
    public void write(ByteWriter out, Object record) {
        int start = out.beginSized(lengthWidth);
        fields.write(out, record);
        out.endSized(start, lengthWidth);
    }

    @Override
    public Object read(ByteReader in) {
        int outer = in.enter();
        Object record = fields.read(in);
        in.leave(outer);
        return record;
    }
}
