package braid.postgres;

import static braid.postgres.CapturedChange.Op.CREATE;
import static braid.postgres.CapturedChange.Op.READ;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatObject;

import braid.postgres.MemorySink.Saved;
import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Values are made in Java, so that what is expected of them owes nothing to the way PostgreSQL prints them. */
final class TypesTest extends SourceFixture {
    private static final int ROWS = 300;
    private static final Value NULL = new Value(null, JsonNode::isNull);

    private record Value(String literal, Predicate<JsonNode> matches) {}

    private record Type(String name, Supplier<Value> values) {}

    private final long seed = Long.getLong("seed", 1);
    private final Random random = new Random(seed);

    @Test
    void everyValueArrivesExactlyBothLiveAndCopied() throws Exception {
        List<Type> types = scalars().stream()
                .flatMap(type -> Stream.of(type, new Type(type.name + "[]", () -> array(type))))
                .toList();
        sql("create type mood as enum ('sad', 'NULL', 'a, b'); create domain amount as int;"
                + "create type pair as (a int, b text); create table things (id int primary key, "
                + IntStream.range(0, types.size())
                        .mapToObj(i -> "c" + i + " " + types.get(i).name)
                        .collect(joining(", "))
                + ")");
        postgres.execute("""
                alter role app set timezone = 'Asia/Kathmandu'; alter role app set datestyle = 'German';
                alter role app set bytea_output = escape; alter role app set extra_float_digits = -5;
                alter role app set intervalstyle = sql_standard""");
        follow();

        List<List<Value>> rows = insert(types);
        catchUp();
        capture.backfill("public.things").get();
        catchUp();

        List<Saved> changes = sink.changes("public.things", CREATE, READ);
        assertThat(changes).hasSize(2 * ROWS);
        for (Saved change : changes) {
            List<Value> row = rows.get(change.key().get("id").intValue());
            for (int i = 0; i < types.size(); i++) {
                assertThatObject(change.after().get("c" + i))
                        .as("seed %d, %s of the %s %s", seed, change.op(), types.get(i).name, row.get(i).literal)
                        .matches(row.get(i).matches);
            }
        }
    }

    private List<List<Value>> insert(List<Type> types) throws Exception {
        List<List<Value>> rows = new ArrayList<>();
        try (Connection connection = postgres.connect();
                PreparedStatement insert = connection.prepareStatement(
                        "insert into things values (?" + ", ?".repeat(types.size()) + ")")) {
            for (int id = 0; id < ROWS; id++) {
                List<Value> row = types.stream().map(this::valueOrNull).toList();
                insert.setInt(1, id);
                for (int i = 0; i < row.size(); i++) {
                    insert.setObject(i + 2, row.get(i).literal, Types.OTHER);
                }
                insert.execute();
                rows.add(row);
            }
        }
        return rows;
    }

    private List<Type> scalars() {
        return List.of(
                new Type("bool", () -> json(Boolean.toString(random.nextBoolean()))),
                new Type("int2", () -> json(Short.toString((short) random.nextInt()))),
                new Type("amount", () -> json(Integer.toString(random.nextInt()))),
                new Type("int8", () -> text(oneOf(random.nextLong(), Long.MIN_VALUE, Long.MAX_VALUE) + "")),
                new Type("numeric", () -> text(oneOf(decimal(), decimal(), "NaN", "-Infinity", "1.500"))),
                new Type("float4", this::float4),
                new Type("float8", this::float8),
                new Type("text", () -> text(string())),
                new Type("char(3)", () -> text("a", "a  ")),
                new Type("bytea", this::bytes),
                new Type("json", () -> text(oneOf("null", "{\"a\": 1e999,  \"a\":\"\\u00e9\"}", decimal()))),
                new Type("jsonb", () -> text(oneOf("null", "{\"n\": [" + decimal() + "]}"))),
                new Type("uuid", () -> text(new UUID(random.nextLong(), random.nextLong()).toString())),
                new Type("date", () -> text(oneOf(LocalDate.from(time()).toString(), "infinity", "0044-03-15 BC"))),
                new Type("time", this::timeOfDay),
                new Type("timestamp", () -> oneOf(timestamp(), timestamp(), text("-infinity"))),
                new Type("timestamptz", () -> oneOf(instant(), instant(), text("0044-03-15 12:00:00+00 BC"))),
                new Type("interval", () -> text("14 months -3 days 0.000001 seconds", "P1Y2M-3DT0.000001S")),
                new Type("mood", () -> text(oneOf("sad", "NULL", "a, b"))),
                new Type("pair", () -> text("(1,\"a b\")")),
                new Type("int4range", () -> text("[1,3]", "[1,4)")),
                new Type("box", () -> text("(3,4),(1,2)")));
    }

