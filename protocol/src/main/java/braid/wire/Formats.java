package braid.wire;

import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The format of each type that {@link Records} supports. */
final class Formats {
    private static final ClassValue<Format> BY_CLASS = new ClassValue<>() {
        @Override
        protected Format computeValue(Class<?> type) {
            return create(type);
        }
    };

    private Formats() {}

    static Format of(Class<?> type) {
        return BY_CLASS.get(type);
    }

    static Format of(Type type) {
        if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
            return new ListFormat(of(list.getActualTypeArguments()[0]));
        }
        return of((Class<?>) type);
    }

    private static Format create(Class<?> type) {
        if (type == long.class || type == Long.class) {
            return new Plain(0L, (out, value) -> out.writeSigned((Long) value), ByteReader::readSigned);
        } else if (type == int.class || type == Integer.class) {
            return new Plain(0, (out, value) -> out.writeSigned((Integer) value), ByteReader::readInt);
        } else if (type == boolean.class || type == Boolean.class) {
            return new Plain(false, (out, value) -> out.writeByte((Boolean) value ? 1 : 0), in -> in.readByte() != 0);
        } else if (type == Bytes.class) {
            return new Plain(Bytes.EMPTY, (out, value) -> out.writeSized((Bytes) value), ByteReader::readSized);
        } else if (type == String.class) {
            return new Plain("", (out, value) -> writeText(out, (String) value), Formats::readText);
        } else if (type == long[].class) {
            return new Plain(new long[0], (out, value) -> out.writeLongs((long[]) value), ByteReader::readLongs);
        } else if (type == int[].class) {
            return new Plain(new int[0], (out, value) -> out.writeInts((int[]) value), ByteReader::readInts);
        } else if (type.isEnum()) {
            return enumOf(type.getEnumConstants());
        } else if (type.isSealed()) {
            return new TaggedFormat(List.of(type.getPermittedSubclasses()));
        }
        Format declared = type.isRecord() ? new RecordFormat(type) : null;
        Fields<Object> own = fieldsOf(type);
        if (own != null) {
            return new HandFormat(own, declared == null ? RecordFormat.WIDE_LENGTH_BYTES : declared.lengthWidth());
        } else if (declared != null) {
            return declared;
        }
        throw new IllegalArgumentException("No format for " + type);
    }

    @SuppressWarnings("unchecked") // A type's own fields are only ever given that type.
    private static @Nullable Fields<Object> fieldsOf(Class<?> type) {
        try {
            Field own = type.getDeclaredField("FIELDS");
            own.setAccessible(true);
            return (Fields<Object>) own.get(null);
        } catch (NoSuchFieldException none) {
            return null;
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Constants go by name, so that their order is free to change. */
    private static Format enumOf(Object[] constants) {
        Map<String, Object> byName = new HashMap<>();
        for (Object constant : constants) {
            byName.put(((Enum<?>) constant).name(), constant);
        }
        return new Plain(constants[0], (out, value) -> writeText(out, ((Enum<?>) value).name()), in -> {
            Object constant = byName.get(readText(in));
            if (constant == null) {
                throw new MalformedException(
                        "Unknown " + constants[0].getClass().getSimpleName());
            }
            return constant;
        });
    }

    private static void writeText(ByteWriter out, String text) {
        out.writeSized(Bytes.utf8(text));
    }

    private static String readText(ByteReader in) {
        return in.readRaw(in.readCount(Character.BYTES)).text();
    }

    private record Plain(Object absent, BiConsumer<ByteWriter, Object> writer, Function<ByteReader, Object> reader)
            implements Format {
        @Override
        public void write(ByteWriter out, Object value) {
            writer.accept(out, value);
        }

        @Override
        public Object read(ByteReader in) {
            return reader.apply(in);
        }
    }
}
