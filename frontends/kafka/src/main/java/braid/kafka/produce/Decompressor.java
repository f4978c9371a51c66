package braid.kafka.produce;

import braid.wire.ByteReader;
import braid.wire.Bytes;
import braid.wire.MalformedException;
import io.airlift.compress.MalformedInputException;
import io.airlift.compress.snappy.SnappyDecompressor;
import io.airlift.compress.zstd.ZstdDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import org.apache.kafka.common.compress.Lz4BlockInputStream;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Decompresses the records of a batch into one buffer of a fixed size, so no length that a batch declares is ever
 * allocated. Kafka's own snappy and zstd streams do allocate such lengths, and need native code from the temporary
 * folder, which many hosts forbid to run.
 */
final class Decompressor {
    /** The Java client sends snappy as blocks after this and two version numbers. librdkafka sends one bare block. */
    private static final Bytes SNAPPY_MAGIC = Bytes.of(new byte[] {(byte) 0x82, 'S', 'N', 'A', 'P', 'P', 'Y', 0});

    /** A zstd frame has four bytes of magic, its flags, and without this flag the size of its window (RFC 8878). */
    private static final int ZSTD_SINGLE_SEGMENT = 0x20;

    private static final int ZSTD_FLAGS_AT = 4;
    private static final int ZSTD_WINDOW_AT = 5;
    private static final int ZSTD_WINDOW_OF_8_MIB = 13 << 3;

    private final byte[] buffer;
    private final BufferSupplier lz4Buffers = BufferSupplier.create(); // LZ4 has four sizes of block, up to 4 MiB.
    private final SnappyDecompressor snappy = new SnappyDecompressor();
    private ZstdDecompressor zstd = new ZstdDecompressor();

    Decompressor(int maxBytes) {
        buffer = new byte[maxBytes];
    }

    /** Returns bytes that last until the next call, or nothing if they do not fit. Throws {@link MalformedException}. */
    Optional<Bytes> decompress(CompressionType codec, Bytes in) {
        try {
            return switch (codec) {
                case NONE -> Optional.of(in);
                case GZIP -> drain(new GZIPInputStream(new ByteArrayInputStream(in.array(), in.offset(), in.length())));
                case LZ4 -> drain(new Lz4BlockInputStream(wrap(in), lz4Buffers, false));
                case SNAPPY -> snappy(in);
                case ZSTD -> zstd(in);
            };
        } catch (IOException | RuntimeException e) { // The libraries throw many kinds for bad input.
            throw new MalformedException("It is not valid " + codec.name + ": " + e.getMessage(), e);
        }
    }

    private Optional<Bytes> drain(InputStream stream) throws IOException {
        try (stream) {
            int length = stream.readNBytes(buffer, 0, buffer.length);
            return stream.read() < 0 ? filled(length) : Optional.empty();
        }
    }

    private Optional<Bytes> snappy(Bytes in) {
        ByteReader blocks = in.reader();
        boolean framed = in.startsWith(SNAPPY_MAGIC);
        blocks.skip(framed ? SNAPPY_MAGIC.length() + 2 * Integer.BYTES : 0);
        int length = 0;
        while (blocks.hasRemaining()) {
            Bytes block = blocks.readRaw(framed ? (int) blocks.readFixed(Integer.BYTES) : blocks.remaining());
            int room = buffer.length - length;
            if (block.reader().readVarint() > room) {
                return Optional.empty();
            }
            length += snappy.decompress(block.array(), block.offset(), block.length(), buffer, length, room);
        }
        return filled(length);
    }

    private Optional<Bytes> zstd(Bytes in) {
        Bytes frame = withSmallWindow(in);
        try {
            return filled(zstd.decompress(frame.array(), frame.offset(), frame.length(), buffer, 0, buffer.length));
        } catch (RuntimeException e) {
            zstd = new ZstdDecompressor(); // A table that was read in part must not serve the next batch.
            if (e instanceof MalformedInputException && e.toString().contains("Output buffer too small")) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** The highest levels declare a window that the library refuses. It needs none, as all output is in one buffer. */
    private static Bytes withSmallWindow(Bytes frame) {
        ByteReader header = frame.reader();
        header.skip(ZSTD_FLAGS_AT);
        if ((header.readByte() & ZSTD_SINGLE_SEGMENT) != 0 || header.readByte() <= ZSTD_WINDOW_OF_8_MIB) {
            return frame;
        }
        byte[] copy = frame.copy();
        copy[ZSTD_WINDOW_AT] = ZSTD_WINDOW_OF_8_MIB;
        return Bytes.of(copy);
    }

    private static ByteBuffer wrap(Bytes bytes) {
        return ByteBuffer.wrap(bytes.array(), bytes.offset(), bytes.length());
    }

    private Optional<Bytes> filled(int length) {
        return Optional.of(new Bytes(buffer, 0, length));
    }
}
