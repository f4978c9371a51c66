package braid.cli;

import braid.wire.ByteWriter;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** The seeded choices of a fuzzer: values that are mostly plausible and sometimes extreme, and damage to bytes. */
final class Mutator {
    private static final List<Long> EXTREMES = List.of(
            -1L,
            -2L,
            -3L,
            4095L,
            4096L,
            32_767L,
            65_536L,
            1L << 24,
            1L << 40,
            1L << 62,
            (long) Integer.MAX_VALUE,
            (long) Integer.MIN_VALUE,
            Long.MAX_VALUE,
            Long.MAX_VALUE - 1,
            Long.MIN_VALUE);

    private static final List<String> ODD_TEXTS =
            List.of("", " ", "*", "%s%n", "a/", "\0", "\ud83d\ude00", "x".repeat(300), "x".repeat(20_000));

    /** Huge lengths and counts, in four bytes, in two, and as varints. */
    private static final List<byte[]> HUGE = Stream.of(
                    "7fffffff",
                    "ffffffff",
                    "80000000",
                    "007fffff",
                    "7fff",
                    "ffffff03",
                    "ffffffff07",
                    "feffffff0f",
                    "ffffffffffffffffff01")
            .map(HexFormat.of()::parseHex)
            .toList();

    final Random random;
    private double oddness;

    Mutator(long seed) {
        random = new Random(seed);
    }

    /** Draws how odd the next request is. A request with one odd field gets further than one with many. */
    void nextRequest() {
        oddness = oneOf(List.of(0.0, 0.05, 0.15, 0.4));
    }

    boolean isOdd() {
        return random.nextDouble() < oddness;
    }

    <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    long number(List<Long> plausible) {
        if (isOdd()) {
            return random.nextInt(8) == 0 ? random.nextLong() : oneOf(EXTREMES);
        }
        return plausible.isEmpty() ? random.nextInt(4) : oneOf(plausible);
    }

    String text(List<String> plausible) {
        return oneOf(isOdd() ? ODD_TEXTS : plausible);
    }

    /** Returns the size of a list. Only an outermost one may be long, or the request would be too large to send. */
    int count(int depth) {
        return isOdd() ? oneOf(depth == 0 ? List.of(0, 0, 40, 3000) : List.of(0, 0, 8)) : 1 + random.nextInt(2);
    }

    byte[] damagedIfOdd(byte[] valid) {
        return isOdd() ? damaged(valid) : valid;
    }

    /** Returns a request with its length in front. A third are damaged, and a few of those only in that length. */
    byte[] frameOf(byte[] request) {
        return switch (random.nextInt(30)) {
            case 0 -> damaged(RawSocket.framed(request));
            case 1, 2, 3, 4, 5, 6 -> RawSocket.framed(damaged(request));
            case 7, 8, 9 -> RawSocket.framed(damaged(damaged(request)));
            default -> RawSocket.framed(request);
        };
    }

    private byte[] damaged(byte[] valid) {
        int at = random.nextInt(valid.length + 1);
        byte[] noise = new byte[1 + random.nextInt(4)];
        random.nextBytes(noise);
        byte[] huge = oneOf(HUGE);
        return switch (random.nextInt(6)) {
            case 0 -> Arrays.copyOf(valid, at);
            case 1 -> spliced(valid, at, noise.length, noise);
            case 2 -> spliced(valid, at, 1, new byte[] {(byte) random.nextInt(4)});
            case 3 -> spliced(valid, at, 1, huge);
            case 4 -> spliced(valid, at, huge.length, huge);
            default -> spliced(valid, at, noise.length, new byte[0]);
        };
    }

    private static byte[] spliced(byte[] bytes, int at, int removed, byte[] inserted) {
        int rest = Math.min(bytes.length, at + removed);
        ByteWriter out = new ByteWriter();
        out.writeRaw(bytes, 0, at);
        out.writeRaw(inserted, 0, inserted.length);
        out.writeRaw(bytes, rest, bytes.length - rest);
        return out.toArray();
    }
}
