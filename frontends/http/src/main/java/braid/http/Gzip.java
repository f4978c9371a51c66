package braid.http;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.Deflater;

/**
 * One answer's gzip frame (RFC 1952) around texts that were compressed on their own. A compressor for each answer would
 * repeat the work for every reader, and hold 256 KiB for each.
 */
final class Gzip {
    private static final Pattern ACCEPTED = Pattern.compile("(?i)(^|,)\\s*gzip\\s*(,|$|;\\s*q=(1|0\\.0*[1-9]))");
    private static final byte[] HEADER = {0x1f, (byte) 0x8b, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, (byte) 0xff};
    private static final byte[] EMPTY_LAST_BLOCK = {3, 0};

    private final Deflater deflater;
    private final CRC32 checksum = new CRC32();
    private int length;
    private boolean begun;

    Gzip(Deflater deflater) {
        this.deflater = deflater;
    }

    static boolean isIn(String acceptEncoding) {
        return ACCEPTED.matcher(acceptEncoding).find();
    }

    /** Returns the next bytes of the answer. A reader can expand all of them at once. */
    List<byte[]> encode(List<SharedText> texts, boolean last) throws IOException {
        List<byte[]> parts = new ArrayList<>(begun ? List.of() : List.of(HEADER));
        begun = true;
        for (SharedText text : texts) {
            checksum.update(text.plain);
            length += text.plain.length; // The format keeps it modulo 2^32.
            parts.add(text.deflated(deflater));
        }
        if (last) {
            ByteBuffer trailer = ByteBuffer.allocate(2 * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            parts.add(EMPTY_LAST_BLOCK);
            parts.add(trailer.putInt((int) checksum.getValue()).putInt(length).array());
        }
        return parts;
    }
}
