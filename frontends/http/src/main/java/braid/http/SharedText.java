package braid.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.jspecify.annotations.Nullable;

/** A part of an answer, which many answers of one loop may share. It is compressed at most once. */
final class SharedText {
    private static final int DEFLATER_BUFFER_BYTES = 8 << 10;

    final byte[] plain;
    private byte @Nullable [] deflated;

    SharedText(byte[] plain) {
        this.plain = plain;
    }

    static SharedText of(String text) {
        return new SharedText(text.getBytes(UTF_8));
    }

    /** Returns deflate blocks that refer to nothing before them and end on a byte, so that they can follow any others. */
    byte[] deflated(Deflater deflater) throws IOException {
        if (deflated == null) {
            ByteArrayOutputStream blocks = new ByteArrayOutputStream(plain.length / 2);
            deflater.reset();
            DeflaterOutputStream out = new DeflaterOutputStream(blocks, deflater, DEFLATER_BUFFER_BYTES, true);
            out.write(plain);
            out.flush();
            deflated = blocks.toByteArray();
        }
        return deflated;
    }
}
