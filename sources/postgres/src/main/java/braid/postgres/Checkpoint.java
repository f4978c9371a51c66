package braid.postgres;

import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a capture needs to go on after one transaction. It is plain data, which Jackson can write and read.
 *
 * @param lsn the end of that transaction's commit, up to which the slot may be confirmed
 * @param commitMicros its commit time, by which it is recognized when the slot sends it again
 * @param heardThroughMicros every commit that had returned by this time, on the database's clock, is before the
 *     checkpoint. A table is complete up to it unless it is suspended or {@linkplain #awaitsRows awaits rows}.
 * @param tables the tables being captured, by id. It is the same object until a definition changes.
 * @param suspended why the other selected tables are not captured
 * @param rereads for each table, the keys of the rows whose latest change lacked an unchanged large value
 * @param owed the definitions that come next, still in that transaction, or null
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
        Map<String, Set<List<String>>> rereads,
        Numbering numbering,
        Doubts doubts,
        @Nullable Owed owed) {

    /** Release 0.7.0 leaves the later parts out. */
    public Checkpoint {
        numbering = requireNonNullElse(numbering, Numbering.FIRST);
        doubts = requireNonNullElse(doubts, Doubts.NONE);
    }

    /** Returns the checkpoint with which a history begins. */
    static Checkpoint first(Origin origin, long generation, long lsn, Map<String, Suspension> suspended) {
        return new Checkpoint(
                origin,
                generation,
                lsn,
                0,
                0,
                Map.of(),
                suspended,
                Map.of(),
                Map.of(),
                Numbering.FIRST,
                Doubts.NONE,
                null);
    }

    /** Returns the same with some tables left out until the next survey, which copies them. */
    public Checkpoint suspending(Predicate<Table> which, String reason) {
        Map<String, Suspension> more = new HashMap<>(suspended);
        tables.values().stream().filter(which).forEach(table -> more.put(table.id(), new Suspension(table, reason)));
        Set<String> ids = more.keySet();
        return with(without(tables, ids), more, without(copies, ids), without(rereads, ids));
    }

    /** Returns a smaller one, after which the tables that have rows to reread are copied whole. */
    public Checkpoint withCopiesForRereads() {
        Map<String, Copy> more = new HashMap<>(copies);
        Copy fresh = Copy.from(new Position(generation, lsn, 0));
        rereads.keySet().forEach(table -> more.merge(table, fresh, (running, unused) -> running.andAgain()));
        return with(tables, suspended, more, Map.of());
    }

    /** Returns the same with a copy of every table about to begin. */
    Checkpoint copyingAll() {
        Map<String, Copy> all = new HashMap<>();
        tables.keySet().forEach(table -> all.put(table, Copy.from(new Position(generation, lsn, 0))));
        return with(tables, suspended, all, rereads);
    }

    public Checkpoint withTables(Map<String, Table> captured) {
        return with(captured, suspended, copies, rereads);
    }

    /** Returns the captured and the suspended tables. */
    public Stream<Table> known() {
        return Stream.concat(
                tables.values().stream(), suspended.values().stream().map(Suspension::table));
    }

    /** Returns whether a captured table may lack rows or have wrong ones, until a copy or a reread has ended. */
    public boolean awaitsRows(Table table) {
        return awaitsCopy(table) || rereads.containsKey(table.id());
    }

    /** Returns whether a captured table is being copied, or a survey has yet to decide on that. */
    public boolean awaitsCopy(Table table) {
        return copies.containsKey(table.id()) || table.wasAdopted() || doubts.concern(table.id());
    }

    Checkpoint withDoubts(Doubts others) {
        return new Checkpoint(
                origin,
                generation,
                lsn,
                commitMicros,
                heardThroughMicros,
                tables,
                suspended,
                copies,
                rereads,
                numbering,
                others,
                owed);
    }

    private Checkpoint with(
            Map<String, Table> tables,
            Map<String, Suspension> suspended,
            Map<String, Copy> copies,
            Map<String, Set<List<String>>> rereads) {
        return new Checkpoint(
                origin,
                generation,
                lsn,
                commitMicros,
                heardThroughMicros,
                tables,
                suspended,
                copies,
                rereads,
                numbering,
                doubts,
                owed);
    }

    private static <T> Map<String, T> without(Map<String, T> byTable, Set<String> ids) {
        Map<String, T> rest = new HashMap<>(byTable);
        rest.keySet().removeAll(ids);
        return rest;
    }

    /** Which server, and which of its histories, the log's numbers belong to. */
    public record Origin(String systemId, int timeline, long publicationVersion) {}

    /**
     * Which of the slot's rows count, and how they are numbered.
     *
     * @param byRecord whether a row's index comes from its place in the log. Release 0.7.0 counts the messages instead.
     * @param heardFrom for the oids of newly published tables, the place in the log before which rows are left to the copy
     */
    public record Numbering(boolean byRecord, Map<Long, Long> heardFrom) {
        static final Numbering FIRST = new Numbering(false, Map.of());
    }

    /**
     * Tables whose capture begins at a marker. This is saved before they are defined, since a reader counts on every change after a
     * definition, and a successor could not tell whether the sink has one.
     *
     * @param index that of the first definition in the marker's transaction
     * @param unheard the OIDs of those whose {@link FirstChanges} are owed too
     */
    public record Owed(List<Table> tables, long commitLsn, long commitMicros, int xid, long index, Set<Long> unheard) {}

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
