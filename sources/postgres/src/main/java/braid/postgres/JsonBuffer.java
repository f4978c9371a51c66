package braid.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;

/**
 * Puts JSON together from parts that were encoded earlier, which is several times as fast as a generator. All that needs escaping or
 * converting still goes through one, so a key's bytes stay what they have always been.
 */
final class JsonBuffer {
    private static final JsonFactory JSON = new JsonFactory().setRootValueSeparator(null);

    /** No more is kept between two changes. */
    private static final int USUAL_BYTES = 16 << 10;

    private final Sink sink = new Sink();
    private final JsonGenerator generator;

    JsonBuffer() {
        try {
            generator = JSON.createGenerator(sink);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    JsonBuffer add(byte[] json) {
        sink.write(json, 0, json.length);
        return this;
    }

    JsonBuffer add(String json) {
        return add(json.getBytes(UTF_8));
    }

    JsonBuffer add(char punctuation) {
        sink.write(punctuation);
        return this;
    }

    JsonBuffer addString(String text) {
        return addValue(text, ValueFormat.TEXT);
    }

    @SuppressWarnings("ReferenceEquality") // The formats are constants.
    JsonBuffer addValue(String text, ValueFormat format) {
        if (format == ValueFormat.INTEGER) {
            return add(text);
        } else if (format == ValueFormat.TEXT && text.length() < USUAL_BYTES) {
            byte[] bytes = text.getBytes(UTF_8);
            if (isPlainAscii(bytes)) {
                return add('"').add(bytes).add('"');
            }
        }
        try {
            format.write(text, generator);
            generator.flush();
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns what was added, and begins anew. */
    byte[] take() {
        return sink.take();
    }

    private static boolean isPlainAscii(byte[] text) {
        for (byte next : text) {
            if (next < ' ' || next == '"' || next == '\\') {
                return false;
            }
        }
        return true;
    }

    /** It takes no lock. */
    @SuppressWarnings("UnsynchronizedOverridesSynchronized")
    private static final class Sink extends ByteArrayOutputStream {
        @Override
        public void write(int next) {
            makeRoom(1);
            buf[count++] = (byte) next;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            makeRoom(length);
            System.arraycopy(bytes, offset, buf, count, length);
            count += length;
        }

        byte[] take() {
            byte[] all = Arrays.copyOf(buf, count);
            count = 0;
            if (buf.length > USUAL_BYTES) {
                buf = new byte[USUAL_BYTES];
            }
            return all;
        }

        private void makeRoom(int more) {
            if (count + more > buf.length) {
                buf = Arrays.copyOf(buf, Math.max(2 * buf.length, count + more));
            }
        }
    }
}
