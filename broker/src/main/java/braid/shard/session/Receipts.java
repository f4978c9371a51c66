package braid.shard.session;

import braid.model.ChangeFormat;
import braid.shard.session.ProducerStates.Receipt;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.MalformedException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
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
 * <p>They are rows in one reused array. A busy shard saves a batch for nearly every change, and objects would cost each a
 * chain of cache misses, and the garbage collector a copy. The sequence numbers are varints, as in a checkpoint: a shard
 * keeps a million of them for writers that may be long gone.
 *
 * <p>A batch's changes of one partition have consecutive sequence numbers, and a repeat brings the partitions again. So a
 * receipt need keep only the first number of each.
 */
public final class Receipts {
    /** Ends the numbers of a receipt that has only each partition's first. */
    public static final long ONLY_FIRSTS = -1;

    /** No HTTP request makes more batches for one shard: it has 16 MiB, and any two in a row have over 1.1 MiB. */
    private static final int MAX_STRIPPED = 32;

    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

    private static final int NUMBER = 0;
    private static final int STAMP = 8;
    private static final int CHECKSUM = 16;
    private static final int COUNT = 20;
    private static final int LENGTH = 24;
    private static final int SEQUENCES = 28;

    /** What a receipt counts as, besides its sequence numbers. */
    private static final int NUMBERS_OF_A_ROW = 4;

    /** Up to this size, an array is worth more as room for the next receipts than as free memory. */
    private static final int SMALL_BYTES = 256;

    private byte[] rows = new byte[0];
    private int first;
    private int last;
    private int end;
    private long lastNumber;
    private int size;
    private int numbers;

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
        return numbers;
    }

    /** Returns about what they take, in memory and in a checkpoint. It depends on nothing but the receipts. */
    int bytes() {
        return end - first;
    }

    long firstNumber() {
        return longAt(first + NUMBER);
    }

    long lastNumber() {
        return lastNumber;
    }

    long lastStamp() {
        return longAt(last + STAMP);
    }

    /** Adds a receipt of so many sequence numbers, which {@link #fill} supplies. */
    void add(long number, long stamp, int checksum, int count) {
        makeRoom(SEQUENCES + count);
        last = end;
        lastNumber = number;
        end += SEQUENCES;
        size++;
        numbers += NUMBERS_OF_A_ROW + count;
        LONG.set(rows, last + NUMBER, number);
        LONG.set(rows, last + STAMP, stamp);
        INT.set(rows, last + CHECKSUM, checksum);
        INT.set(rows, last + COUNT, count);
        INT.set(rows, last + LENGTH, 0);
    }

    /** Copies in the sequence numbers of a receipt, once, if it is still here. */
    public void fill(long number, long[] sequences, int from) {
        int row = rowOf(number);
        if (row == end) {
            return;
        }
        int to = from + intAt(row + COUNT);
        int length = 0;
        for (int i = from; i < to; i++) {
            length += ByteWriter.signedBytes(sequences[i]);
        }
        row -= first;
        makeRoom(length + ByteWriter.MOST_VARINT_BYTES);
        row += first;
        int at = row + SEQUENCES;
        if (row != last) {
            System.arraycopy(rows, at, rows, at + length, end - at);
            last += length;
        }
        ByteWriter packed = ByteWriter.into(rows, at);
        for (int i = from; i < to; i++) {
            packed.writeSigned(sequences[i]);
        }
        INT.set(rows, row + LENGTH, length);
        end += length;
    }

    void dropThrough(long number) {
        if (lastNumber <= number) { // As is usual, and no row need be read.
            first = 0;
            end = 0;
            size = 0;
            numbers = 0;
        }
        while (first < end && firstNumber() <= number) {
            dropFirst();
        }
    }

    /** Keeps only the last few receipts, and not their sequence numbers. */
    void strip() {
        while (size > MAX_STRIPPED) {
            dropFirst();
        }
        byte[] stripped = new byte[size * SEQUENCES];
        for (int row = first, to = 0; row < end; row = next(row), to += SEQUENCES) {
            System.arraycopy(rows, row, stripped, to, COUNT);
        }
        rows = stripped;
        first = 0;
        end = stripped.length;
        last = end - SEQUENCES;
        numbers = size * NUMBERS_OF_A_ROW;
    }

    boolean isStripped() {
        return intAt(first + COUNT) == 0;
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

    /** Returns a copy, which another thread may read. */
    Receipts copy() {
        Receipts copy = new Receipts();
        copy.rows = Arrays.copyOfRange(rows, first, end);
        copy.last = last - first;
        copy.lastNumber = lastNumber;
        copy.end = end - first;
        copy.size = size;
        copy.numbers = numbers;
        return copy;
    }

    private void dropFirst() {
        size--;
        numbers -= NUMBERS_OF_A_ROW + intAt(first + COUNT);
        first = next(first);
    }

    private int rowOf(long number) {
        if (number == lastNumber && size > 0) {
            return last;
        }
        int row = first;
        while (row < end && longAt(row + NUMBER) != number) {
            row = next(row);
        }
        return row;
    }

    private int next(int row) {
        return row + SEQUENCES + intAt(row + LENGTH);
    }

    private Receipt receiptAt(int row) {
        long[] sequences = new long[intAt(row + COUNT)];
        ByteReader in = new ByteReader(rows, row + SEQUENCES, intAt(row + LENGTH));
        for (int i = 0; in.hasRemaining(); i++) {
            sequences[i] = in.readSigned();
        }
        return new Receipt(longAt(row + NUMBER), longAt(row + STAMP), intAt(row + CHECKSUM), sequences);
    }

    private long longAt(int index) {
        return (long) LONG.get(rows, index);
    }

    private int intAt(int index) {
        return (int) INT.get(rows, index);
    }

    /** Keeps the array unless it is too small, or so large that it is left over from a burst. */
    private void makeRoom(int more) {
        int needed = bytes() + more;
        int wanted = needed + Math.max(needed / 4, Math.min(needed, SMALL_BYTES));
        boolean isLeftOver = rows.length > 2 * wanted + SMALL_BYTES;
        if (end + more <= rows.length && !isLeftOver) {
            return;
        }
        byte[] target = needed + needed / 8 <= rows.length && !isLeftOver ? rows : new byte[wanted];
        System.arraycopy(rows, first, target, 0, bytes());
        rows = target;
        last = Math.max(0, last - first);
        end -= first;
        first = 0;
    }
}
