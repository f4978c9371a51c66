package braid.shard;

import braid.model.ChangeFormat;
import braid.shard.ProducerStates.Receipt;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import braid.wire.MalformedException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The receipts of one session that its writer may lack, oldest first, and always the last.
 *
 * <p>They are rows of numbers in one reused array. A busy shard saves a batch for nearly every change, and objects
 * would cost each a chain of cache misses, and the garbage collector a copy.
 *
 * <p>A batch's changes of one partition have consecutive sequence numbers, and a repeat brings the partitions again. So a
 * receipt need keep only the first number of each.
 */
final class Receipts {
    /** Ends the numbers of a receipt that has only each partition's first. */
    static final long ONLY_FIRSTS = -1;

    /** No HTTP request makes more batches for one shard: it has 16 MiB, and any two in a row have over 1.1 MiB. */
    private static final int MAX_STRIPPED = 32;

    private static final int NUMBER = 0;
    private static final int STAMP = 1;
    private static final int CHECKSUM = 2;
    private static final int COUNT = 3;
    private static final int SEQUENCES = 4;

    private long[] rows = new long[0];
    private int first;
    private int last;
    private int end;
    private int size;

    /** Returns each change's sequence number, or null if these cannot be the changes of the receipt. */
    static long @Nullable [] sequencesOf(Receipt receipt, Bytes changes) {
        long[] kept = receipt.sequences();
        if (kept[kept.length - 1] != ONLY_FIRSTS) {
            return kept;
        }
        Map<Long, Long> last = new HashMap<>();
        LongStream.Builder sequences = LongStream.builder();
        ChangeFormat change = new ChangeFormat();
        try {
            for (ByteReader in = changes.reader(); in.hasRemaining(); change.read(in)) {
                long partition = in.readVarint();
                Long before = last.get(partition);
                if (before == null && last.size() == kept.length - 1) {
                    return null;
                }
                long sequence = before == null ? kept[last.size()] : before + 1;
                last.put(partition, sequence);
                sequences.add(sequence);
            }
        } catch (MalformedException other) {
            return null;
        }
        return sequences.build().toArray();
    }

    int size() {
        return size;
    }

    /** Returns how many numbers the receipts hold in all. */
    int numbers() {
        return end - first;
    }

    long firstNumber() {
        return rows[first + NUMBER];
    }

    long lastNumber() {
        return rows[last + NUMBER];
    }

    long lastStamp() {
        return rows[last + STAMP];
    }

    /** Adds a receipt with room for its sequence numbers, which {@link #fill} supplies. */
    void add(long number, long stamp, int checksum, int count) {
        int length = SEQUENCES + count;
        if (end + length > rows.length) {
            moveToFront(numbers() + length);
        }
        last = end;
        end += length;
        size++;
        rows[last + NUMBER] = number;
        rows[last + STAMP] = stamp;
        rows[last + CHECKSUM] = checksum;
        rows[last + COUNT] = count;
    }

    /** Copies in the sequence numbers of a receipt, if it is still here. */
    void fill(long number, long[] sequences, int from) {
        int row = rowOf(number);
        if (row < end) {
            System.arraycopy(sequences, from, rows, row + SEQUENCES, (int) rows[row + COUNT]);
        }
    }

    void dropThrough(long number) {
        for (; first < end && rows[first + NUMBER] <= number; first = next(first)) {
            size--;
        }
    }

    /** Keeps only the last few receipts, and not their sequence numbers. */
    void strip() {
        for (; size > MAX_STRIPPED; size--) {
            first = next(first);
        }
        long[] stripped = new long[size * SEQUENCES];
        for (int row = first, to = 0; row < end; row = next(row), to += SEQUENCES) {
            System.arraycopy(rows, row, stripped, to, COUNT);
        }
        rows = stripped;
        first = 0;
        end = stripped.length;
        last = end - SEQUENCES;
    }

    boolean isStripped() {
        return rows[first + COUNT] == 0;
    }

    @Nullable
    Receipt find(long number) {
        int row = rowOf(number);
        return row < end ? receiptAt(row) : null;
    }

    List<Receipt> all() {
        List<Receipt> all = new ArrayList<>(size);
        for (int row = first; row < end; row = next(row)) {
            all.add(receiptAt(row));
        }
        return all;
    }

    private int rowOf(long number) {
        int row = number == lastNumber() ? last : first;
        while (row < end && rows[row + NUMBER] != number) {
            row = next(row);
        }
        return row;
    }

    private int next(int row) {
        return row + SEQUENCES + (int) rows[row + COUNT];
    }

    private Receipt receiptAt(int row) {
        return new Receipt(
                rows[row + NUMBER],
                rows[row + STAMP],
                (int) rows[row + CHECKSUM],
                Arrays.copyOfRange(rows, row + SEQUENCES, next(row)));
    }

    /** Keeps the array unless it is too small, or so large that it is left over from a burst. */
    private void moveToFront(int needed) {
        long[] target = 3 * needed / 2 <= rows.length && rows.length <= 16 * needed ? rows : new long[2 * needed];
        System.arraycopy(rows, first, target, 0, numbers());
        rows = target;
        end -= first;
        first = 0;
    }
}