    private Value array(Type type) {
        String delimiter = type.name.equals("box") ? ";" : ",";
        int width = random.nextInt(4);
        Supplier<Value> line = () -> listOf(width, () -> quoted(valueOrNull(type)), delimiter);
        if (type.name.equals("int2") && random.nextInt(4) == 0) {
            return text("[0:1]={5,6}");
        }
        return width > 0 && random.nextBoolean() ? listOf(2, line, delimiter) : line.get();
    }

    private static Value listOf(int size, Supplier<Value> elements, String delimiter) {
        List<Value> values = Stream.generate(elements).limit(size).toList();
        return new Value(
                values.stream().map(Value::literal).collect(joining(delimiter, "{", "}")),
                node -> node.isArray()
                        && node.size() == size
                        && IntStream.range(0, size)
                                .allMatch(i -> values.get(i).matches.test(node.get(i))));
    }

    private static Value quoted(Value value) {
        return new Value(
                value.literal == null ? "NULL" : '"' + value.literal.replaceAll("[\"\\\\]", "\\\\$0") + '"',
                value.matches);
    }

    private Value valueOrNull(Type type) {
        return random.nextInt(8) == 0 ? NULL : type.values.get();
    }

    private Value float4() {
        float value = oneOf(Float.intBitsToFloat(random.nextInt()), -0f, Float.MIN_VALUE, Float.NEGATIVE_INFINITY);
        return Float.isFinite(value)
                ? new Value("" + value, node -> node.isNumber() && Float.compare(node.floatValue(), value) == 0)
                : text("" + value);
    }

    private Value float8() {
        double value = oneOf(Double.longBitsToDouble(random.nextLong()), random.nextDouble(), -0d, Double.NaN);
        return Double.isFinite(value)
                ? new Value("" + value, node -> node.isNumber() && Double.compare(node.doubleValue(), value) == 0)
                : text("" + value);
    }

    private Value bytes() {
        byte[] bytes = new byte[random.nextInt(100)];
        random.nextBytes(bytes);
        return text("\\x" + HexFormat.of().formatHex(bytes), Base64.getEncoder().encodeToString(bytes));
    }

    private Value timeOfDay() {
        LocalTime time = time().toLocalTime();
        return new Value(time.toString(), node -> LocalTime.parse(node.asText()).equals(time));
    }

    private Value timestamp() {
        LocalDateTime time = time();
        return new Value(
                time.toString(), node -> LocalDateTime.parse(node.asText()).equals(time));
    }

    private Value instant() {
        var time = time().atOffset(ZoneOffset.ofTotalSeconds(900 * random.nextInt(-48, 48)));
        return new Value(time.toString(), node -> Instant.parse(node.asText()).equals(time.toInstant()));
    }

    private LocalDateTime time() {
        long second = random.nextLong(-62_000_000_000L, 250_000_000_000L);
        return LocalDateTime.ofEpochSecond(second, 1000 * oneOf(0, random.nextInt(1_000_000)), ZoneOffset.UTC);
    }

    private String decimal() {
        BigInteger digits = new BigInteger(random.nextInt(1, 300), random);
        return new BigDecimal(random.nextBoolean() ? digits : digits.negate(), random.nextInt(60)).toPlainString();
    }

    private String string() {
        return Stream.generate(() -> oneOf("NULL", "\"", "\\", "{", "}", ",", " ", "\n", "\t", "'", "é", "😀", "a"))
                .limit(random.nextInt(5))
                .collect(joining());
    }

    @SafeVarargs
    private <T> T oneOf(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    private static Value json(String literal) {
        return new Value(literal, MemorySink.json(literal)::equals);
    }

    private static Value text(String literal) {
        return text(literal, literal);
    }

    private static Value text(String literal, String expected) {
        return new Value(literal, node -> expected.equals(node.textValue()));
    }
}
