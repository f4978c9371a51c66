package braid.wire;

import java.util.ArrayList;
import java.util.List;

/** A list: its size, then its elements. */
record ListFormat(Format element) implements Format {
    @Override
    public void write(ByteWriter out, Object value) {
        List<?> list = (List<?>) value;
        out.writeVarint(list.size());
        for (Object each : list) {
            element.write(out, each);
        }
    }

    @Override
    public Object read(ByteReader in) {
        int count = in.readCount(ByteReader.OBJECT_BYTES);
        List<Object> list = new ArrayList<>(Math.min(count, 1024));
        for (int i = 0; i < count; i++) {
            list.add(element.read(in));
        }
        return list;
    }

    @Override
    public Object absent() {
        return List.of();
    }
}
