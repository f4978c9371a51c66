package braid.server;

import braid.model.BraidException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a moment as people write it: a time with a zone, or an age. Nothing is assumed, neither a zone nor a unit. */
public final class Times {
    /** ISO 8601, and the spellings of it that PostgreSQL, {@code date} and logs have. */
    private static final Pattern TIME = Pattern.compile(
            "(?i)(\\d{4}-\\d\\d-\\d\\d)[T ](\\d\\d:\\d\\d(?::\\d\\d(?:\\.\\d{1,9})?)?) ?(?:Z|UTC|([+-]\\d\\d)(?::?(\\d\\d))?)");

    private static final Pattern LOOKS_LIKE_A_DATE = Pattern.compile("(?s)\\d+([-/:]|\\.\\d+\\.|T\\d).*");

    private Times() {}

    /** Reads a text that starts with a digit, and hands it on as a time or as an age. */
    public static <T> T moment(String text, Function<Instant, T> ifTime, Function<Duration, T> ifAge) {
        if (text.matches("\\d+(\\.\\d+)?")) {
            throw notATime(text, "A bare number may be seconds or milliseconds, an age or an offset.");
        }
        return LOOKS_LIKE_A_DATE.matcher(text).matches()
                ? ifTime.apply(time(text))
                : ifAge.apply(Values.duration(text));
    }

    private static Instant time(String text) {
        Matcher parts = TIME.matcher(text);
        if (!parts.matches()) {
            throw notATime(
                    text,
                    text.matches(".*:\\d\\d(\\.\\d+)? \\d\\d(:?\\d\\d)?")
                            ? "The zone has no sign; in a URL, write + as %2B."
                            : "It needs the year, month and day in that order, the time of day, and Z or an offset.");
        }
        String zone =
                parts.group(3) == null ? "Z" : parts.group(3) + ":" + (parts.group(4) == null ? "00" : parts.group(4));
        try {
            return OffsetDateTime.parse(parts.group(1) + "T" + parts.group(2) + zone)
                    .toInstant();
        } catch (DateTimeException impossible) {
            throw notATime(text, "There is no such day, time or offset.");
        }
    }

    private static BraidException notATime(String text, String cause) {
        return Values.invalid("'" + text + "' is not a time with a zone. " + cause
                + " Write it like 2027-01-05T09:30:00Z or 2027-01-05T10:30:00+01:00, or give an age such as 15m.");
    }
}
