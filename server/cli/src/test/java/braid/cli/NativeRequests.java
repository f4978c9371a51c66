package braid.cli;

import braid.model.ChangeFormat;
import braid.model.Feed;
import braid.model.HandOff;
import braid.model.Lineage;
import braid.model.Page;
import braid.model.PartitionIds;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Table;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.NamedWriterProtocol.WriterFound;
import braid.protocol.TableProtocol.DropTable;
import braid.protocol.WriteProtocol.Batch;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Message;
import braid.wire.Vocabulary;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Makes messages of every type of the native protocol from their declarations, so a new one is fuzzed unasked. */
final class NativeRequests {
    /** These would do as they are meant to, and leave no cluster to test. */
    private static final Set<String> LEFT_OUT = Set.of("DrainNode", "RemoveNode", "ChangeSettings");

    /** The key and the position that requests name, unless they are odd. */
    static final Bytes KEY = Bytes.utf8("k1");

    private static final Set<String> NAMING_BYTES = Set.of("key", "position");

    static final List<Class<?>> TYPES = ServiceLoader.load(Vocabulary.Protocol.class).stream()
            .flatMap(protocol -> Arrays.stream(protocol.type().getDeclaredClasses()))
            .filter(type -> type.isRecord() && Message.class.isAssignableFrom(type))
            .filter(type -> !LEFT_OUT.contains(type.getSimpleName()))
            .sorted(Comparator.comparing(Class::getName))
            .toList();

    private final Mutator mutator;
    private final Table table;
    private final long identity;
    private final List<String> names;
    private final Map<String, List<Long>> numbersByField = new HashMap<>();
    private final Map<String, Object> fixedByField = new HashMap<>();

    /** Parts of the node's replies, such as cursors, which no guess would get right. */
    private final Map<Class<?>, Object> lastSeen = new HashMap<>();

    NativeRequests(Mutator mutator, Feed feed, long stamp) {
        this.mutator = mutator;
        this.table = feed.tables().get(0);
        this.identity = feed.identity();
        this.names = List.of(feed.name(), feed.name(), "made-up", "a/");
        List.of("feed", "table").forEach(field -> numbersByField.put(field, List.of((long) feed.id())));
        List.of("identity", "feedIdentity").forEach(field -> numbersByField.put(field, List.of(feed.identity())));
        List.of("stamp", "since").forEach(field -> numbersByField.put(field, List.of(0L, stamp)));
        List.of("recoveries", "shard", "section").forEach(field -> numbersByField.put(field, List.of(0L)));
        List.of("creditBytes", "bytes", "sessionMillis").forEach(field -> numbersByField.put(field, List.of(5000L)));
        numbersByField.put("windowSeconds", List.of(1L));
    }

    /** Gives every field of this name one value from now on, so that a request is stored whatever else is odd in it. */
    void fix(String field, Object value) {
        fixedByField.put(field, value);
    }

    /** Returns a message, or null if its constructor refuses the values that were drawn, or it would drop the table under test. */
    @Nullable
    Message make(Class<?> type) throws ReflectiveOperationException {
        mutator.nextRequest();
        try {
            Message made = (Message) recordOf(type, 0);
            return made instanceof DropTable drop
                            && drop.identity() == identity
                            && drop.table().equals(table.name())
                    ? null
                    : made;
        } catch (InvocationTargetException refused) {
            return null;
        }
    }

    void learnFrom(@Nullable Object part) throws ReflectiveOperationException {
        if (part instanceof WriterFound writer) {
            numbersByField.put("epoch", List.of(writer.epoch()));
        }
        if (part instanceof List<?> list && !list.isEmpty()) {
            learnFrom(list.get(0));
        } else if (part instanceof Page page) {
            learnFrom(new PageParts(page.from(), page.to(), page.handOff(), page.lineage(), page.pieces()));
        } else if (part instanceof Record) {
            lastSeen.put(part.getClass(), part);
            for (RecordComponent field : part.getClass().getRecordComponents()) {
                field.getAccessor().setAccessible(true);
                learnFrom(field.getAccessor().invoke(part));
            }
        }
    }

