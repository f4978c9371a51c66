package braid.wire;

import java.util.Arrays;
import java.util.ServiceLoader;

/** The messages that a process can send and receive. */
public final class Vocabulary {
    /**
     * A class whose nested {@link Message} records belong to the vocabulary. Each module lists its own in
     * {@code META-INF/services}.
     */
    public interface Protocol {}

    private static final TaggedFormat MESSAGES =
            new TaggedFormat(ServiceLoader.load(Protocol.class, Protocol.class.getClassLoader()).stream()
                    .flatMap(protocol -> Arrays.stream(protocol.type().getDeclaredClasses()))
                    .filter(type -> type.isRecord() && Message.class.isAssignableFrom(type))
                    .toList());

    private Vocabulary() {}

    public static void write(ByteWriter out, Envelope envelope) {
        out.writeSigned(envelope.call());
        MESSAGES.write(out, envelope.message());
    }

    /** Reads one envelope. Its {@link Bytes} share the reader's array, which must not be reused. */
    public static Envelope read(ByteReader in) {
        return new Envelope(in.readSigned(), (Message) MESSAGES.read(in));
    }
}
