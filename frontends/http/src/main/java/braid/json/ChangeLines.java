package braid.json;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.model.Table;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import com.fasterxml.jackson.core.JsonParser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads changes, one a line. Lines are cut before they are decoded, so that their length has a bound in bytes. */
public final class ChangeLines {
    /** Room for the largest change with every byte escaped. */
    static final int LINE_BYTES = 8 * Limits.VALUE_BYTES;

    /** What the changes of one text may take once they are encoded, where a header's name is repeated with each value. */
    private static final int ENCODED_BYTES = 16 << 20;

    private final InputStream in;
    private final @Nullable String table;
    private final byte[] buffer = new byte[16 << 10];
    private final ByteWriter line = new ByteWriter();
    private @Nullable Table pinned;
    private boolean positioned;
    private int position;
    private int limit;
    private long number;

    /** Refuses a line that names another table than this one, unless that is null. */
    public ChangeLines(InputStream in, @Nullable String table) {
        this.table = table;
        this.in = in;
    }

    /** Reads a text that is in memory. It may also be one change that is spread over several lines. Salvaged changes are refused. */
    public static List<ChangeInput> readAll(Bytes text, @Nullable String table, int most) throws IOException {
        return readAll(text, table, most, false);
    }

    /** Does the same. Either every change has a position, or none. */
    public static List<ChangeInput> readAll(Bytes text, @Nullable String table, int most, boolean positioned)
            throws IOException {
        if (isOneDocument(text)) {
            return List.of(unlessSalvaged(parse(Json.text(text), table, positioned)));
        }
        ChangeLines lines =
                new ChangeLines(new ByteArrayInputStream(text.array(), text.offset(), text.length()), table);
        lines.positioned = positioned;
        List<ChangeInput> changes = new ArrayList<>();
        int bytes = 0;
        for (ChangeInput change = lines.next(); change != null; change = lines.next()) {
            bytes += change.bytes();
            if (changes.size() == most || bytes > ENCODED_BYTES) {
                throw new BraidException(
                        ErrorCode.TOO_LARGE,
                        "Send at most " + most + " changes at once, with " + ENCODED_BYTES
                                + " bytes of keys, values and headers.");
            }
            changes.add(unlessSalvaged(change));
        }
        return changes;
    }

    /** Returns the next change, or null at the end. A bad line throws a {@link BraidException} with its number. */
    public @Nullable ChangeInput next() throws IOException {
        try {
            while (readLine()) {
                String text = Json.text(line.view());
                if (!text.isBlank()) {
                    ChangeInput change = parse(text, table, positioned);
                    if (pinned != null) {
                        var unused = pinned.partitionOf(change.decode());
                    }
                    return change;
                }
            }
            return null;
        } catch (BraidException bad) {
            throw new BraidException(bad.code(), "Line " + number + ": " + bad.getMessage());
        }
    }

    /** Makes a line bad if this table has no partition for it. */
    public ChangeLines placedIn(Table target) {
        pinned = target.pinned() ? target : null;
        return this;
    }

    private static ChangeInput parse(String text, @Nullable String table, boolean positioned) {
        ChangeInput change = ChangeParser.parse(text, table);
        if (positioned != (change.position() != null)) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    positioned
                            ? "A named writer's change needs a \"position\"."
                            : "Only a named writer's change has a \"position\".");
        }
        return change;
    }

    private static ChangeInput unlessSalvaged(ChangeInput change) {
        if (change.salvaged() != null) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Save salvaged changes with 'braid put --file', which first compares them with the table.");
        }
        return change;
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
            if (line.size() > LINE_BYTES && !isLongSalvage()) {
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

    private boolean isLongSalvage() {
        return line.size() <= 8 * Limits.NAMED_VALUE_BYTES
                && line.view().startsWith(Bytes.utf8(Salvaged.START_OF_LINE));
    }

    private boolean fill() throws IOException {
        position = 0;
        limit = in.read(buffer);
        return limit > 0;
    }

    private static boolean isOneDocument(Bytes text) {
        if (text.length() > LINE_BYTES) {
            return false;
        }
        InputStream in = new ByteArrayInputStream(text.array(), text.offset(), text.length());
        try (JsonParser parser = Json.FACTORY.createParser(in)) {
            parser.disable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION); // It would remember every name.
            return parser.nextToken() != null && parser.skipChildren().nextToken() == null;
        } catch (IOException notEvenThat) {
            return false;
        }
    }
}
