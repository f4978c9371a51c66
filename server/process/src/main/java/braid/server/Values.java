package braid.server;

import braid.host.real.Address;
import braid.model.BraidException;
import braid.model.ClusterSettings;
import braid.model.ErrorCode;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;

/** Reads values as people write them in files and on command lines. A bad one throws {@code INVALID_ARGUMENT}. */
public final class Values {
    /** What a shell would replace: a leading {@code ~}, or a variable where a folder's name begins. */
    private static final Pattern UNEXPANDED = Pattern.compile("^~|(^|/)\\$[A-Za-z_]|\\$\\{");

    private Values() {}

    public static Function<String, Integer> between(int least, int most) {
        String expected = "a whole number from " + least + " to " + most;
        return text -> {
            long number = text.matches("\\d{1,18}") ? Long.parseLong(text) : Long.MIN_VALUE;
            if (number < least || number > most) {
                throw not(text, expected);
            }
            return (int) number;
        };
    }

    public static Duration duration(String text) {
        return Duration.ofMillis(Quantities.millis(text));
    }

    public static Duration positiveDuration(String text) {
        Duration duration = duration(text);
        if (duration.isZero()) {
            throw not(text, "longer than zero");
        }
        return duration;
    }

    public static long bytes(String text) {
        return Quantities.bytes(text);
    }

    public static long sizeLimit(String text) {
        return text.equalsIgnoreCase("none") ? ClusterSettings.NO_SIZE_LIMIT : bytes(text);
    }

    public static boolean flag(String text) {
        if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
            throw not(text, "true or false");
        }
        return Boolean.parseBoolean(text);
    }

    /** Refuses what only a shell would expand. Expanding it here could move a node away from the data that it has. */
    public static Path path(String text) {
        if (UNEXPANDED.matcher(text).find()) {
            throw invalid(
                    "'" + text
                            + "' would be taken letter by letter, since no shell expands ~ or $ here. Write the whole path out.");
        }
        try {
            return Path.of(text);
        } catch (InvalidPathException e) {
            throw not(text, "a path");
        }
    }

    public static List<String> list(String text) {
        return Arrays.stream(text.split(",", -1)).map(String::strip).toList();
    }

    static List<String> hosts(String text) {
        if (!list(text).stream().allMatch(host -> host.matches("[\\w.-]+"))) {
            throw not(
                    text,
                    "a list of host names, separated by commas, in ASCII and with no port or wildcard. IP numbers need no listing");
        }
        return list(text);
    }

    public static List<Address> addresses(String text) {
        return list(text).stream().map(Address::parse).toList();
    }

    static List<String> origins(String text) {
        for (String origin : list(text)) {
            if (!origin.matches("https?://([a-z\\d_.-]+|\\[[a-f\\d:]+])(:[1-9]\\d*)?")
                    || origin.matches("http:.*:80|https:.*:443")) {
                throw not(
                        origin,
                        "an origin, such as https://app.example:8443, in lower case and with no path or default port");
            }
        }
        return list(text);
    }

    static Optional<Address> addressOrOff(String text) {
        return text.equalsIgnoreCase("off") ? Optional.empty() : Optional.of(Address.parse(text));
    }

    static BraidException invalid(String message) {
        return new BraidException(ErrorCode.INVALID_ARGUMENT, message);
    }

    private static BraidException not(String text, String expected) {
        return invalid("'" + text + "' is not " + expected + ".");
    }
}
