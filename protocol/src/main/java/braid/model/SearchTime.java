package braid.model;

/** A time to search for: as a producer's timestamp, and for changes without one as its {@linkplain Dates#firstStampAt stamp}. */
public record SearchTime(long millis, long firstStamp) {
    /** No clock or time zone is further out. One timestamp in the wrong unit must not end a topic's searches for good. */
    public static final long MOST_LEAD_MILLIS = 86_400_000;
}
