package braid.bench.load;

import braid.model.ChangeFormat;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.airlift.compress.zstd.ZstdCompressor;
import io.airlift.compress.zstd.ZstdDecompressor;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import net.jpountz.lz4.LZ4Factory;

/** Bytes and CPU time for each of the benchmark's changes, by codec and size of block. */
public final class Codecs {
    interface Step {
        int run(byte[] from, int length, byte[] into);
    }

    record Codec(String name, Step compress, Step expand) {}

    static Codec zstd(int level) {
        ZstdCompressCtx in = new ZstdCompressCtx().setLevel(level);
        ZstdDecompressCtx out = new ZstdDecompressCtx();
        return new Codec(
                "zstd " + level,
                (from, length, into) -> in.compressByteArray(into, 0, into.length, from, 0, length),
                (from, length, into) -> out.decompressByteArray(into, 0, into.length, from, 0, length));
    }

    public static void main(String[] args) {
        LZ4Factory lz4 = LZ4Factory.fastestInstance();
        ZstdCompressor javaIn = new ZstdCompressor();
        ZstdDecompressor javaOut = new ZstdDecompressor();
        List<Codec> codecs = List.of(
                new Codec(
                        "LZ4",
                        (from, length, into) -> lz4.fastCompressor().compress(from, 0, length, into, 0, into.length),
                        (from, length, into) -> lz4.safeDecompressor().decompress(from, 0, length, into, 0, into.length)),
                zstd(1),
                zstd(-1),
                new Codec(
                        "zstd in Java",
                        (from, length, into) -> javaIn.compress(from, 0, length, into, 0, into.length),
                        (from, length, into) -> javaOut.decompress(from, 0, length, into, 0, into.length)));
        int changes = 150_000;
        for (int size : new int[] {1 << 10, 2 << 10, 4 << 10, 16 << 10, 1 << 20}) {
            List<byte[]> blocks = blocks(changes, size);
            for (Codec codec : codecs) {
                byte[] scratch = new byte[2 * size + 40_000];
                long compressing = Long.MAX_VALUE, expanding = Long.MAX_VALUE, bytes = 0;
                for (int round = 0; round < 3; round++) {
                    List<byte[]> small = new ArrayList<>();
                    long start = cpu();
                    for (byte[] block : blocks) {
                        small.add(Arrays.copyOf(scratch, codec.compress.run(block, block.length, scratch)));
                    }
                    long middle = cpu();
                    small.forEach(block -> codec.expand.run(block, block.length, scratch));
                    compressing = Math.min(compressing, middle - start);
                    expanding = Math.min(expanding, cpu() - middle);
                    bytes = small.stream().mapToLong(block -> block.length).sum();
                }
                System.out.printf(
                        "%4d KiB %-12s %3d of %d bytes, %4d ns to compress, %4d to expand%n",
                        size >> 10, codec.name, bytes / changes,
                        blocks.stream().mapToLong(block -> block.length).sum() / changes,
                        compressing / changes, expanding / changes);
            }
        }
    }

    /** Tidewell's two tables: three blocks of orders, then two of stock. */
    static List<byte[]> blocks(int changes, int size) {
        SplittableRandom random = new SplittableRandom(1);
        Values values = new Values();
        List<byte[]> blocks = new ArrayList<>();
        ByteWriter block = new ByteWriter();
        for (int i = 0; i < changes; i++) {
            boolean order = i < changes * 3 / 5;
            double sigma = order ? 0.7 : 0.4;
            double length = (order ? 250 : 125) * Math.exp(sigma * random.nextGaussian() - sigma * sigma / 2);
            byte[] value = values.body(Values.id(i * 7L, i % 3), (int) Math.max(70, Math.min(length, 8192)), random);
            ChangeFormat.write(block, Bytes.utf8("k%08x-%04d".formatted(i / 3, random.nextInt(1000))), Bytes.of(value), List.of());
            if (block.size() >= size || i == changes - 1) {
                blocks.add(block.toArray());
                block.clear();
            }
        }
        return blocks;
    }

    static long cpu() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
