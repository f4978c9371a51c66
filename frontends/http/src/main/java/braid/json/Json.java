package braid.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.wire.Bytes;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** JSON for everything but changes, which are too many to go through reflection. */
public final class Json {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    /** The longest that a number can be, and the deepest that lists and objects can nest. */
    private static final int DIGITS_AND_DEPTH = 1000;

    private static final int NAME_CHARS = 64 << 10;

    /** Room for the largest value in base64. */
    private static final int STRING_CHARS = 2 * Limits.VALUE_BYTES;

    static final JsonFactory FACTORY = new JsonFactoryBuilder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(DIGITS_AND_DEPTH)
                    .maxNumberLength(DIGITS_AND_DEPTH)
                    .maxNameLength(NAME_CHARS)
                    .maxStringLength(STRING_CHARS)
                    .build())
            // The table of known names would keep those of earlier requests for ever.
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
            .rootValueSeparator("")
            .build();

    /** Made on first use, because it takes longer than the rest of a short command. */
    private static final class Mapper {
        static final ObjectMapper INSTANCE =
                new ObjectMapper(FACTORY.copy()).setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
    }

    /** How an error is reported. */
    public record ErrorReply(Detail error) {
        public record Detail(String code, String message, boolean retryable, int retryAfterMs) {}

        public static ErrorReply of(BraidException error) {
            return new ErrorReply(
                    new Detail(error.code().name(), error.getMessage(), error.isRetryable(), error.retryAfterMillis()));
        }
    }

    private Json() {}

    public static ObjectMapper mapper() {
        return Mapper.INSTANCE;
    }

    /** Writes records, lists and maps on one line, with the names of record components in snake case. */
    public static String write(Object data) {
        try {
            return mapper().writeValueAsString(data);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(e);
        }
    }

    /** Returns the text of UTF-8 bytes, without the mark that Windows puts first. Other bytes are refused. */
    public static String text(Bytes bytes) {
        try {
            String text = UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(bytes.array(), bytes.offset(), bytes.length()))
                    .toString();
            return text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text;
        } catch (CharacterCodingException e) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Not UTF-8 text. Save it as UTF-8; a change's bytes can go in \"value_base64\".");
        }
    }

    /** Returns what a parser found wrong, without its advice to programmers. Bad syntax is followed by the remedy. */
    public static BraidException refusalOf(JsonProcessingException failure, String remedy) {
        String cause = failure.getOriginalMessage()
                .replaceFirst(
                        "(?s)( \\((start marker|for \\w+ starting) at |: enable `| \\(not recognized as one|\\n).*", "")
                .replaceFirst(", from `.*`", "");
        if (failure instanceof StreamConstraintsException) {
            return new BraidException(
                    ErrorCode.TOO_LARGE, cause + ". A value may have " + Limits.VALUE_BYTES + " bytes.");
        } else if (cause.contains("code 0)")) {
            return new BraidException(
                    ErrorCode.INVALID_ARGUMENT, "The text has a zero byte, as UTF-16 does. Save it as UTF-8.");
        }
        return new BraidException(ErrorCode.INVALID_ARGUMENT, "Not valid JSON (" + cause + "). " + remedy);
    }
}
