package braid.json;

import braid.client.Start;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.ErrorCode;
import braid.server.Times;
import java.util.Optional;

/** Where to start reading, as users write it. */
public final class Starts {
    public static final String CHOICES =
            "earliest, latest, snapshot, a time such as 2027-01-05T09:30:00Z, an age such as 15m, or a cursor";

    private Starts() {}

    public static Start parse(String text) {
        return withoutCursor(text).orElseGet(() -> Start.after(cursor(text)));
    }

    /** Returns the start that a text names, unless the text is meant as a cursor. */
    public static Optional<Start> withoutCursor(String text) {
        if (text.equals("earliest")) {
            return Optional.of(Start.earliest());
        } else if (text.equals("latest")) {
            return Optional.of(Start.latest());
        } else if (text.equals("snapshot")) {
            return Optional.of(Start.snapshot());
        } else if (text.matches("\\d.{0,39}")) {
            return Optional.of(Times.moment(text, Start::at, Start::ago));
        }
        if (text.matches("(?!B)[\\p{L}\\d :-]{0,24}")) { // Every cursor starts with B.
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT, "'" + text + "' is not a start. Give " + CHOICES + ".");
        }
        return Optional.empty();
    }

    public static Cursor cursor(String text) {
        try {
            return Cursor.parse(text);
        } catch (BraidException damaged) {
            throw new BraidException(damaged.code(), damaged.getMessage() + " A start is " + CHOICES + ".");
        }
    }
}
