package braid.json;

import braid.model.BraidException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;

/** JSON for everything but changes, which are too many to go through reflection. */
public final class Json {
    static final JsonFactory FACTORY = new JsonFactoryBuilder()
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

    /** Returns what a parser found wrong, without its advice to programmers. */
    public static String explain(JsonProcessingException failure) {
        return failure.getOriginalMessage()
                .replaceFirst("(?s)( \\((start marker|for \\w+ starting) at |: enable `|\\n).*", "");
    }
}
