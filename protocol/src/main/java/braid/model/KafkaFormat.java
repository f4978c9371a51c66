package braid.model;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * How a feed's topic gives its records to Kafka consumers.
 *
 * @param hasHeaders whether each record names its table, partition and sequence number in headers
 */
public record KafkaFormat(Compression compression, boolean hasHeaders) {
    public static final KafkaFormat DEFAULT = new KafkaFormat(Compression.AUTO, true);

    /** With any but the first, every consumer needs that codec. */
    public enum Compression {
        /** LZ4 for all but small batches, and only to the clients that always have it. */
        AUTO,
        NONE,
        GZIP,
        LZ4,
        ZSTD;

        /** Returns the word by which commands and HTTP name this. */
        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }

        public static Compression parse(String word) {
            for (Compression each : values()) {
                if (each.word().equals(word)) {
                    return each;
                }
            }
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A feed's compression is auto, none, gzip, lz4 or zstd, not '" + word + "'.");
        }
    }

    /** Returns this with whatever is given changed. */
    public KafkaFormat with(@Nullable Compression otherCompression, @Nullable Boolean headers) {
        return new KafkaFormat(
                otherCompression == null ? compression : otherCompression, headers == null ? hasHeaders : headers);
    }
}
