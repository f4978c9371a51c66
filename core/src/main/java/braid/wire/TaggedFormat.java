package braid.wire;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One of several records: its {@link Tag}, then the record. */
final class TaggedFormat implements Format {
    private final Map<Class<?>, Integer> tags = new HashMap<>();
    private final Map<Integer, Class<?>> types = new HashMap<>();

    TaggedFormat(List<Class<?>> choices) {
        for (Class<?> type : choices) {
            Tag tag = requireNonNull(type.getAnnotation(Tag.class), () -> type + " has no tag");
            tags.put(type, tag.value());
            Class<?> other = types.put(tag.value(), type);
            if (other != null && other != type) {
                throw new IllegalArgumentException(type + " has the same tag as " + other);
            }
        }
    }

    @Override
    public void write(ByteWriter out, Object value) {
        Integer tag = tags.get(value.getClass());
        if (tag == null) {
            throw new IllegalArgumentException(value.getClass() + " is not in this vocabulary");
        }
        out.writeVarint(tag);
        Formats.of(value.getClass()).write(out, value);
    }

    @Override
    public Object read(ByteReader in) {
        int tag = (int) in.readVarint();
        Class<?> type = types.get(tag);
        if (type == null) {
            throw new MalformedException("Unknown tag " + tag);
        }
        return Formats.of(type).read(in);
    }
}
