package braid.wire;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One of several records: its {@link Tag}, then the record. */
final class TaggedFormat implements Format {
    private final Map<Class<?>, Choice> byType = new HashMap<>();
    private final Map<Integer, Choice> byTag = new HashMap<>();

    /** Its format is made on first use, since a process uses few of the messages that it knows. */
    private static final class Choice {
        final int tag;
        final Class<?> type;
        private volatile @Nullable Format format;

        Choice(Class<?> type) {
            this.type = type;
            this.tag = requireNonNull(type.getAnnotation(Tag.class), () -> type + " has no tag")
                    .value();
        }

        Format format() {
            Format known = format;
            if (known == null) {
                known = Formats.of(type);
                format = known;
            }
            return known;
        }
    }

    TaggedFormat(List<Class<?>> types) {
        for (Class<?> type : types) {
            Choice choice = new Choice(type);
            byType.put(type, choice);
            Choice other = byTag.put(choice.tag, choice);
            if (other != null && other.type != type) {
                throw new IllegalArgumentException(type + " has the same tag as " + other.type);
            }
        }
    }

    @Override
    public void write(ByteWriter out, Object value) {
        Choice choice = byType.get(value.getClass());
        if (choice == null) {
            throw new IllegalArgumentException(value.getClass() + " is not in this vocabulary");
        }
        out.writeVarint(choice.tag);
        choice.format().write(out, value);
    }

    @Override
    public Object read(ByteReader in) {
        int tag = ByteReader.exactInt(in.readVarint());
        Choice choice = byTag.get(tag);
        if (choice == null) {
            throw new MalformedException("Unknown tag " + tag);
        }
        return choice.format().read(in);
    }
}
