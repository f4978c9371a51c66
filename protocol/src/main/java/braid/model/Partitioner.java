package braid.model;

import java.util.List;
import java.util.Locale;

/** How the Kafka producers of a table choose a key's partition. */
public enum Partitioner {
    /** The default of Java's client and kafkajs. */
    MURMUR2,
    /** librdkafka's default. */
    CRC32,
    /** sarama's default, and kafka-go's {@code Hash}. */
    FNV1A,
    /** As they like. Nothing is checked. */
    ANY,
    /** A pinned table takes the hash that its first keys fit. A hashed one refuses a key that it sees change partition out of order. */
    AUTO;

    public static final List<Partitioner> HASHES = List.of(MURMUR2, CRC32, FNV1A);

    /** Returns the word by which commands and HTTP name this. */
    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }

    public static Partitioner parse(String word) {
        for (Partitioner each : values()) {
            if (each.word().equals(word)) {
                return each;
            }
        }
        throw new BraidException(
                ErrorCode.INVALID_ARGUMENT, "A partitioner is murmur2, crc32, fnv1a, any or auto, not '" + word + "'.");
    }
}
