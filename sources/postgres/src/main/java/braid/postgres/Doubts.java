package braid.postgres;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the stream has shown that no survey has accounted for yet. A migration can be undone before a survey sees it, so this is
 * part of the checkpoint. Transactions are given by the lower 32 bits of their numbers, unless they are a {@code long}.
 *
 * @param layouts for each table, the layouts other than its own in which rows were passed on
 * @param lastWriters for each partition, the last transaction that changed it. It may have been detached by then.
 * @param skipped the unknown tables whose rows were left out, by OID
 * @param relabelled for each table with an altered type, the transaction whose elders must end before it is copied. Their rows
 *     can come later, and still have the old text.
 * @param failedCopies for each table whose last chunk could not be read, why
 */
public record Doubts(
        Map<String, List<OtherLayout>> layouts,
        Map<String, Integer> lastWriters,
        Map<Long, Skip> skipped,
        Map<String, Long> relabelled,
        Map<String, String> failedCopies) {
    static final Doubts NONE = new Doubts(Map.of(), Map.of(), Map.of(), Map.of(), Map.of());

    /** The transaction is the first that had such a row. */
    public record OtherLayout(Layout layout, int xid) {}

    /**
     * The first row that was left out.
     *
     * @param vanished the table to name in a notice if no survey finds it, or null if its changes are not wanted
     */
    public record Skip(int xid, @Nullable Table vanished) {}

    boolean concern(String table) {
        return layouts.containsKey(table) || relabelled.containsKey(table);
    }

    Doubts with(long oid, Skip skip) {
        Map<Long, Skip> more = new HashMap<>(skipped);
        more.put(oid, skip);
        return new Doubts(layouts, lastWriters, more, relabelled, failedCopies);
    }
}
