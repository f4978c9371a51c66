package braid.json;

import static java.util.Objects.requireNonNull;

import braid.model.BraidException;
import braid.model.ChangeFormat;
import braid.model.ErrorCode;
import braid.model.Header;
import braid.model.Limits;
import braid.wire.Bytes;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads one change, such as {@code {"key": "a", "value": "b"}}. It takes all that {@link ChangeWriter} prints, so what
 * is read from one table can be written to another.
 */
public final class ChangeParser {
    private static final String EXAMPLE = "{\"key\": \"order-17\", \"value\": \"placed\"}";

    private static final List<String> FIELDS =
            List.of("key", "value", "op", "headers", "key_base64", "value_base64", "position");

    /** What a reader is told besides. A write checks the table, and ignores the rest unless it is of a Kafka record. */
    private static final List<String> PRINTED_FIELDS = List.of(
            "table", "partition", "sequence", "stream", "time", "timestamp", "snapshot", "cursor", Salvaged.FIELD);

    /** A value is saved as it is written, also if a name repeats in it. */
    private static final JsonFactory FACTORY = Json.FACTORY
            .rebuild()
            .disable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private static final JsonFactory FACTORY_OF_SALVAGES = FACTORY.rebuild()
            .streamReadConstraints(FACTORY.streamReadConstraints()
                    .rebuild()
                    .maxStringLength(2 * Limits.NAMED_VALUE_BYTES)
                    .build())
            .build();

    private final String text;
    private final JsonParser parser;
    private final @Nullable String table;
    private final List<Header> headers = new ArrayList<>();
    private @Nullable Bytes key;
    private @Nullable Bytes value;
    private @Nullable Long timestamp;
    private @Nullable Salvaged salvaged;
    private @Nullable Bytes position;
    private int partition = -1;
    private boolean delete;
    private int headerCount;
    private int headerBytes;

    private ChangeParser(String text, JsonParser parser, @Nullable String table) {
        this.text = text;
        this.table = table;
        this.parser = parser;
    }

