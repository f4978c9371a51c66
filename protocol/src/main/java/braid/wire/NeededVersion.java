package braid.wire;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Finds the highest {@link Since} that a value uses. A type that contains none costs one look-up. Safe on any thread. */
public final class NeededVersion {

    private static final ClassValue<ToIntFunction<Object>> BY_CLASS = new ClassValue<>() {
        @Override
        protected ToIntFunction<Object> computeValue(Class<?> type) {
            if (!hasMarks(type)) {
                return value -> 0;
            }
            return type.isEnum() ? ofEnum(type) : ofRecord(type);
        }
    };

    private NeededVersion() {}

    /** Returns the version that a reader needs to understand all of a value, or 0 if any will do. */
    public static int of(@Nullable Object value) {
        if (value instanceof List<?> list) {
            return list.stream().mapToInt(NeededVersion::of).max().orElse(0);
        }
        return value == null
                ? 0
                : BY_CLASS.get(value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass())
                        .applyAsInt(value);
    }

    /** Returns the {@link Since} of a declaration, or 0. */
    public static int declaredOn(AnnotatedElement declaration) {
        Since since = declaration.getAnnotation(Since.class);
        return since == null ? 0 : since.value();
    }

    private static boolean hasMarks(Type generic) {
        if (generic instanceof ParameterizedType list) {
            return hasMarks(list.getActualTypeArguments()[0]);
        }
        if (!(generic instanceof Class<?> type)) {
            return false;
        } else if (type.isEnum()) {
            return Arrays.stream(type.getFields()).anyMatch(constant -> declaredOn(constant) > 0);
        } else if (type.isSealed()) {
            return Arrays.stream(type.getPermittedSubclasses()).anyMatch(NeededVersion::hasMarks);
        }
        return type.isRecord() && (declaredOn(type) > 0 || !markedFieldsOf(type).isEmpty());
    }

    private static List<Field> markedFieldsOf(Class<?> record) {
        return Arrays.stream(record.getDeclaredFields())
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .filter(field -> declaredOn(field) > 0 || hasMarks(field.getGenericType()))
                .toList();
    }

    private static ToIntFunction<Object> ofEnum(Class<?> type) {
        return value -> {
            try {
                return declaredOn(type.getField(((Enum<?>) value).name()));
            } catch (NoSuchFieldException e) {
                throw new IllegalStateException(e);
            }
        };
    }

    private static ToIntFunction<Object> ofRecord(Class<?> type) {
        int ofType = declaredOn(type);
        List<Field> fields = markedFieldsOf(type);
        fields.forEach(field -> field.setAccessible(true));
        return record -> {
            int needed = ofType;
            for (Field field : fields) {
                Object value = RecordFormat.valueOf(field, record);
                int since = declaredOn(field);
                needed = Math.max(needed, of(value));
                needed = since > needed && !RecordFormat.isAbsent(field, value) ? since : needed;
            }
            return needed;
        };
    }
}
