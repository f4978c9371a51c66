package braid.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;

import braid.kafka.Batches;
import braid.kafka.produce.Decoder.Decoded;
import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import java.util.Arrays;
import java.util.Random;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * Damages batches in their records, their compression or their header, and mends the checksum. Each must be refused or
 * give valid changes, and leave the decoder fit for the next. The arguments are a seed and a number of batches.
 */
final class DecoderFuzz {
    private static final int DAMAGES_OF_A_SAMPLE = 50;
    private static final long[] LENGTHS = {-1, -2, 1 << 20, 1 << 28, Integer.MAX_VALUE - 9, Integer.MIN_VALUE, 1L << 40
    };

    private final Decoder decoder = new Decoder();
    private final Random random;
    private int taken;
    private int refused;

    private DecoderFuzz(long seed) {
        random = new Random(seed);
    }

    public static void main(String[] arguments) {
        DecoderFuzz fuzz = new DecoderFuzz(Long.parseLong(arguments[0]));
        while (fuzz.taken + fuzz.refused < Integer.parseInt(arguments[1])) {
            fuzz.trySample();
        }
        System.out.println(fuzz.taken + " taken, " + fuzz.refused + " refused");
        assertThat(Math.min(fuzz.taken, fuzz.refused)).isPositive();
    }

    private void trySample() {
        int count = 1 + random.nextInt(random.nextBoolean() ? 3 : 60);
        CompressionType codec = CompressionType.forId(random.nextInt(CompressionType.values().length));
        byte[] body = Batches.randomBody(random, count);
        MemoryRecords plain = Batches.of(CompressionType.NONE, count, body);
        byte[] compressed = Batches.compress(codec, body);
        MemoryRecords whole = Batches.of(codec, count, compressed);
        for (int i = 0; i < DAMAGES_OF_A_SAMPLE; i++) {
            decode(
                    switch (random.nextInt(4)) {
                        case 0 -> Batches.of(CompressionType.NONE, count, damage(body));
                        case 1 -> Batches.sealed(damage(Batches.bytesOf(whole)));
                        default -> Batches.of(codec, count, damage(compressed));
                    });
        }
        assertThat(decoder.decode(whole, 0).changes())
                .isEqualTo(decoder.decode(plain, 0).changes());
    }

    private void decode(MemoryRecords batch) {
        Decoded decoded;
        try {
            decoded = decoder.decode(batch, 0);
        } catch (BraidException why) {
            assertThat(why.code()).isIn(ErrorCode.INVALID_ARGUMENT, ErrorCode.TOO_LARGE);
            refused++;
            return;
        }
        ChangeFormat change = new ChangeFormat();
        ByteReader in = decoded.changes().reader();
        for (int i = 0; i < decoded.count(); i++) {
            change.read(in);
            change.validate();
        }
        assertThat(in.remaining()).isZero();
        taken++;
    }

    /** Half of the damage is near the start, where the codecs declare their sizes. */
    private byte[] damage(byte[] original) {
        int at = random.nextInt(random.nextBoolean() ? Math.min(32, original.length) : original.length);
        long length = LENGTHS[random.nextInt(LENGTHS.length)];
        ByteWriter patch = new ByteWriter();
        switch (random.nextInt(6)) {
            case 0 -> patch.writeVarint(length);
            case 1 -> patch.writeSigned(length);
            case 2 ->
                patch.writeFixed(random.nextBoolean() ? length : Integer.reverseBytes((int) length), Integer.BYTES);
            case 3 -> patch.writeByte(original[at] ^ (1 << random.nextInt(Byte.SIZE)));
            case 4 -> patch.writeByte(random.nextInt(256));
            default -> {
                return Arrays.copyOf(original, at);
            }
        }
        byte[] damaged = Arrays.copyOf(original, Math.max(original.length, at + patch.size()));
        System.arraycopy(patch.toArray(), 0, damaged, at, patch.size());
        return damaged;
    }
}