    /**
     * Returns the change, or throws a {@link BraidException} that says what is wrong with it.
     *
     * @param table the only table that the change may name, or null if it may name any
     */
    public static ChangeInput parse(String text, @Nullable String table) {
        try (JsonParser parser =
                (text.startsWith(Salvaged.START_OF_LINE) ? FACTORY_OF_SALVAGES : FACTORY).createParser(text)) {
            return new ChangeParser(text, parser, table).read();
        } catch (JsonProcessingException e) {
            throw Json.refusalOf(e, "Write one object a line, like " + EXAMPLE + ".");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ChangeInput read() throws IOException {
        if (parser.nextToken() == JsonToken.START_ARRAY) {
            throw invalid("This is a list. Write one object a line, as jq -c '.[]' does.");
        } else if (!parser.isExpectedStartObjectToken()) {
            throw invalid("Expected one object a line, like " + EXAMPLE + ".");
        }
        Set<String> seen = new HashSet<>();
        for (String name = nextName(seen); name != null; name = nextName(seen)) {
            if (!FIELDS.contains(name) && !PRINTED_FIELDS.contains(name)) {
                throw invalid("There is no field \"" + name + "\". The fields are " + String.join(", ", FIELDS) + ".");
            }
            if (parser.nextToken() != JsonToken.VALUE_NULL) {
                readField(name);
            }
        }
        if (parser.nextToken() != null) {
            throw invalid("More follows the object. Put each change on a line of its own, which ends in LF or CRLF.");
        }
        if (key == null && (timestamp == null || partition < 0 || !seen.contains("key"))) {
            throw invalid("There is no \"key\", or it is null. Only Kafka records, and copies of them, may lack one.");
        }
        if (delete && value != null) {
            throw invalid("A delete has no \"value\". Remove it, or the \"op\".");
        }
        if (!delete && value == null) {
            throw invalid("There is no \"value\". Give one, or \"op\": \"delete\" to delete the key.");
        }
        ChangeInput change = toChange();
        ChangeInput whole = salvaged == null ? change : withId(salvaged);
        return position == null ? whole : new ChangeInput(whole.encoded(), whole.salvaged(), position);
    }

    /** The change itself is known to be within the limits. */
    private ChangeInput withId(Salvaged origin) {
        try {
            addHeader(Salvaged.HEADER, Bytes.utf8(origin.id()));
            return new ChangeInput(toChange().encoded(), origin);
        } catch (BraidException pastLimit) {
            throw new BraidException(
                    pastLimit.code(),
                    ("%s The header %s takes it past that limit. Move the line to a file of its own, remove its field \"%s\", and put"
                                    + " it once. It is then saved over any newer value.")
                            .formatted(pastLimit.getMessage(), Salvaged.HEADER, Salvaged.FIELD));
        }
    }

    private ChangeInput toChange() {
        return timestamp == null
                ? new ChangeInput(
                        requireNonNull(key),
                        value,
                        headers,
                        salvaged == null ? Limits.VALUE_BYTES : Limits.NAMED_VALUE_BYTES)
                : ChangeInput.ofRecord(key, partition, value, headers, timestamp);
    }

    private @Nullable String nextName(Set<String> seen) throws IOException {
        String name = parser.nextFieldName();
        if (name != null && !seen.add(name)) {
            throw invalid("Duplicate field \"" + name + "\". Give each once, and a header's values as a list.");
        }
        return name;
    }

    private void readField(String name) throws IOException {
        switch (name) {
            case "key" -> key = once("key", key, content());
            case "key_base64" -> key = once("key", key, base64(name));
            case "value" -> value = once("value", value, content());
            case "value_base64" -> value = once("value", value, base64(name));
            case "op" -> delete = isDelete(parser.getText());
            case "position" -> position = content();
            case "headers" -> readHeaders();
            case "table" -> checkTable();
            case Salvaged.FIELD -> salvaged = Salvaged.parse(parser.getText());
            default -> readPrinted(name);
        }
    }

    private void checkTable() throws IOException {
        if (table != null && !table.equals(parser.getText())) {
            throw invalid(
                    "Its \"table\" is not '" + table + "'. Send each change to its own table, or copy them all into"
                            + " this one with --ignore-table (over HTTP, ignore_table=true).");
        }
        skipChildren();
    }

    private void readPrinted(String name) throws IOException {
        if (!parser.isExpectedNumberIntToken()) {
            skipChildren();
        } else if (name.equals("timestamp")) {
            timestamp = parser.getLongValue();
        } else if (name.equals("partition") && parser.getNumberType() == JsonParser.NumberType.INT) {
            partition = parser.getIntValue();
        }
    }

    private void readHeaders() throws IOException {
        if (parser.isExpectedStartArrayToken()) {
            readHeaderPairs();
            return;
        } else if (!parser.isExpectedStartObjectToken()) {
            throw badHeaders();
        }
        Set<String> seen = new HashSet<>();
        for (String name = nextName(seen); name != null; name = nextName(seen)) {
            if (parser.nextToken() == JsonToken.START_ARRAY) {
                if (parser.nextToken() == JsonToken.END_ARRAY) {
                    countHeader(name, null); // It has no values, but its name is remembered.
                }
                for (; parser.currentToken() != JsonToken.END_ARRAY; parser.nextToken()) {
                    readHeader(name);
                }
            } else {
                readHeader(name);
            }
        }
    }

    /** Unlike an object, pairs keep the order among all names. */
    private void readHeaderPairs() throws IOException {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            String name = parser.isExpectedStartArrayToken() ? parser.nextTextValue() : null;
            if (name == null) {
                throw badHeaders();
            }
            parser.nextToken();
            readHeader(name);
            if (parser.nextToken() != JsonToken.END_ARRAY) {
                throw badHeaders();
            }
        }
    }

    private static BraidException badHeaders() {
        return invalid(
                "\"headers\" must be an object, like {\"trace\": \"a1\"}, or pairs, like [[\"trace\", \"a1\"]].");
    }

    private void readHeader(String name) throws IOException {
        if (parser.currentToken().isScalarValue()) {
            addHeader(name, parser.currentToken() == JsonToken.VALUE_NULL ? null : content());
            return;
        }
        if (parser.isExpectedStartObjectToken() && "base64".equals(parser.nextFieldName())) {
            parser.nextToken();
            addHeader(name, base64(name));
            if (parser.nextToken() == JsonToken.END_OBJECT) {
                return;
            }
        }
        throw invalid("The header \"" + name + "\" must be text, null, {\"base64\": \"...\"}, or a list of those.");
    }

    private void addHeader(String name, @Nullable Bytes content) {
        countHeader(name, content);
        headers.add(new Header(name, content));
    }

    /** Stops as soon as {@link ChangeFormat} is sure to refuse, before millions of headers are made. */
    private void countHeader(String name, @Nullable Bytes content) {
        ChangeFormat.checkHeaderCount(++headerCount);
        headerBytes += utf8(name).length() + (content == null ? 0 : content.length());
        if (headerBytes > Limits.CHANGE_BYTES) {
            throw tooLarge("The change", Limits.CHANGE_BYTES);
        }
    }

    /** Moves to the end of an object or a list. It stops early in an object that is over a value's limit. */
    private void skipChildren() throws IOException {
        long start = parser.currentTokenLocation().getCharOffset();
        int depth = parser.currentToken().isStructStart() ? 1 : 0;
        while (depth > 0) {
            JsonToken token = parser.nextToken();
            depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
            if (token == JsonToken.FIELD_NAME
                    && parser.currentLocation().getCharOffset() - start > Limits.VALUE_BYTES) {
                throw tooLarge("An object", Limits.VALUE_BYTES);
            }
        }
    }

    /** Returns a string's text, and any other JSON exactly as it was written, so that no number is rounded. */
    private Bytes content() throws IOException {
        if (parser.currentToken().isScalarValue()) {
            return utf8(parser.getText());
        }
        int start = (int) parser.currentTokenLocation().getCharOffset();
        skipChildren();
        return utf8(text.substring(start, (int) parser.currentTokenLocation().getCharOffset() + 1));
    }

    private Bytes base64(String field) throws IOException {
        try {
            if (parser.currentToken() == JsonToken.VALUE_STRING) {
                return Bytes.of(Base64.getDecoder().decode(parser.getText()));
            }
        } catch (IllegalArgumentException e) {
            throw invalid("\"" + field + "\" is not base64: " + e.getMessage() + ".");
        }
        throw invalid("\"" + field + "\" must be a string of base64.");
    }

    private static Bytes utf8(String string) {
        Bytes bytes = Bytes.utf8(string);
        if (bytes.text().equals(string)) {
            return bytes;
        }
        throw invalid("A \\u escape is half of a surrogate pair, which is not text. Send such bytes as base64.");
    }

    private static Bytes once(String field, @Nullable Bytes earlier, Bytes bytes) {
        if (earlier != null) {
            throw invalid("Give \"" + field + "\" or \"" + field + "_base64\", not both.");
        }
        return bytes;
    }

    private static boolean isDelete(String op) {
        if (!op.equals("put") && !op.equals("delete")) {
            throw invalid("\"op\" must be \"put\" or \"delete\", not \"" + op + "\".");
        }
        return op.equals("delete");
    }

    private static BraidException tooLarge(String what, int limit) {
        return new BraidException(ErrorCode.TOO_LARGE, what + " is too long; the limit is " + limit + " bytes.");
    }

    private static BraidException invalid(String message) {
        return new BraidException(ErrorCode.INVALID_ARGUMENT, message);
    }
}
