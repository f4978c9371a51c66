package braid.postgres;

import static braid.postgres.SourceException.invalid;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What to capture. It holds no secret.
 *
 * @param name names the slot and the publication, so it must be unique in the PostgreSQL server
 * @param tables patterns such as {@code public.orders} or {@code shop.*}, in which a star stands for any text
 * @param excluded patterns of the tables that are left out even so
 * @param epoch rises from one process that runs the source to the next, which ends the connections of those before
 */
public record SourceConfig(
        String name, DatabaseUrl url, Password password, List<String> tables, List<String> excluded, long epoch) {
    /** The epoch of a process that only looks at the database, or removes the source. No other ends its connections. */
    public static final long LAST_EPOCH = Long.MAX_VALUE;

    public SourceConfig(String name, DatabaseUrl url, Password password, List<String> tables) {
        this(name, url, password, tables, List.of(), 0);
    }

    public SourceConfig {
        if (!name.matches("[a-z0-9_]{1,40}")) {
            throw invalid("A source's name has 1 to 40 lower-case letters, digits and underscores.");
        }
        if (tables.isEmpty()
                || !Stream.concat(tables.stream(), excluded.stream()).allMatch(pattern -> pattern.contains("."))) {
            throw invalid("Name each table with its schema, such as public.orders, public.* or *.*.");
        }
        tables = List.copyOf(tables);
        excluded = List.copyOf(excluded);
    }

    /** Returns the name of the slot, which is also that of the publication and the prefix of the markers. */
    public String slot() {
        return "braid_" + name;
    }

    /** Returns the name of its connections. Those of one source sort by their epochs. */
    String application() {
        return slot() + " " + HexFormat.of().toHexDigits(epoch);
    }

    /** Returns the test of a table, which has several names if it is a partition. */
    Predicate<List<String>> selection() {
        Predicate<String> wanted = anyOf(tables);
        Predicate<String> unwanted = anyOf(excluded);
        return names -> names.stream().anyMatch(wanted) && names.stream().noneMatch(unwanted);
    }

    private static Predicate<String> anyOf(List<String> patterns) {
        String regex = patterns.stream().map(SourceConfig::toRegex).collect(Collectors.joining("|"));
        return Pattern.compile(regex, Pattern.DOTALL).asMatchPredicate();
    }

    private static String toRegex(String pattern) {
        return Arrays.stream(pattern.split("\\*", -1)).map(Pattern::quote).collect(Collectors.joining(".*"));
    }
}
