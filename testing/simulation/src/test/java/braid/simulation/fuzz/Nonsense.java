package braid.simulation.fuzz;

import braid.model.HandOff;
import braid.model.Lineage;
import braid.model.Page;
import braid.model.Piece;
import braid.model.Position;
import braid.wire.Bytes;
import braid.wire.Message;
import braid.wire.Vocabulary;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.ServiceLoader;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes messages that are well formed but mean nothing, and damages bytes. */
final class Nonsense {
    private static final long[] EDGES = {
        -2,
        -1,
        255,
        4096,
        1 << 20,
        1 << 24,
        (1L << 40) - 1,
        Integer.MIN_VALUE,
        Integer.MAX_VALUE,
        Long.MIN_VALUE,
        Long.MAX_VALUE
    };

    private final RandomGenerator random;
    private final List<Object> plausible =
            new ArrayList<>(List.of("", "a", "orders", "changes", "/", "\u0000", "é".repeat(300)));

    Nonsense(RandomGenerator random) {
        this.random = random;
    }

    /** Returns every type of message on the class path. */
    static List<Class<?>> messageTypes() {
        return ServiceLoader.load(Vocabulary.Protocol.class).stream()
                .flatMap(protocol -> Arrays.stream(protocol.type().getDeclaredClasses()))
                .filter(type -> type.isRecord() && Message.class.isAssignableFrom(type))
                .sorted(Comparator.comparing(Class::getName))
                .toList();
    }

    /** Adds real values to draw from, so that some messages get past the first checks. */
    void knowOf(Object... values) {
        plausible.addAll(List.of(values));
    }

    Message message(List<Class<?>> types) {
        while (true) {
            try {
                return (Message) make(pick(types));
            } catch (InvocationTargetException refusedByItsConstructor) {
                // Such a message cannot be decoded either, so try another.
            } catch (ReflectiveOperationException e) {
                throw new LinkageError(e.getMessage(), e);
            }
        }
    }

    /** Returns the bytes cut short, or with a few of them changed. */
    Bytes damage(Bytes original) {
        byte[] bytes = original.copy();
        if (random.nextInt(4) == 0) {
            return Bytes.of(Arrays.copyOf(bytes, random.nextInt(bytes.length)));
        }
        for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
            int at = random.nextInt(bytes.length);
            bytes[at] = (byte) (random.nextBoolean() ? bytes[at] ^ (1 << random.nextInt(8)) : number());
        }
        return Bytes.of(bytes);
    }

    private Object make(Type generic) throws ReflectiveOperationException {
        if (generic instanceof ParameterizedType list) {
            List<Object> elements = new ArrayList<>();
            for (int count = random.nextInt(4); count > 0; count--) {
                elements.add(make(list.getActualTypeArguments()[0]));
            }
            return elements;
        }
        Class<?> type = (Class<?>) generic;
        List<Object> known = plausible.stream().filter(type::isInstance).toList();
        if (!known.isEmpty() && (type == String.class || random.nextInt(3) > 0)) {
            return pick(known);
        } else if (type == long.class || type == Long.class) {
            return number();
        } else if (type == int.class || type == Integer.class) {
            return (int) number();
        } else if (type == boolean.class || type == Boolean.class) {
            return random.nextBoolean();
        } else if (type == long[].class) {
            return IntStream.range(0, random.nextInt(5))
                    .mapToLong(i -> number())
                    .toArray();
        } else if (type == int[].class) {
            return IntStream.range(0, random.nextInt(5))
                    .map(i -> (int) number())
                    .toArray();
        } else if (type == Bytes.class) {
            byte[] bytes = new byte[random.nextInt(40)];
            random.nextBytes(bytes);
            return Bytes.of(bytes);
        } else if (type == Page.class) {
            PageParts parts = (PageParts) record(PageParts.class);
            return new Page(parts.from, parts.to, parts.handOff, parts.lineage, parts.pieces);
        } else if (type.isEnum()) {
            return pick(List.of(type.getEnumConstants()));
        }
        return type.isSealed() ? make(pick(List.of(type.getPermittedSubclasses()))) : record(type);
    }

    private record PageParts(
            Position from, Position to, @Nullable HandOff handOff, Lineage lineage, List<Piece> pieces) {}

    private Object record(Class<?> type) throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        Object[] values = new Object[components.length];
        for (int i = 0; i < values.length; i++) {
            boolean absent =
                    components[i].getAnnotatedType().isAnnotationPresent(Nullable.class) && random.nextBoolean();
            values[i] = absent ? null : make(components[i].getGenericType());
        }
        var constructor = type.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        return constructor.newInstance(values);
    }

    private long number() {
        List<Object> known = plausible.stream().filter(Number.class::isInstance).toList();
        return switch (random.nextInt(8)) {
            case 0 -> random.nextLong();
            case 1 -> EDGES[random.nextInt(EDGES.length)];
            case 2, 3 -> known.isEmpty() ? 0 : ((Number) pick(known)).longValue();
            default -> random.nextInt(5);
        };
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
