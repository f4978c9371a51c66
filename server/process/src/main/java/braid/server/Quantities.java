package braid.server;

import braid.model.BraidException;
import braid.model.Units;
import braid.model.Units.Unit;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads durations and sizes. What people could mean in two ways is refused, with both meanings. */
final class Quantities {
    private static final Pattern TERM = Pattern.compile("\\G(\\d{1,18}(?:[.,]\\d{1,18})?) ?([A-Za-z]*) ?");

    private static final String DURATION = "a duration, such as 500ms, 90s, 15m, 24h or 7d";
    private static final String SIZE = "a size, such as 512MiB or 100GB";

    /** Durations become microseconds, which must not overflow. */
    private static final BigDecimal MOST = BigDecimal.valueOf(Long.MAX_VALUE / 1000);

    private static final long WEEK_MILLIS = 7 * 86_400_000L;

    private static final Map<String, String> TIME_WORDS = Map.of(
            "ms", "(msec|millisecond)s?|millis",
            "s", "(sec|second)s?",
            "m", "(min|minute)s?",
            "h", "(hr|hour)s?",
            "d", "days?");

    private Quantities() {}

    /** Reads one or more terms, the largest unit first, as in {@code 1h30m}. */
    static long millis(String text) {
        BigDecimal sum = BigDecimal.ZERO;
        long lastUnit = Long.MAX_VALUE;
        Matcher term = TERM.matcher(text);
        do {
            if (!term.find()) {
                throw not(text, DURATION, "");
            }
            long unit = timeUnit(text, term.group(2));
            if (unit >= lastUnit) {
                throw not(text, DURATION, "");
            }
            lastUnit = unit;
            sum = sum.add(number(text, DURATION, term.group(1)).multiply(BigDecimal.valueOf(unit)));
        } while (term.end() < text.length());
        if (sum.stripTrailingZeros().scale() > 0) {
            throw not(text, DURATION, "It must be a whole number of milliseconds.");
        }
        return checked(text, DURATION, sum);
    }

    static long bytes(String text) {
        Matcher term = TERM.matcher(text);
        if (!term.matches()) {
            throw not(text, SIZE, "");
        }
        BigDecimal unit = BigDecimal.valueOf(sizeUnit(text, term.group(2)));
        BigDecimal bytes = number(text, SIZE, term.group(1)).multiply(unit);
        return checked(text, SIZE, bytes.setScale(0, RoundingMode.UP));
    }

    private static long timeUnit(String text, String written) {
        String word = written.toLowerCase(Locale.ROOT);
        if (written.equals("M")) {
            throw not(text, DURATION, "M may mean months or minutes. Write days, as in 30d, or m for minutes.");
        } else if (word.matches("(mo|mon|month|y|yr|year)s?")) {
            throw not(text, DURATION, "Months and years vary in length. Write days, as in 30d.");
        } else if (word.matches("w|weeks?")) {
            return WEEK_MILLIS;
        }
        String symbol = TIME_WORDS.entrySet().stream()
                .filter(each -> word.matches(each.getValue()))
                .map(Map.Entry::getKey)
                .findAny()
                .orElse(word);
        return amountOf(symbol, Units.OF_TIME, text, DURATION);
    }

    private static long sizeUnit(String text, String written) {
        if (written.matches("[KMGT]i?b")) {
            throw not(text, SIZE, written + " may mean bits or bytes. End it with B for bytes.");
        } else if (written.matches("(?i)[kmgt]")) {
            throw not(
                    text,
                    SIZE,
                    "Write %1$sB or %1$siB, for powers of 1,000 or of 1,024."
                            .formatted(written.toUpperCase(Locale.ROOT)));
        }
        return amountOf(written, Units.OF_SIZE, text, SIZE);
    }

    private static long amountOf(String symbol, List<Unit> units, String text, String expected) {
        return units.stream()
                .filter(unit -> unit.symbol().equalsIgnoreCase(symbol))
                .findAny()
                .orElseThrow(() -> not(
                        text,
                        expected,
                        symbol.isEmpty() ? "A number needs a unit." : "There is no unit '" + symbol + "'."))
                .amount();
    }

    private static BigDecimal number(String text, String expected, String digits) {
        if (digits.matches(".*,.*|[1-9]\\d{0,2}\\.\\d{3}")) {
            throw not(
                    text,
                    expected,
                    "The mark in " + digits
                            + " may set off decimals or thousands. Write a whole number, or one like 1.5.");
        }
        return new BigDecimal(digits);
    }

    private static long checked(String text, String expected, BigDecimal amount) {
        if (amount.compareTo(MOST) > 0) {
            throw not(text, expected, "It is too large.");
        }
        return amount.longValueExact();
    }

    private static BraidException not(String text, String expected, String cause) {
        return Values.invalid(("'" + text + "' is not " + expected + ". " + cause).strip());
    }
}
