package braid.http;

import braid.json.Json;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Bytes;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** A request's JSON object, whose fields are checked as they are taken. Nothing is converted or guessed. */
final class Body {
    private static final int BYTES = 1 << 20;

    /** Room for a commit of the most streams, which takes eight for each. */
    private static final int TOKENS = 40_000;

    /** About what a name, a value or a bracket takes once it is an object. */
    private static final int TOKEN_BYTES = 64;

    private final JsonNode object;

    /** Reads the body of a request, which may have only these fields. */
    Body(Exchange exchange, String... fields) {
        this(parse(exchange), fields);
    }

    private Body(JsonNode object, String... fields) {
        this.object = object;
        allow(fields);
    }

    /** Refuses any other field. */
    Body allow(String... fields) {
        String shape = "Send a JSON object with the fields " + String.join(", ", fields) + ".";
        if (!object.isObject()) {
            throw Exchange.invalid(shape);
        }
        object.fieldNames().forEachRemaining(name -> {
            if (!List.of(fields).contains(name)) {
                throw Exchange.invalid("There is no field \"" + name + "\". " + shape);
            }
        });
        return this;
    }

    List<Body> objects(String name, String... fields) {
        return field(name, JsonNode::isArray, "a list")
                .orElseThrow(() -> missing(name))
                .valueStream()
                .map(each -> new Body(each, fields))
                .toList();
    }

    String text(String name) {
        return optionalText(name).orElseThrow(() -> missing(name));
    }

    Optional<String> optionalText(String name) {
        return field(name, JsonNode::isTextual, "a string").map(JsonNode::asText);
    }

    int number(String name) {
        return optionalNumber(name).orElseThrow(() -> missing(name));
    }

    Optional<Integer> optionalNumber(String name) {
        return field(name, JsonNode::isInt, "a whole number").map(JsonNode::asInt);
    }

    Optional<Long> optionalLong(String name) {
        return field(name, node -> node.isInt() || node.isLong(), "a whole number")
                .map(JsonNode::asLong);
    }

    boolean flag(String name) {
        return optionalFlag(name).orElse(false);
    }

    Optional<Boolean> optionalFlag(String name) {
        return field(name, JsonNode::isBoolean, "true or false").map(JsonNode::asBoolean);
    }

    List<String> texts(String name) {
        return field(
                        name,
                        list -> list.isArray() && list.valueStream().allMatch(JsonNode::isTextual),
                        "a list of strings")
                .map(list -> list.valueStream().map(JsonNode::asText).toList())
                .orElse(List.of());
    }

    private Optional<JsonNode> field(String name, Predicate<JsonNode> fits, String expected) {
        Optional<JsonNode> value = Optional.ofNullable(object.get(name)).filter(node -> !node.isNull());
        if (value.isPresent() && !fits.test(value.get())) {
            throw Exchange.invalid("\"" + name + "\" must be " + expected + ".");
        }
        return value;
    }

    private static JsonNode parse(Exchange exchange) {
        Bytes body = exchange.body();
        if (body.length() > BYTES) {
            throw new BraidException(ErrorCode.TOO_LARGE, "This request's body may have " + BYTES + " bytes.");
        }
        String text = Json.text(body);
        try {
            exchange.countAsWork(2L * body.length() + (long) TOKEN_BYTES * tokensIn(text));
            return Json.mapper()
                    .reader()
                    .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .readTree(text);
        } catch (JsonProcessingException e) {
            throw Json.refusalOf(e, "Send one JSON object.");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int tokensIn(String text) throws IOException {
        int tokens = 0;
        try (JsonParser parser = Json.mapper().createParser(text)) {
            while (parser.nextToken() != null) {
                if (++tokens > TOKENS) {
                    throw new BraidException(
                            ErrorCode.TOO_LARGE,
                            "This request's body may have " + TOKENS + " names, values and brackets.");
                }
            }
        }
        return tokens;
    }

    private static BraidException missing(String name) {
        return Exchange.invalid("The field \"" + name + "\" is required.");
    }
}
