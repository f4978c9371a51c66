package braid.model;

/** A time to search for: as a producer's timestamp, and for changes without one as its {@linkplain Dates#firstStampAt stamp}. */
public record SearchTime(long millis, long firstStamp) {}
