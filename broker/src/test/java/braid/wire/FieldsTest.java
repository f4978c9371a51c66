package braid.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.model.HandOff;
import braid.model.Lineage;
import braid.model.Page;
import braid.model.Piece;
import braid.model.Position;
import braid.protocol.KafkaProtocol.Outcome;
import braid.protocol.KafkaProtocol.ProducerBatch;
import braid.protocol.ProducerConnection.Answered;
import braid.protocol.ReadProtocol.Deliver;
import braid.protocol.WriteProtocol.Ack;
import braid.protocol.WriteProtocol.Batch;
import braid.raft.Entry;
import braid.raft.LogPosition;
import braid.raft.RaftMessage;
import braid.replication.ReplicationProtocol.PeerMessage;
import braid.shard.session.ProducerMarks.BatchOffset;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Samples are made from each record's declaration, so a component that its {@link Fields} forget fails here. */
class FieldsTest {
    private static final int SAMPLES = 50;
    private static final String SPAN = "braid.topic.producer.RecordFingerprints$Span";

    record Forgetful(long kept, boolean addedLater) {
        static final Fields<Forgetful> FIELDS = new Fields<>() {
            @Override
            public void write(ByteWriter out, Forgetful record) {
                out.writeSigned(record.kept);
            }

            @Override
            public Forgetful read(ByteReader in) {
                return new Forgetful(in.readSigned(), false);
            }
        };
    }

    private final Random random = new Random(1);

    @ParameterizedTest
    @MethodSource("writtenAsDeclared")
    @ValueSource(classes = Deliver.class)
    <T> void everyComponentComesBack(Class<T> type) throws ReflectiveOperationException {
        assertThat(Formats.of(type)).isInstanceOf(HandFormat.class);
        for (int i = 0; i < SAMPLES; i++) {
            T sample = type.cast(sampleOf(type));
            assertThat(Records.decode(type, Records.encode(type, sample)))
                    .usingRecursiveComparison()
                    .withEqualsForType(Bytes::equals, Bytes.class)
                    .withEqualsForType(Page::equals, Page.class)
                    .isEqualTo(sample);
        }
    }

    @ParameterizedTest
    @MethodSource("writtenAsDeclared")
    <T> void theBytesAreThoseThatTheDeclarationGives(Class<T> type) throws ReflectiveOperationException {
        for (int i = 0; i < SAMPLES; i++) {
            T sample = type.cast(sampleOf(type));
            ByteWriter declared = new ByteWriter();
            new RecordFormat(type).write(declared, sample);
            assertThat(Records.encode(type, sample)).isEqualTo(declared.view());
        }
    }

    @Test
    void storedRecordsOfEarlierReleasesReadAsDeclared() throws ClassNotFoundException {
        record FirstBatchOffset(int number, long offset) {}
        record FirstSpan(int records, long earliest, long millis) {}

        assertReadAsDeclared(BatchOffset.class, Records.encode(FirstBatchOffset.class, new FirstBatchOffset(3, 4)));
        assertReadAsDeclared(Class.forName(SPAN), Records.encode(FirstSpan.class, new FirstSpan(3, 4, 5)));
    }

    private static void assertReadAsDeclared(Class<?> type, Bytes stored) {
        assertThat(Records.decode(type, stored)).isEqualTo(new RecordFormat(type).read(stored.reader()));
    }

    @Test
    void aForgottenComponentIsNoticed() {
        assertThatThrownBy(() -> everyComponentComesBack(Forgetful.class))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("addedLater");
    }

    /** {@link Deliver} is not among these: it writes one count for its ids and its pages. */
    static List<Class<?>> writtenAsDeclared() throws ClassNotFoundException {
        return List.of(
                Batch.class,
                Ack.class,
                ProducerBatch.class,
                Answered.class,
                Outcome.class,
                BatchOffset.class,
                Class.forName(SPAN),
                Piece.class,
                PeerMessage.class,
                RaftMessage.class,
                RaftMessage.Append.class,
                RaftMessage.Ack.class,
                Entry.class,
                LogPosition.class,
                Class.forName("braid.replication.Stored$Entries"));
    }

    private Object sampleOf(Type type) throws ReflectiveOperationException {
        if (type instanceof ParameterizedType list) {
            Type element = list.getActualTypeArguments()[0];
            return List.of(sampleOf(element), sampleOf(element));
        } else if (type == long.class) {
            return random.nextLong();
        } else if (type == int.class || type == Integer.class) {
            return random.nextInt();
        } else if (type == boolean.class) {
            return random.nextBoolean();
        } else if (type == int[].class) {
            return random.ints(2).toArray(); // As many as a list has.
        } else if (type == long[].class) {
            return random.longs(random.nextInt(4)).toArray();
        } else if (type == String.class) {
            return "text " + random.nextInt();
        } else if (type == Bytes.class) {
            return Bytes.utf8("bytes " + random.nextInt());
        }
        Class<?> named = (Class<?>) type;
        if (named == Page.class) {
            return new Page(
                    (Position) sampleOf(Position.class),
                    (Position) sampleOf(Position.class),
                    random.nextBoolean() ? null : (HandOff) sampleOf(HandOff.class),
                    (Lineage) sampleOf(Lineage.class),
                    List.of((Piece) sampleOf(Piece.class), (Piece) sampleOf(Piece.class)));
        }
        if (named.isInterface()) {
            return sampleOf(named.getPermittedSubclasses()[random.nextInt(named.getPermittedSubclasses().length)]);
        }
        return named.isEnum()
                ? named.getEnumConstants()[random.nextInt(named.getEnumConstants().length)]
                : sampleOfRecord(named);
    }

    private Object sampleOfRecord(Class<?> type) throws ReflectiveOperationException {
        RecordComponent[] components = type.getRecordComponents();
        Object[] values = new Object[components.length];
        for (int i = 0; i < components.length; i++) {
            boolean absent =
                    components[i].getAnnotatedType().isAnnotationPresent(Nullable.class) && random.nextBoolean();
            values[i] = absent ? null : sampleOf(components[i].getGenericType());
        }
        Constructor<?> canonical = type.getDeclaredConstructor(
                Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
        canonical.setAccessible(true);
        return canonical.newInstance(values);
    }
}
