package braid.json;

import braid.model.BraidException;
import braid.model.ErrorCode;

/**
 * Where a salvaged change was in the history that a recovery gave up. It is printed as text, since jq would round the numbers.
 *
 * @param keptThrough the stamp through which its shard is proven to be the same in both histories
 */
public record Salvaged(long keptThrough, long stamp) {
    static final String FIELD = "salvaged";

    static Salvaged parse(String text) {
        int slash = text.indexOf('/');
        try {
            return new Salvaged(
                    Long.parseLong(text.substring(0, Math.max(0, slash))), Long.parseLong(text.substring(slash + 1)));
        } catch (NumberFormatException other) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT, "Its \"" + FIELD + "\" is not as 'braid node salvage' printed it.");
        }
    }

    @Override
    public String toString() {
        return keptThrough + "/" + stamp;
    }
}
