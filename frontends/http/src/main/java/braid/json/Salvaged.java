package braid.json;

import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.Arrays;

/**
 * Where a salvaged change was in the history that a recovery gave up. It is printed as text, since jq would round the numbers.
 *
 * @param termId the random id of the term that saved it
 * @param keptThrough the stamp through which its shard is proven to be the same in both histories
 * @param lastRecovery the checksum of the last recovery that its node had heard of. A later one may keep less.
 * @param number how many lines the salvage printed before it
 */
public record Salvaged(
        int shard,
        int termId,
        long stamp,
        int partition,
        long sequence,
        long keptThrough,
        int lastRecovery,
        long number) {
    static final String FIELD = "salvaged";

    static Salvaged parse(String text) {
        String[] parts = Arrays.copyOf(text.split("/", 8), 8);
        try {
            return new Salvaged(
                    Integer.parseInt(parts[0]),
                    Integer.parseInt(parts[1]),
                    Long.parseLong(parts[2]),
                    Integer.parseInt(parts[3]),
                    Long.parseLong(parts[4]),
                    Long.parseLong(parts[5]),
                    Integer.parseInt(parts[6]),
                    Long.parseLong(parts[7]));
        } catch (NumberFormatException other) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT, "Its \"" + FIELD + "\" is not as 'braid node salvage' printed it.");
        }
    }

    /** Returns what identifies the change within its table, whichever folder it was salvaged from. */
    public String id() {
        return shard + "/" + termId + "/" + stamp + "/" + partition + "/" + sequence;
    }

    @Override
    public String toString() {
        return id() + "/" + keptThrough + "/" + lastRecovery + "/" + number;
    }
}
