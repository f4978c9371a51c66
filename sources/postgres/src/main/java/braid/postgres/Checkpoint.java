package braid.postgres;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * All that a capture needs to go on after one transaction. It is plain data, which Jackson can write and read.
 *
 * @param lsn the end of that transaction's commit, up to which the slot may be confirmed
 * @param commitMicros its commit time, by which it is recognized when the slot sends it again
 * @param heardThroughMicros every commit that had returned by this time, on the database's clock, is before the
 *     checkpoint. A table is complete up to it unless it is named in {@code suspended}, {@code copies} or {@code
 *     rereads}.
 * @param tables the tables being captured, by id. It is the same object until a definition changes.
 * @param suspended why the other selected tables are not captured
 * @param rereads for each table, the keys of the rows whose latest change lacked an unchanged large value
 */
public record Checkpoint(
        Origin origin,
        long generation,
        long lsn,
        long commitMicros,
        long heardThroughMicros,
        Map<String, Table> tables,
        Map<String, Suspension> suspended,
        Map<String, Copy> copies,
        Map<String, Set<List<String>>> rereads) {

    /** Returns the same with some tables left out until the next survey, which copies them. */
    public Checkpoint suspending(Predicate<Table> which, String reason) {
        Map<String, Suspension> more = new HashMap<>(suspended);
        tables.values().stream().filter(which).forEach(table -> more.put(table.id(), new Suspension(table, reason)));
        return new Checkpoint(
                origin,
                generation,
                lsn,
                commitMicros,
                heardThroughMicros,
                without(tables, more.keySet()),
                more,
                without(copies, more.keySet()),
                without(rereads, more.keySet()));
    }

    /** Returns a smaller one, after which the tables that have rows to reread are copied whole. */
    public Checkpoint withCopiesForRereads() {
        Map<String, Copy> more = new HashMap<>(copies);
        Copy fresh = Copy.from(new Position(generation, lsn, 0));
        rereads.keySet().forEach(table -> more.merge(table, fresh, (running, unused) -> running.andAgain()));
        return new Checkpoint(
                origin, generation, lsn, commitMicros, heardThroughMicros, tables, suspended, more, Map.of());
    }

    public Checkpoint withTables(Map<String, Table> captured) {
        return new Checkpoint(
                origin, generation, lsn, commitMicros, heardThroughMicros, captured, suspended, copies, rereads);
    }

    private static <T> Map<String, T> without(Map<String, T> byTable, Set<String> ids) {
        Map<String, T> rest = new HashMap<>(byTable);
        rest.keySet().removeAll(ids);
        return rest;
    }

    /** Which server, and which of its histories, the log's numbers belong to. */
    public record Origin(String systemId, int timeline, long publicationVersion) {}

    public record Suspension(Table table, String reason) {}

    /**
     * A copy of a table that is under way.
     *
     * @param after the key of the last row copied, or nothing at first
     * @param again whether another copy has to follow
     * @param allRead whether only its sweep is left
     */
    public record Copy(Position since, List<String> after, boolean again, boolean allRead) {
        static Copy from(Position since) {
            return new Copy(since, List.of(), false, false);
        }

        Copy andAgain() {
            return new Copy(since, after, true, allRead);
        }
    }
}
