package braid.postgres;

import static braid.postgres.SourceException.historyLost;

import braid.postgres.Checkpoint.Origin;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Begins a source's history in a database, and checks later that the database still continues it. */
final class History {
    private History() {}

    /** Makes the publication and the slot, and returns the first checkpoint. Its first survey starts the copies. */
    static Checkpoint begin(SourceConfig source) throws SQLException {
        requireReady(source);
        try (Database database = Database.forQueries(source)) {
            if (Slot.find(database, source).isPresent()) {
                throw new SourceException(
                        SourceException.Kind.NOT_READY,
                        "The slot " + source.slot() + " exists already. Give the source another name, or if nothing"
                                + " needs that slot, run SELECT pg_drop_replication_slot('" + source.slot() + "').");
            }
            return start(database, source, 1, Map.of());
        }
    }

    /** Replaces the slot. Every table counts as suspended, so each is copied, or is found to be dropped. */
    static Checkpoint beginAgain(SourceConfig source, Checkpoint lost) throws SQLException {
        requireReady(source);
        Map<String, Checkpoint.Suspension> suspended = new HashMap<>(lost.suspended());
        lost.tables()
                .forEach((id, table) ->
                        suspended.put(id, new Checkpoint.Suspension(table, "The source is being repaired.")));
        try (Database database = Database.forQueries(source)) {
            Slot.drop(database, source);
            return start(database, source, lost.generation() + 1, suspended);
        }
    }

    private static void requireReady(SourceConfig source) throws SQLException {
        List<String> problems = SourceCheck.problems(source);
        if (!problems.isEmpty()) {
            throw new SourceException(SourceException.Kind.NOT_READY, String.join("\n", problems));
        }
    }

    private static Checkpoint start(
            Database database, SourceConfig source, int generation, Map<String, Checkpoint.Suspension> suspended)
            throws SQLException {
        // First the publication, since pgoutput fails on any change from before it existed.
        long publication = Publication.findOrCreate(database, source).version();
        long lsn = Slot.create(database, source).confirmedLsn();
        try (Database replication = Database.forReplication(source)) {
            Origin origin = identify(replication, publication);
            return new Checkpoint(origin, generation, lsn, 0, 0, Map.of(), suspended, Map.of(), Map.of());
        }
    }

    static void requireSameServer(Database replication, Checkpoint checkpoint) throws SQLException {
        Origin was = checkpoint.origin();
        Origin now = identify(replication, was.publicationVersion());
        if (!now.systemId().equals(was.systemId())) {
            throw historyLost("This is another PostgreSQL server than the one that was captured.");
        } else if (now.timeline() != was.timeline()) {
            throw historyLost("The database was promoted or restored: its timeline is " + now.timeline() + ", not "
                    + was.timeline() + ".");
        }
    }

    /** Returns the slot, if it and the publication can still send everything after the checkpoint. */
    static Slot requireSlot(Database database, SourceConfig source, Checkpoint checkpoint) throws SQLException {
        Optional<Publication> publication = Publication.find(database, source);
        if (publication
                .filter(found -> found.version() == checkpoint.origin().publicationVersion())
                .isEmpty()) {
            throw historyLost("The publication " + source.slot() + " was dropped or altered.");
        }
        Slot slot = Slot.find(database, source)
                .filter(Slot::fits)
                .orElseThrow(() -> historyLost("The slot " + source.slot() + " is gone."));
        if (slot.invalid()) {
            throw historyLost("The slot " + source.slot() + " fell further behind than max_slot_wal_keep_size.");
        }
        return slot;
    }

    private static Origin identify(Database replication, long publication) throws SQLException {
        try (Statement statement = replication.connection().createStatement();
                ResultSet row = statement.executeQuery("IDENTIFY_SYSTEM")) {
            row.next();
            return new Origin(row.getString("systemid"), row.getInt("timeline"), publication);
        }
    }
}
