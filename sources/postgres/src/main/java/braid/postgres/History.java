package braid.postgres;

import static braid.postgres.SourceException.historyLost;

import braid.postgres.Checkpoint.Origin;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.Optional;

/** Begins a source's history in a database, and checks later that the database still continues it. */
public final class History {
    /** Longer than a source waits before it connects again. */
    private static final String BETWEEN_LOOKS = "SELECT pg_sleep(0.7)";

    private History() {}

    /** Throws if somebody reads the slot of a source that has stopped reading it. */
    public static void requireUnread(SourceConfig source) throws SQLException {
        try (Database database = Database.forQueries(source)) {
            requireUnread(database, source);
            database.execute(BETWEEN_LOOKS);
            requireUnread(database, source);
        }
    }

    private static void requireUnread(Database database, SourceConfig source) throws SQLException {
        int reader = Slot.find(database, source).map(Slot::readerPid).orElse(0);
        if (reader != 0) {
            throw new SourceException(
                    SourceException.Kind.NOT_READY,
                    ("Another cluster reads the slot %s, through the server's process %d, and would lose changes."
                                    + " If this one is a rehearsal, drop the source with --leave-slot. Otherwise stop the other, and try again.")
                            .formatted(source.slot(), reader));
        }
    }

    /**
     * Makes the publication and a new slot, and returns the first checkpoint, whose first survey starts the copies. Every
     * table of an earlier history counts as suspended, so each is copied, or is found to be dropped.
     */
    static Checkpoint begin(SourceConfig source, long generation, Optional<Checkpoint> earlier) throws SQLException {
        SourceCheck.requireServer(source);
        Map<String, Checkpoint.Suspension> suspended = earlier.map(
                        lost -> lost.suspending(table -> true, "The source is being repaired.")
                                .suspended())
                .orElse(Map.of());
        try (Database database = Database.takeOver(source)) {
            Slot.drop(database, source);
            return start(database, source, generation, suspended);
        }
    }

    private static Checkpoint start(
            Database database, SourceConfig source, long generation, Map<String, Checkpoint.Suspension> suspended)
            throws SQLException {
        // First the publication, since pgoutput fails on any change from before it existed.
        long publication = Publication.findOrCreate(database, source).version();
        long lsn = Slot.create(database, source).confirmedLsn();
        try (Database replication = Database.forReplication(source)) {
            Origin origin = identify(replication, publication);
            return Checkpoint.first(origin, generation, lsn, suspended);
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
