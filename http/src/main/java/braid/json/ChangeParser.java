package braid.json;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Header;
import braid.wire.Bytes;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one change, such as {@code {"key": "a", "value": "b"}}. It takes all that {@link ChangeWriter} prints, so what
 * is read from one table can be written to another.
 */
public final class ChangeParser {
    private static final String EXAMPLE = "{\"key\": \"order-17\", \"value\": \"placed\"}";

    private final String text;
    private final JsonParser parser;
    private final List<Header> headers = new ArrayList<>();
    private @Nullable Bytes key;
    private @Nullable Bytes value;
    private boolean delete;

    private ChangeParser(String text, JsonParser parser) {
        this.text = text;
        this.parser = parser;
    }

    /** Returns the change, or throws a {@link BraidException} that says what is wrong with it. */
    public static ChangeInput parse(String text) {
        try (JsonParser parser = Json.FACTORY.createParser(text)) {
            return new ChangeParser(text, parser).read();
        } catch (JsonProcessingException e) {
            throw invalid("Not valid JSON (" + Json.explain(e) + "). Write one object a line, like " + EXAMPLE + ".");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ChangeInput read() throws IOException {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            throw invalid("Expected one object a line, like " + EXAMPLE + ".");
        }
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            if (parser.nextToken() != JsonToken.VALUE_NULL) {
                readField(name);
            }
        }
        if (parser.nextToken() != null) {
            throw invalid("More follows the object. Put each change on a line of its own.");
        }
        if (key == null) {
            throw invalid("There is no \"key\". Every change needs one.");
        }
        if (delete && value != null) {
            throw invalid("A delete has no \"value\". Remove it, or the \"op\".");
        }
        if (!delete && value == null) {
            throw invalid("There is no \"value\". Give one, or \"op\": \"delete\" to delete the key.");
        }
        return new ChangeInput(key, value, headers);
    }

    private void readField(String name) throws IOException {
        switch (name) {
            case "key" -> key = once("key", key, content());
            case "key_base64" -> key = once("key", key, base64(name));
            case "value" -> value = once("value", value, content());
            case "value_base64" -> value = once("value", value, base64(name));
            case "op" -> delete = isDelete(parser.getText());
            case "headers" -> readHeaders();
            case "table", "partition", "sequence", "stream", "time", "cursor" -> parser.skipChildren();
            default ->
                throw invalid("There is no field \"" + name
                        + "\". The fields are key, value, op, headers, key_base64 and value_base64.");
        }
    }

    private void readHeaders() throws IOException {
        if (!parser.isExpectedStartObjectToken()) {
            throw invalid("\"headers\" must be an object, like {\"trace\": \"a1\"}.");
        }
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            if (parser.nextToken() == JsonToken.START_ARRAY) {
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    readHeader(name);
                }
            } else {
                readHeader(name);
            }
        }
    }

    private void readHeader(String name) throws IOException {
        String checkedName = utf8(name).text();
        if (parser.currentToken().isScalarValue() && parser.currentToken() != JsonToken.VALUE_NULL) {
            headers.add(new Header(checkedName, content()));
            return;
        }
        if (parser.isExpectedStartObjectToken() && "base64".equals(parser.nextFieldName())) {
            parser.nextToken();
            headers.add(new Header(checkedName, base64(name)));
            if (parser.nextToken() == JsonToken.END_OBJECT) {
                return;
            }
        }
        throw invalid("The header \"" + name + "\" must be text, {\"base64\": \"...\"}, or a list of those.");
    }

    /** Returns a string's text, and any other JSON exactly as it was written, so that no number is rounded. */
    private Bytes content() throws IOException {
        if (parser.currentToken().isScalarValue()) {
            return utf8(parser.getText());
        }
        int start = (int) parser.currentTokenLocation().getCharOffset();
        parser.skipChildren();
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

    private static BraidException invalid(String message) {
        return new BraidException(ErrorCode.INVALID_ARGUMENT, message);
    }
}
