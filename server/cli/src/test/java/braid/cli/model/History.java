package braid.cli.model;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;

/**
 * All that a run has done and seen. Tables have their names in Braid, and times are microseconds of this machine's clock.
 *
 * @param ledger every write that the database has kept, in the order of each key
 * @param feed what one reader of all the source's tables got from the earliest change on
 * @param database each table's rows at the end, by id
 * @param snapshots what a reader of each table's snapshot got at the end
 * @param restedAt from when on nothing but plain writes happened, and the source had caught up
 */
record History(
        List<Entry> ledger,
        List<Cause> causes,
        List<Seen> feed,
        Map<String, Map<String, JsonNode>> database,
        Map<String, List<Seen>> snapshots,
        long restedAt) {
    static final String PREFIX = "shop.public.";
    static final String PROGRESS = "shop.progress";
    static final String NOTICES = "shop.tables";
    static final long UNKNOWN = Long.MAX_VALUE;

    /**
     * One write of one row.
     *
     * @param version differs between any two puts of a key
     * @param logged false if a statement on the whole table did it, so that no change of its own is due
     * @param beganAtLsn where the log ended when its transaction began
     * @param returnedAt when its commit returned, or {@link #UNKNOWN}
     */
    record Entry(
            String table,
            String id,
            boolean put,
            int version,
            long xid,
            boolean logged,
            long beganAtLsn,
            long returnedAt) {}

    /** A step after which the source may announce and copy a table, or with an empty name all. */
    record Cause(String table, Effect effect, long from, long to) {
        boolean concerns(String other) {
            return table.isEmpty() || table.equals(other);
        }
    }

    enum Effect {
        /** Every change must still come by itself. */
        NOTICE,
        /** Changes may be left to a copy, if that is announced. */
        GAP,
        /** The same, up to the first survey of a source that is added or repaired when this time ends. */
        NEW_SLOT,
        /** The database has taken back all that it committed in this time. */
        UNDONE
    }

    /** A change in Braid, with its value or for a delete its header. */
    record Seen(String table, String key, String id, boolean delete, JsonNode json) {
        String op() {
            return json.path("op").asText();
        }

        long committedAt() {
            return json.at("/source/ts_us").asLong();
        }

        @Override
        public String toString() {
            return "%s %s %s v%s at %s".formatted(table, key, op(), json.at("/after/v"), json.at("/source/position"));
        }
    }

    static long now() {
        return micros(Instant.now());
    }

    static long throughOf(JsonNode progress) {
        return micros(Instant.parse(progress.get("complete_through").asText()));
    }

    private static long micros(Instant time) {
        return ChronoUnit.MICROS.between(Instant.EPOCH, time);
    }

    /** Partitions are called like their root, with an underscore and more. */
    static String rootOf(String table) {
        return table.replaceAll("_.*", "");
    }
}
