package braid.wire;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A record: its length, then its fields. */
final class RecordFormat implements Format {
    static final int WIDE_LENGTH_BYTES = 3;

    private final Constructor<?> constructor;
    private final Field[] fields;
    private final Format[] formats;
    private final boolean[] nullable;
    private final int lengthWidth;

    /** How many fields have no {@link Since}. While the others are unused, sizes and checksums are those of the earlier release. */
    private final int alwaysWritten;

    RecordFormat(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        fields = new Field[components.length];
        formats = new Format[components.length];
        nullable = new boolean[components.length];
        Class<?>[] types = new Class<?>[components.length];
        boolean large = false;
        int unmarked = 0;
        try {
            for (int i = 0; i < components.length; i++) {
                types[i] = components[i].getType();
                fields[i] = type.getDeclaredField(components[i].getName());
                fields[i].setAccessible(true);
                formats[i] = Formats.of(components[i].getGenericType());
                nullable[i] = components[i].getAnnotatedType().isAnnotationPresent(Nullable.class);
                if (NeededVersion.declaredOn(fields[i]) == 0) {
                    unmarked = i + 1;
                    large |= types[i] == Bytes.class || types[i] == List.class || formats[i].lengthWidth() > 1;
                }
            }
            constructor = type.getDeclaredConstructor(types);
            constructor.setAccessible(true);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("Cannot encode " + type, e);
        }
        lengthWidth = large ? WIDE_LENGTH_BYTES : 1;
        alwaysWritten = unmarked;
    }

    @Override
    public int lengthWidth() {
        return lengthWidth;
    }

    @Override
    public void write(ByteWriter out, Object record) {
        int start = out.beginSized(lengthWidth);
        int count = fields.length;
        while (count > alwaysWritten && isAbsent(fields[count - 1], valueOf(fields[count - 1], record))) {
            count--;
        }
        for (int i = 0; i < count; i++) {
            Object value = valueOf(fields[i], record);
            if (nullable[i]) {
                out.writeByte(value == null ? 0 : 1);
            }
            if (value != null || !nullable[i]) {
                formats[i].write(out, requireNonNull(value));
            }
        }
        out.endSized(start, lengthWidth);
    }

    static @Nullable Object valueOf(Field field, Object record) {
        try {
            return field.get(record);
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Returns whether a reader would get this value if the field were not written. */
    static boolean isAbsent(Field field, @Nullable Object value) {
        return value == null
                || (!field.getAnnotatedType().isAnnotationPresent(Nullable.class)
                        && Objects.deepEquals(
                                value, Formats.of(field.getGenericType()).absent()));
    }

    @Override
    public Object read(ByteReader in) {
        int outer = in.enter();
        Object[] values = new Object[fields.length];
        for (int i = 0; i < fields.length; i++) {
            if (!in.hasRemaining()) {
                values[i] = nullable[i] ? null : formats[i].absent();
            } else if (!nullable[i] || in.readByte() != 0) {
                values[i] = formats[i].read(in);
            }
        }
        in.leave(outer);
        try {
            return constructor.newInstance(values);
        } catch (InvocationTargetException e) {
            throw new MalformedException(
                    "Invalid " + constructor.getDeclaringClass().getSimpleName(), e);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
