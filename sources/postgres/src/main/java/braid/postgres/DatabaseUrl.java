package braid.postgres;

import static braid.postgres.SourceException.invalid;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where a database is, and whom to log in as. No error repeats the text it was parsed from, which may hold a secret. */
public record DatabaseUrl(String user, String host, int port, String database, Map<String, String> tls) {
    private static final Pattern FORM = Pattern.compile("postgres(?:ql)?://(?<user>[^:@/?]+)@"
            + "(?<host>[\\w.-]+|\\[[0-9a-fA-F:.]+])(?::(?<port>\\d{1,5}))?/(?<database>[^/?@]+)(?:\\?(?<query>.+))?");
    private static final Pattern PASSWORD = Pattern.compile("://[^@]*:.*@|[?&]password=");
    private static final List<String> TLS_OPTIONS = List.of("sslmode", "sslrootcert", "sslcert", "sslkey");

    public static DatabaseUrl parse(String text) {
        if (PASSWORD.matcher(text).find()) {
            throw invalid("The database's URL must hold no password. Keep it in a file or in the environment.");
        }
        Matcher url = FORM.matcher(text);
        if (!url.matches()) {
            throw invalid("A database's URL has the form postgresql://USER@HOST[:PORT]/DATABASE[?sslmode=MODE].");
        }
        int port = url.group("port") == null ? 5432 : Integer.parseInt(url.group("port"));
        if (port < 1 || port > 65_535) {
            throw invalid("The port in the database's URL must be from 1 to 65535.");
        }
        Map<String, String> tls = new HashMap<>();
        if (url.group("query") != null) {
            for (String option : url.group("query").split("&", -1)) {
                String[] parts = option.split("=", 2);
                if (parts.length < 2 || !TLS_OPTIONS.contains(parts[0])) {
                    throw invalid("The database's URL takes only the options " + TLS_OPTIONS + ", each with a value.");
                }
                tls.put(parts[0], decode(parts[1]));
            }
        }
        if (tls.containsKey("sslrootcert")) {
            tls.replace("sslmode", "require", "verify-ca"); // As libpq does. The driver would check nothing.
        }
        return new DatabaseUrl(
                decode(url.group("user")), url.group("host"), port, decode(url.group("database")), Map.copyOf(tls));
    }

    /** Refuses an option that would have no effect. */
    void requireNoIdleOption() {
        if (tls.containsKey("sslrootcert") && !tls.getOrDefault("sslmode", "").startsWith("verify-")) {
            throw invalid("With this sslmode, the server would not be checked against sslrootcert."
                    + " Put sslmode=verify-full or sslmode=verify-ca in the database's URL.");
        }
    }

    private static String decode(String part) {
        try {
            return URLDecoder.decode(part.replace("+", "%2B"), UTF_8);
        } catch (IllegalArgumentException e) {
            throw invalid("In the database's URL, a percent sign must be followed by two hexadecimal digits.");
        }
    }
}
