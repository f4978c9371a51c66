package braid.topic.producer;

import static braid.topic.producer.ProducerSequences.RETRY_MICROS;

import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * The batches that a producer had saved last whenever it took a sequence number back. It may lack the answer to any of
 * them, and a retry may then come with any number, even the expected one.
 *
 * @param entries for each batch, the second at which it was noted and then its checksum
 */
record ReusedSequences(long[] entries) {
    private static final int MAX_ENTRIES = 256;
    private static final long SECOND_MICROS = 1_000_000;

    static final ReusedSequences NONE = new ReusedSequences(new long[0]);

    /** Adds the batches whose checksums are the low halves of {@code prints}. */
    ReusedSequences with(long[] prints, long now) {
        LongStream added = Arrays.stream(prints)
                .filter(print -> !includes((int) print))
                .map(print -> ((now / SECOND_MICROS) << 32) | Integer.toUnsignedLong((int) print));
        return new ReusedSequences(
                LongStream.concat(Arrays.stream(entries), added).toArray());
    }

    ReusedSequences withoutExpired(long now) {
        return new ReusedSequences(Arrays.stream(entries)
                .filter(entry -> now - (entry >> 32) * SECOND_MICROS < RETRY_MICROS)
                .toArray());
    }

    ReusedSequences earlierBy(long micros) {
        return new ReusedSequences(Arrays.stream(entries)
                .map(entry -> entry - ((micros / SECOND_MICROS) << 32))
                .toArray());
    }

    boolean includes(int checksum) {
        return Arrays.stream(entries).anyMatch(entry -> (int) entry == checksum);
    }

    boolean isEmpty() {
        return entries.length == 0;
    }

    boolean overflows() {
        return entries.length > MAX_ENTRIES;
    }
}
