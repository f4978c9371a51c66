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
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads values as people write them in files and on command lines. A bad one throws {@code INVALID_ARGUMENT}. */
public final class Values {
    private static final Pattern QUANTITY = Pattern.compile("(\\d{1,18}) ?([a-z]*)");
    private static final Map<String, Long> MILLIS =
            Map.of("ms", 1L, "s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
    private static final Map<String, Long> BYTES = Map.of(
            "b", 1L,
            "kb", 1000L,
            "mb", 1_000_000L,
            "gb", 1_000_000_000L,
            "tb", 1_000_000_000_000L,
            "kib", 1L << 10,
            "mib", 1L << 20,
            "gib", 1L << 30,
            "tib", 1L << 40);

    private Values() {}

    public static Function<String, Integer> between(int least, int most) {
        String expected = "a whole number from " + least + " to " + most;
        return text -> {
            long number = quantity(text, Map.of("", 1L), expected);
            if (number < least || number > most) {
                throw not(text, expected);
            }
            return (int) number;
        };
    }

    public static Duration duration(String text) {
        return Duration.ofMillis(quantity(text, MILLIS, "a duration, such as 500ms, 90s, 15m, 24h or 7d"));
    }

    public static Duration positiveDuration(String text) {
        Duration duration = duration(text);
        if (duration.isZero()) {
            throw not(text, "longer than zero");
        }
        return duration;
    }

    public static long bytes(String text) {
        return quantity(text, BYTES, "a size, such as 512MiB or 100GB");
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

    public static Path path(String text) {
        try {
            return Path.of(text);
        } catch (InvalidPathException e) {
            throw not(text, "a path");
        }
    }

    public static List<String> list(String text) {
        return Arrays.stream(text.split(",", -1)).map(String::strip).toList();
    }

    public static List<Address> addresses(String text) {
        return list(text).stream().map(Address::parse).toList();
    }

    static List<String> origins(String text) {
        for (String origin : list(text)) {
            if (!origin.matches("https?://[^/\\s*A-Z]+")) {
                throw not(origin, "an origin, such as https://app.example:8443, in lower case and with no path");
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

    private static long quantity(String text, Map<String, Long> units, String expected) {
        Matcher parts = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
        Long unit = parts.matches() ? units.get(parts.group(2)) : null;
        if (unit == null || Long.parseLong(parts.group(1)) > Long.MAX_VALUE / 1000 / unit) {
            throw not(text, expected);
        }
        return Long.parseLong(parts.group(1)) * unit;
    }

    private static BraidException not(String text, String expected) {
        return invalid("'" + text + "' is not " + expected + ".");
    }
}
