package braid.json;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Header;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where a salvaged change was in the history that a recovery gave up. It is printed as text, since jq would round the numbers.
 *
 * @param termId the random id of the term that saved it
 * @param keptThrough the stamp through which its shard is proven to be the same in both histories
 * @param lastRecovery the checksum of the last recovery that its node had heard of. A later one may keep less.
 * @param era in which its replica's log ended
 * @param table the id of its table
 * @param mayBeResent whether it may be a named writer's, which sends lost changes again by itself
 */
public record Salvaged(
        int shard,
        int termId,
        long stamp,
        int partition,
        long sequence,
        long keptThrough,
        int lastRecovery,
        long era,
        int table,
        boolean mayBeResent) {
    private static final String RESENT = "/resent";

    static final String FIELD = "salvaged";

    /** A line that begins so may have a value as large as a named writer's. */
    static final String START_OF_LINE = "{\"" + FIELD + "\":";

    /** The header that has the {@link #id} once the change is saved again. */
    static final String HEADER = "braid.salvaged";

    private static final Pattern ID = Pattern.compile("(\\d+)/-?\\d+/(\\d+)/(\\d+)/(\\d+)/(\\d+)");

    /** The part of an id that a table also shows of a change which it has never lost. */
    public record Place(long stamp, int partition, long sequence) {}

    /** Where a change first was, and in which era that log ended. */
    public record Origin(int shard, Place place, long era) {}

    public Salvaged(
            int shard,
            int termId,
            long stamp,
            int partition,
            long sequence,
            long keptThrough,
            int lastRecovery,
            long era,
            int table) {
        this(shard, termId, stamp, partition, sequence, keptThrough, lastRecovery, era, table, false);
    }

    /** Returns where a change first was, if this is a header that says so. */
    public static Optional<Origin> originIn(Header header) {
        Matcher id = ID.matcher(header.name().equals(HEADER) ? String.valueOf(header.valueText()) : "");
        try {
            return id.matches()
                    ? Optional.of(new Origin(
                            Integer.parseInt(id.group(1)),
                            new Place(
                                    Long.parseLong(id.group(2)),
                                    Integer.parseInt(id.group(3)),
                                    Long.parseLong(id.group(4))),
                            Long.parseLong(id.group(5))))
                    : Optional.empty();
        } catch (NumberFormatException tooLong) {
            return Optional.empty();
        }
    }

    static Salvaged parse(String text) {
        boolean mayBeResent = text.endsWith(RESENT);
        String[] parts = Arrays.copyOf(
                text.substring(0, text.length() - (mayBeResent ? RESENT.length() : 0))
                        .split("/", 9),
                9);
        try {
            return new Salvaged(
                    Integer.parseInt(parts[0]),
                    Integer.parseInt(parts[1]),
                    Long.parseLong(parts[2]),
                    Integer.parseInt(parts[3]),
                    Long.parseLong(parts[4]),
                    Long.parseLong(parts[6]),
                    Integer.parseInt(parts[7]),
                    Long.parseLong(parts[5]),
                    Integer.parseInt(parts[8]),
                    mayBeResent);
        } catch (NumberFormatException other) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Its \"" + FIELD
                            + "\" is not as this release's 'braid node salvage' prints it. Salvage again, or remove the field to save the line over any newer value.");
        }
    }

    /** Returns the change's {@link Origin}. Its place identifies it within its table, whichever folder it was salvaged from. */
    public String id() {
        return shard + "/" + termId + "/" + stamp + "/" + partition + "/" + sequence + "/" + era;
    }

    @Override
    public String toString() {
        return id() + "/" + keptThrough + "/" + lastRecovery + "/" + table + (mayBeResent ? RESENT : "");
    }
}
