package braid.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.wire.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import org.jspecify.annotations.Nullable;

/** Reads changes, one a line. Lines are cut before they are decoded, so that their length has a bound in bytes. */
public final class ChangeLines {
    /** Room for the largest change with every byte escaped. */
    static final int LINE_BYTES = 8 * Limits.VALUE_BYTES;

    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private final InputStream in;
    private final byte[] buffer = new byte[16 << 10];
    private final ByteWriter line = new ByteWriter();
    private int position;
    private int limit;
    private long number;

    public ChangeLines(InputStream in) {
        this.in = in;
    }

    /** Returns the next change, or null at the end. A bad line throws a {@link BraidException} with its number. */
    public @Nullable ChangeInput next() throws IOException {
        try {
            while (readLine()) {
                String text = decodeLine();
                if (!text.isBlank()) {
                    return ChangeParser.parse(text);
                }
            }
            return null;
        } catch (BraidException bad) {
            throw new BraidException(bad.code(), "Line " + number + ": " + bad.getMessage());
        }
    }

    private boolean readLine() throws IOException {
        number++;
        line.clear();
        while (position < limit || fill()) {
            int start = position;
            while (position < limit && buffer[position] != '\n') {
                position++;
            }
            line.writeRaw(buffer, start, position - start);
            if (line.size() > LINE_BYTES) {
                throw new BraidException(
                        ErrorCode.TOO_LARGE,
                        "The line is longer than " + LINE_BYTES + " bytes. A value may have " + Limits.VALUE_BYTES
                                + ".");
            }
            if (position < limit) {
                position++;
                return true;
            }
        }
        return line.size() > 0;
    }

    private boolean fill() throws IOException {
        position = 0;
        limit = in.read(buffer);
        return limit > 0;
    }

    private String decodeLine() {
        try {
            String text = UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(line.view().array(), 0, line.size()))
                    .toString();
            return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
        } catch (CharacterCodingException e) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT, "Not UTF-8 text. Save it as UTF-8, or put bytes in \"value_base64\".");
        }
    }
}
