package braid.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import braid.bench.workload.Workload.ValueBytes;
import braid.bench.workload.WorkloadFile;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/**
 * Writes the bodies of changes. One thread owns an instance.
 *
 * <p>An id has 16 digits: ten that give the write's due time, and six that tell apart writes due in one microsecond. So
 * a worker can time a delivery with no table of writes, whichever process sent it.
 */
public final class ValueGenerator {
    /** The length of the body of a delete. */
    public static final int ID_BODY_BYTES = 23;

    static final int SERIALS = 1_000_000;
    private static final long FIRST_TIME = 1_000_000_000;
    private static final int MAX_FIELDS_BYTES = 128;
    private static final int REF_DIGITS = 24;
    private static final int EIGHT_DIGITS = 100_000_000;
    private static final long ZEROS = 0x3030303030303030L;
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final byte[] ID = ascii("{\"id\":");
    private static final Phrases SKU_START = new Phrases(10, 100, number -> ",\"sku\":\"SKU-" + number);
    private static final Phrases SKU_END = new Phrases(0, 1000, number -> padded(number, 1000) + "\",\"qty\":");
    private static final Phrases QUANTITY = new Phrases(1, 21, number -> number + ",\"cents\":");
    private static final Phrases CENTS_START = new Phrases(1, 100, Integer::toString);
    private static final Phrases CENTS_END = new Phrases(0, 100, number -> padded(number, 100) + ",\"state\":\"");
    private static final List<String> STATES = List.of("placed", "picked", "packed", "shipped");
    private static final Phrases STATE = new Phrases(0, STATES.size(), state -> STATES.get(state) + "\",\"ref\":\"");

    private byte[] text = new byte[1024];

    /** Texts of up to 16 bytes, of which one is picked and copied with two stores. */
    private static final class Phrases {
        private static final int BYTES = 2 * Long.BYTES;

        private final byte[] texts;
        private final byte[] lengths;

        Phrases(int from, int to, IntFunction<String> phrase) {
            texts = new byte[(to - from) * BYTES];
            lengths = new byte[to - from];
            for (int i = 0; i < lengths.length; i++) {
                byte[] one = ascii(phrase.apply(from + i));
                System.arraycopy(one, 0, texts, i * BYTES, one.length);
                lengths[i] = (byte) one.length;
            }
        }

        /** Writes the text that 32 random bits pick, and returns where it ends. */
        int write(byte[] into, int at, long bits) {
            int pick = (int) (((bits & 0xFFFFFFFFL) * lengths.length) >>> Integer.SIZE);
            LONGS.set(into, at, (long) LONGS.get(texts, pick * BYTES));
            LONGS.set(into, at + Long.BYTES, (long) LONGS.get(texts, pick * BYTES + Long.BYTES));
            return at + lengths[pick];
        }
    }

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
        System.arraycopy(ID, 0, text, 0, ID.length);
        LONGS.set(text, ID.length, decimal((int) (id / EIGHT_DIGITS)));
        LONGS.set(text, ID.length + Long.BYTES, decimal((int) (id % EIGHT_DIGITS)));
        for (int at = ID_BODY_BYTES - 1; at < length - 1; ) {
            at = writeFields(text, at, random);
        }
        text[length - 1] = '}';
        return Arrays.copyOf(text, length);
    }

    /** Writes eight hex digits. */
    static void writeHex(byte[] into, int offset, int bits) {
        LONGS.set(into, offset, hex(bits));
    }

    private static int writeFields(byte[] into, int start, RandomGenerator random) {
        int at = writeTwo(into, start, SKU_START, SKU_END, random.nextLong());
        at = writeTwo(into, at, QUANTITY, CENTS_START, random.nextLong());
        at = writeTwo(into, at, CENTS_END, STATE, random.nextLong());
        for (int end = at + REF_DIGITS; at < end; at += Long.BYTES) {
            writeHex(into, at, random.nextInt());
        }
        into[at] = '"';
        return at + 1;
    }

    private static int writeTwo(byte[] into, int at, Phrases first, Phrases second, long bits) {
        return second.write(into, first.write(into, at, bits), bits >>> Integer.SIZE);
    }

    /** Returns eight hex digits, the first in the lowest byte. */
    private static long hex(int bits) {
        long spread = Integer.toUnsignedLong(bits);
        spread = (spread | spread << 16) & 0x0000FFFF0000FFFFL;
        spread = (spread | spread << 8) & 0x00FF00FF00FF00FFL;
        spread = (spread | spread << 4) & 0x0F0F0F0F0F0F0F0FL;
        long letters = ((spread + 0x0606060606060606L) >>> 4) & 0x0101010101010101L;
        return Long.reverseBytes(spread + ZEROS + letters * ('a' - '0' - 10));
    }

    /** Returns eight decimal digits, the first in the lowest byte. */
    private static long decimal(int number) {
        long digits = 0;
        for (int i = 0, rest = number; i < Long.BYTES; i++, rest /= 10) {
            digits = digits << Byte.SIZE | rest % 10;
        }
        return digits + ZEROS;
    }

    private static String padded(int number, int limit) {
        return Integer.toString(limit + number).substring(1);
    }

    private static byte[] ascii(String text) {
        return text.getBytes(US_ASCII);
    }
}
