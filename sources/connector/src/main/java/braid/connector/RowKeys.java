package braid.connector;

import braid.postgres.CapturedChange;
import braid.postgres.Table;
import braid.wire.Bytes;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Reads a key that somebody has typed as the key of a row in one of the database's tables. Types are known by their fixed OIDs. */
final class RowKeys {
    private static final ObjectReader EXACT = Json.MAPPER
            .reader()
            .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

    private static final Set<Long> SMALL_INTEGERS = Set.of(21L, 23L);
    private static final long BIGINT = 20;
    private static final Set<Long> TIMESTAMPS = Set.of(1114L, 1184L);

    /** These are strings in a key, which PostgreSQL takes as they are: name, text, char, varchar, date, the timestamps, numeric and uuid. */
    private static final Set<Long> STRINGS = Set.of(19L, 25L, 1042L, 1043L, 1082L, 1114L, 1184L, 1700L, 2950L);

    private RowKeys() {}

    /** Returns the key with the source's spaces, order and quotes, or nothing if it names no row that the table could have. */
    static Optional<ObjectNode> parse(Table table, Bytes typed) {
        JsonNode given = jsonOf(typed);
        if (given.size() != table.key().size() || !table.key().stream().allMatch(given::hasNonNull)) {
            return Optional.empty();
        }
        ObjectNode key = Json.object();
        for (String column : table.key()) {
            JsonNode value = given.get(column);
            long type = typeOf(table, column);
            if (isInteger(type) && !value.asText().matches("-?[0-9]{1,19}")) {
                return Optional.empty();
            } else if (SMALL_INTEGERS.contains(type)) {
                key.put(column, new BigInteger(value.asText()));
            } else if ((type == BIGINT || STRINGS.contains(type)) && value.isValueNode()) {
                key.put(column, textOf(value));
            } else {
                key.set(column, value);
            }
        }
        return Optional.of(key);
    }

    /** Returns the values by which to look a parsed key up, or none if its JSON is not sure to be what PostgreSQL takes. */
    static List<String> valuesOf(Table table, ObjectNode key) {
        boolean arePlain = table.key().stream()
                .map(column -> typeOf(table, column))
                .allMatch(type -> isInteger(type) || STRINGS.contains(type));
        return arePlain
                ? table.key().stream()
                        .map(column -> printed(key.get(column).asText(), typeOf(table, column)))
                        .toList()
                : List.of();
    }

    /** The capture knows a row that it has read by the text which PostgreSQL prints. */
    private static String printed(String value, long type) {
        return TIMESTAMPS.contains(type) ? value.replace('T', ' ').replace("Z", "+00") : value;
    }

    /** PostgreSQL prints a numeric without an exponent, and no key is longer than this. */
    static String textOf(JsonNode value) {
        return value.isBigDecimal() && Math.abs((long) value.decimalValue().scale()) <= CapturedChange.MOST_KEY_BYTES
                ? value.decimalValue().toPlainString()
                : value.asText();
    }

    private static boolean isInteger(long type) {
        return type == BIGINT || SMALL_INTEGERS.contains(type);
    }

    static long typeOf(Table table, String name) {
        return table.columns().stream()
                .filter(column -> column.name().equals(name))
                .mapToLong(Table.Column::typeOid)
                .findAny()
                .orElse(0);
    }

    static JsonNode jsonOf(Bytes typed) {
        try {
            return EXACT.readTree(typed.array(), typed.offset(), typed.length());
        } catch (IOException noJson) {
            return Json.MAPPER.missingNode();
        }
    }
}
