package braid.connector;

import braid.model.Token;
import braid.postgres.Table;
import braid.protocol.SourceProtocol.SourceSpec;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The names of a source's tables in Braid. Those of the database's tables have two dots, and the others one. */
final class TableNames {
    private static final Pattern UNFIT = Pattern.compile("[^A-Za-z0-9_-]");
    private static final int MOST_CHARS = 128;
    private static final int HASH_CHARS = 12;

    private TableNames() {}

    static String of(SourceSpec spec, Table table) {
        return ofRoot(spec, table.root());
    }

    /** A name that has to be changed or cut ends with a hash, which keeps it apart from its like. */
    static String ofRoot(SourceSpec spec, List<String> parts) {
        String plain = spec.tableNamed(String.join(".", parts));
        String fitted = spec.tableNamed(
                parts.stream().map(part -> UNFIT.matcher(part).replaceAll("_")).collect(Collectors.joining(".")));
        if (fitted.equals(plain) && plain.length() <= MOST_CHARS) {
            return plain;
        }
        return fitted.substring(0, Math.min(fitted.length(), MOST_CHARS - HASH_CHARS - 1)) + "-"
                + Token.hashOf(String.join("\0", parts)).substring(0, HASH_CHARS);
    }

    /** Returns whether a table in Braid is named as those of a database's tables are. */
    static boolean mayHaveRows(SourceSpec spec, String name) {
        return name.startsWith(spec.tableNamed("")) && rootIn(spec, name).contains(".");
    }

    /** Returns the schema and name of the table that such a one was made for, unless they had to be changed. */
    static String rootIn(SourceSpec spec, String name) {
        return name.substring(spec.tableNamed("").length());
    }

    static String ofNews(SourceSpec spec) {
        return spec.tableNamed("tables");
    }

    static String ofProgress(SourceSpec spec) {
        return spec.tableNamed("progress");
    }
}