    private record PageParts(
            Position from, Position to, @Nullable HandOff handOff, Lineage lineage, List<Piece> pieces) {}

    private Object recordOf(Class<?> type, int depth) throws ReflectiveOperationException {
        if (type == Page.class) {
            PageParts parts = (PageParts) recordOf(PageParts.class, depth);
            return new Page(parts.from, parts.to, parts.handOff, parts.lineage, parts.pieces);
        }
        RecordComponent[] fields = type.getRecordComponents();
        Object[] values = new Object[fields.length];
        for (int i = 0; i < fields.length; i++) {
            boolean absent =
                    fields[i].getAnnotatedType().isAnnotationPresent(Nullable.class) && mutator.random.nextInt(3) == 0;
            if (fixedByField.containsKey(fields[i].getName())) {
                values[i] = fixedByField.get(fields[i].getName());
            } else if (fields[i].getType() == Bytes.class && (type == Batch.class || type == ProducerBatch.class)) {
                values[i] = changes(type == Batch.class);
            } else if (!absent) {
                values[i] = valueOf(fields[i].getGenericType(), fields[i].getName(), depth);
            }
        }
        Constructor<?> constructor = type.getDeclaredConstructor(
                Arrays.stream(fields).map(RecordComponent::getType).toArray(Class<?>[]::new));
        constructor.setAccessible(true);
        return constructor.newInstance(values);
    }

    private Object valueOf(Type declared, String field, int depth) throws ReflectiveOperationException {
        if (declared instanceof ParameterizedType list) {
            List<Object> elements = new ArrayList<>();
            for (int left = mutator.count(depth); left > 0; left--) {
                elements.add(valueOf(list.getActualTypeArguments()[0], field, depth + 1));
            }
            return elements;
        }
        Class<?> type = (Class<?>) declared;
        List<Long> plausible = numbersByField.getOrDefault(field, List.of());
        if (type == long.class || type == Long.class) {
            return mutator.number(plausible);
        } else if (type == int.class || type == Integer.class) {
            return (int) mutator.number(plausible);
        } else if (type == boolean.class || type == Boolean.class) {
            return mutator.random.nextBoolean();
        } else if (type == String.class) {
            return mutator.text(names);
        } else if (type == Bytes.class) {
            return Bytes.of(mutator.damagedIfOdd(NAMING_BYTES.contains(field) ? KEY.copy() : new byte[0]));
        } else if (type == long[].class) {
            return LongStream.generate(() -> mutator.number(plausible))
                    .limit(mutator.count(depth))
                    .toArray();
        } else if (type == int[].class) {
            return IntStream.generate(() -> (int) mutator.number(plausible))
                    .limit(mutator.count(depth))
                    .toArray();
        } else if (type.isEnum()) {
            return mutator.oneOf(List.of(type.getEnumConstants()));
        } else if (type.isSealed()) {
            return recordOf(mutator.oneOf(List.of(type.getPermittedSubclasses())), depth);
        }
        return lastSeen.containsKey(type) && mutator.random.nextBoolean() ? lastSeen.get(type) : recordOf(type, depth);
    }

    /** Returns one change whose key belongs to shard 0. */
    private Bytes changes(boolean withPartition) {
        Bytes key;
        do {
            key = Bytes.utf8("k" + mutator.random.nextInt(1000));
        } while (table.foundingShardOf(table.partitionOf(key)) != 0);
        ByteWriter out = new ByteWriter();
        if (withPartition) {
            out.writeVarint(mutator.number(List.of(PartitionIds.of(table.id(), table.partitionOf(key)))));
        }
        ChangeFormat.write(out, key, Bytes.utf8("value"), List.of());
        return Bytes.of(mutator.damagedIfOdd(out.toArray()));
    }
}
