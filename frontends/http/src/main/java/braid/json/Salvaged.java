package braid.json;

import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.Arrays;

/**
 * Where a salvaged change was in the history that a recovery gave up. It is printed as text, since jq would round the numbers.
 *
 * @param keptThrough the stamp through which its shard is proven to be the same in both histories
 * @param number how many lines the salvage printed before it
 * @param lastRecovery the checksum of the last recovery that its node had heard of. A later one may keep less.
 */
public record Salvaged(long keptThrough, long stamp, long number, int lastRecovery) {
    static final String FIELD = "salvaged";

    static Salvaged parse(String text) {
        String[] parts = Arrays.copyOf(text.split("/", 4), 4);
        try {
            return new Salvaged(
                    Long.parseLong(parts[0]),
                    Long.parseLong(parts[1]),
                    Long.parseLong(parts[2]),
                    Integer.parseInt(parts[3]));
        } catch (NumberFormatException other) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT, "Its \"" + FIELD + "\" is not as 'braid node salvage' printed it.");
        }
    }

    @Override
    public String toString() {
        return keptThrough + "/" + stamp + "/" + number + "/" + lastRecovery;
    }
}
