package braid.postgres;

import static braid.postgres.SourceException.invalid;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What to capture. It holds no secret.
 *
 * @param name names the slot and the publication, so it must be unique in the PostgreSQL server
 * @param tables patterns such as {@code public.orders} or {@code shop.*}, in which a star stands for any text. A name
 *     may be quoted as in SQL.
 * @param excluded patterns of the tables that are left out even so
 * @param epoch rises from one process that runs the source to the next, which ends the connections of those before
 */
public record SourceConfig(
        String name, DatabaseUrl url, Password password, List<String> tables, List<String> excluded, long epoch) {
    /** The epoch of a process that only looks at the database, or removes the source. No other ends its connections. */
    public static final long LAST_EPOCH = Long.MAX_VALUE;

    private static final Pattern QUOTED = Pattern.compile("\"((?:[^\"]++|\"\")*+)\"");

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

    /** Returns the test of a table, by its own name and those of all tables that it is a partition of. */
    public Predicate<List<String>> selection() {
        Predicate<String> wanted = anyOf(tables);
        Predicate<String> unwanted = anyOf(excluded);
        return names -> names.stream().anyMatch(wanted) && names.stream().noneMatch(unwanted);
    }

    /** Returns a problem for each pattern that matches none of these names, unless it can be meant for later tables. */
    List<String> idlePatterns(List<String> names) {
        List<String> problems = new ArrayList<>();
        for (String pattern : Stream.concat(tables.stream(), excluded.stream()).toList()) {
            if (names.stream().anyMatch(anyOf(List.of(pattern)))) {
                continue;
            }
            Optional<String> inOtherCase = names.stream()
                    .filter(anyOf(List.of(pattern), Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE))
                    .findFirst();
            if (inOtherCase.isPresent()) {
                problems.add("No table matches %s. Write it in the case of %s.".formatted(pattern, inOtherCase.get()));
            } else if (!pattern.contains("*")) {
                problems.add("No table matches %s. Correct it, or end it with a star if the table comes later."
                        .formatted(pattern));
            }
        }
        return problems;
    }

    private static Predicate<String> anyOf(List<String> patterns) {
        return anyOf(patterns, 0);
    }

    private static Predicate<String> anyOf(List<String> patterns, int flags) {
        String regex = patterns.stream()
                .flatMap(pattern -> Stream.of(pattern, unquoted(pattern.strip())))
                .map(SourceConfig::toRegex)
                .collect(Collectors.joining("|"));
        return Pattern.compile(regex, Pattern.DOTALL | flags).asMatchPredicate();
    }

    private static String unquoted(String pattern) {
        return QUOTED.matcher(pattern)
                .replaceAll(name -> Matcher.quoteReplacement(name.group(1).replace("\"\"", "\"")));
    }

    private static String toRegex(String pattern) {
        return Arrays.stream(pattern.split("\\*", -1)).map(Pattern::quote).collect(Collectors.joining(".*"));
    }
}
