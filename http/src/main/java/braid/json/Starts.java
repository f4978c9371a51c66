package braid.json;

import braid.client.Start;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.server.Values;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;

/** Where to start reading, as users write it. */
public final class Starts {
    public static final String CHOICES =
            "earliest, latest, a time such as 2027-01-05T09:30:00Z, an age such as 15m, or a cursor";

    private Starts() {}

    public static Start parse(String text) {
        if (text.equals("earliest")) {
            return Start.earliest();
        } else if (text.equals("latest")) {
            return Start.latest();
        } else if (text.matches("\\d+[a-z]{0,2}")) {
            return Start.at(Instant.now().minus(Values.duration(text)));
        } else if (text.matches("\\d{1,4}[-/.:]\\d.{0,38}")) {
            return Start.at(time(text));
        }
        try {
            return Start.after(Cursor.parse(text));
        } catch (BraidException damaged) {
            throw new BraidException(damaged.code(), damaged.getMessage() + " A start is " + CHOICES + ".");
        }
    }

    private static Instant time(String text) {
        try {
            return OffsetDateTime.parse(text.replaceFirst(" ", "T")).toInstant();
        } catch (DateTimeParseException e) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "'" + text + "' is not a time with a zone. Write it like 2027-01-05T09:30:00Z or"
                            + " 2027-01-05T10:30:00+01:00.");
        }
    }
}
