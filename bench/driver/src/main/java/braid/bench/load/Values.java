package braid.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import braid.bench.workload.Workload.ValueBytes;
import braid.bench.workload.WorkloadFile;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Writes the bodies of changes. One thread owns an instance.
 *
 * <p>An id has 16 digits: ten that give the write's due time, and six that tell apart writes due in one microsecond. So
 * a worker can time a delivery with no table of writes, whichever process sent it.
 */
public final class Values {
    /** The length of the body of a delete. */
    public static final int ID_BODY_BYTES = 23;

    static final int SERIALS = 1_000_000;
    private static final long FIRST_TIME = 1_000_000_000;
    private static final int MAX_FIELDS_BYTES = 128;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte[] HEX = ascii("0123456789abcdef");
    private static final byte[] ID = ascii("{\"id\":");
    private static final byte[] SKU = ascii(",\"sku\":\"SKU-");
    private static final byte[] QTY = ascii("\",\"qty\":");
    private static final byte[] CENTS = ascii(",\"cents\":");
    private static final byte[][] STATES = {state("placed"), state("picked"), state("packed"), state("shipped")};

    private byte[] text = new byte[1024];
    private int size;

    /** Returns the microseconds from the start of the warm-up until a body was due; any number if it is damaged. */
    public static long dueOf(byte[] array, int offset, int length) {
        if (length < ID_BODY_BYTES) {
            return 0;
        }
        int at = offset + ID.length;
        long eight = (long) LONGS.get(array, at) & 0x0F0F0F0F0F0F0F0FL; // Adds up neighbouring digits, in three rounds.
        eight = (eight * 10 + (eight >>> 8)) & 0x00FF00FF00FF00FFL;
        eight = (eight * 100 + (eight >>> 16)) & 0x0000FFFF0000FFFFL;
        eight = (eight * 10_000 + (eight >>> 32)) & 0xFFFFFFFFL;
        return eight * 100 + (array[at + 8] & 15) * 10L + (array[at + 9] & 15) - FIRST_TIME;
    }

    static long id(long microsSinceWarmup, int serial) {
        return (FIRST_TIME + microsSinceWarmup) * SERIALS + serial;
    }

    static int drawSize(ValueBytes bytes, RandomGenerator random) {
        double sigma = bytes.sigma();
        long size = Math.round(bytes.mean() * Math.exp(sigma * random.nextGaussian() - sigma * sigma / 2));
        return (int) Math.max(WorkloadFile.MIN_VALUE_BYTES, Math.min(size, bytes.max()));
    }

    byte[] body(long id, int length, RandomGenerator random) {
        if (text.length < length + MAX_FIELDS_BYTES) {
            text = new byte[length + MAX_FIELDS_BYTES];
        }
        size = 0;
        append(ID);
        append(id, 16);
        while (size < length - 1) {
            appendFields(random);
        }
        text[length - 1] = '}';
        return Arrays.copyOf(text, length);
    }

    static void writeHex(byte[] into, int offset, long bits, int digits) {
        for (int i = 0; i < digits; i++) {
            into[offset + i] = HEX[(int) (bits >>> (4 * (digits - 1 - i))) & 15];
        }
    }

    private void appendFields(RandomGenerator random) {
        int quantity = random.nextInt(1, 21);
        int cents = random.nextInt(100, 10_000);
        append(SKU);
        append(random.nextInt(10_000, 100_000), 5);
        append(QTY);
        append(quantity, quantity < 10 ? 1 : 2);
        append(CENTS);
        append(cents, cents < 1000 ? 3 : 4);
        append(STATES[random.nextInt(STATES.length)]);
        writeHex(text, size, random.nextLong(), 12);
        writeHex(text, size + 12, random.nextLong(), 12);
        size += 24;
        text[size++] = '"';
    }

    private void append(byte[] part) {
        System.arraycopy(part, 0, text, size, part.length);
        size += part.length;
    }

    private void append(long number, int digits) {
        long rest = number;
        for (int i = digits - 1; i >= 0; i--) {
            text[size + i] = (byte) ('0' + rest % 10);
            rest /= 10;
        }
        size += digits;
    }

    private static byte[] state(String name) {
        return ascii(",\"state\":\"" + name + "\",\"ref\":\"");
    }

    private static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
    }
}
