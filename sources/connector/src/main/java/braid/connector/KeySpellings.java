package braid.connector;

import braid.postgres.Table;
import braid.wire.Bytes;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Lists the keys under which a source may have written one row. Whether a number has quotes depends on its column's type, and the
 * source knows only today's. Of a table that it no longer follows, it does not know the order of the key's columns either.
 */
final class KeySpellings {
    /** Each spelling is an erasure of its own, and these keep them to at most 48 for each definition. */
    private static final int MOST_NUMBERS = 5;

    private static final int MOST_SHUFFLED_COLUMNS = 3;

    private static final Pattern NUMBER = Pattern.compile("-?(0|[1-9][0-9]*)(\\.[0-9]+)?");

    private KeySpellings() {}

    /** Takes the definitions that the source has of the table. */
    static List<Bytes> of(Bytes typed, List<Table> tables) {
        List<ObjectNode> defined = tables.stream()
                .flatMap(table ->
                        RowKeys.parse(table, typed).stream().flatMap(key -> withAndWithoutQuotes(key, table.key())))
                .toList();
        return (defined.isEmpty() ? guessed(RowKeys.jsonOf(typed)) : defined.stream())
                .map(Json::write)
                .distinct()
                .toList();
    }

    private static Stream<ObjectNode> guessed(JsonNode typed) {
        if (!typed.isObject()) {
            return Stream.empty();
        }
        List<String> columns =
                typed.properties().stream().map(column -> column.getKey()).toList();
        return (columns.size() <= MOST_SHUFFLED_COLUMNS ? ordersOf(columns) : Stream.of(columns)).flatMap(order -> {
            ObjectNode key = Json.object();
            order.forEach(column -> key.set(column, typed.get(column)));
            return withAndWithoutQuotes(key, order);
        });
    }

    private static Stream<List<String>> ordersOf(List<String> columns) {
        return columns.size() <= 1
                ? Stream.of(columns)
                : columns.stream()
                        .flatMap(first -> ordersOf(columns.stream()
                                        .filter(other -> !other.equals(first))
                                        .toList())
                                .map(rest -> Stream.concat(Stream.of(first), rest.stream())
                                        .toList()));
    }

    private static Stream<ObjectNode> withAndWithoutQuotes(ObjectNode key, List<String> columns) {
        List<String> numbers = columns.stream()
                .filter(column ->
                        NUMBER.matcher(RowKeys.textOf(key.get(column))).matches())
                .limit(MOST_NUMBERS)
                .toList();
        Stream<ObjectNode> keys = Stream.of(key);
        for (String column : numbers) {
            String number = RowKeys.textOf(key.get(column));
            keys = keys.flatMap(each -> Stream.of(
                    each.deepCopy().put(column, number), each.deepCopy().putRawValue(column, new RawValue(number))));
        }
        return keys;
    }
}
