package braid.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import com.fasterxml.jackson.core.JsonParser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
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

    /** Reads a text that is in memory. It may also be one change that is spread over several lines. */
    public static List<ChangeInput> readAll(Bytes text, int most) throws IOException {
        if (isOneDocument(text)) {
            return List.of(ChangeParser.parse(decode(text)));
        }
        ChangeLines lines = new ChangeLines(new ByteArrayInputStream(text.array(), text.offset(), text.length()));
        List<ChangeInput> changes = new ArrayList<>();
        for (ChangeInput change = lines.next(); change != null; change = lines.next()) {
            if (changes.size() == most) {
                throw new BraidException(ErrorCode.TOO_LARGE, "Send at most " + most + " changes at once.");
            }
            changes.add(change);
        }
        return changes;
    }

    /** Returns the next change, or null at the end. A bad line throws a {@link BraidException} with its number. */
    public @Nullable ChangeInput next() throws IOException {
        try {
            while (readLine()) {
                String text = decode(line.view());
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

    private static boolean isOneDocument(Bytes text) {
        try (JsonParser parser = Json.FACTORY.createParser(text.array(), text.offset(), text.length())) {
            return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
        } catch (IOException notEvenThat) {
            return false;
        }
    }

    private static String decode(Bytes bytes) {
        try {
            String text = UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(bytes.array(), bytes.offset(), bytes.length()))
                    .toString();
            return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
        } catch (CharacterCodingException e) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT, "Not UTF-8 text. Save it as UTF-8, or put bytes in \"value_base64\".");
        }
    }
}
