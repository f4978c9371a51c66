package braid.postgres;

import static braid.postgres.SourceException.invalid;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What to capture. It holds no secret.
 *
 * @param name names the slot and the publication, so it must be unique in the PostgreSQL server
 * @param tables patterns such as {@code public.orders} or {@code shop.*}, in which a star stands for any text
 */
public record SourceConfig(String name, DatabaseUrl url, Password password, List<String> tables) {
    public SourceConfig {
        if (!name.matches("[a-z0-9_]{1,57}")) {
            throw invalid("A source's name has 1 to 57 lower-case letters, digits and underscores.");
        }
        if (tables.isEmpty() || !tables.stream().allMatch(pattern -> pattern.contains("."))) {
            throw invalid("Name each table with its schema, such as public.orders, public.* or *.*.");
        }
        tables = List.copyOf(tables);
    }

    /** Returns the name of the slot, which is also that of the publication and the prefix of the markers. */
    public String slot() {
        return "braid_" + name;
    }

    Pattern tablePattern() {
        return Pattern.compile(
                tables.stream().map(SourceConfig::toRegex).collect(Collectors.joining("|")), Pattern.DOTALL);
    }

    private static String toRegex(String pattern) {
        return Arrays.stream(pattern.split("\\*", -1)).map(Pattern::quote).collect(Collectors.joining(".*"));
    }
}
