package braid.model;

import java.util.Locale;

/** What a Kafka consumer is owed that starts at the earliest offset of a feed's topic. If it cannot have that, it gets an error. */
public enum Earliest {
    /** Every change within retention. It is refused while the size limit has taken one of those. */
    YOUNG,
    /** Whatever is left, as on Apache Kafka. */
    KEPT,
    /** Every change that the partition has ever had. It is refused once one has been removed. */
    WHOLE;

    /** Returns the word by which commands and HTTP name this. */
    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }

    public static Earliest parse(String word) {
        for (Earliest each : values()) {
            if (each.word().equals(word)) {
                return each;
            }
        }
        throw new BraidException(
                ErrorCode.INVALID_ARGUMENT, "A feed's earliest is young, kept or whole, not '" + word + "'.");
    }
}
