package braid.postgres;

import static braid.postgres.SourceException.historyLost;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * The slot's messages after a checkpoint.
 *
 * <p>A slot is often behind the checkpoint, also after a crash of the server, and then sends the checkpoint's own
 * transaction again. If another transaction is in that place, the database was put back to older files and has written
 * a different history since. Nothing else shows that, since its identity and its timeline stay the same.
 */
final class SlotStream implements AutoCloseable {
    private static final int STATUS_INTERVAL_MS = 100;

    /** A row is held as bytes, as text, and as JSON in a buffer that doubles and in its copy. */
    private static final int COPIES_OF_A_ROW = 6;

    private final PgOutput parser;
    private final PGReplicationStream stream;
    private final Checkpoint start;
    private final int serverPid;
    private final Budget.Hold memory;
    private boolean holdsMessage;
    private boolean reachedStart;

    SlotStream(Database replication, Database queries, SourceConfig source, Checkpoint start, Budget messages)
            throws SQLException {
        this.start = start;
        parser = new PgOutput(queries.text());
        this.memory = messages.newHold();
        History.requireSameServer(replication, start);
        History.requireSlot(queries, source, start);
        PGConnection connection = replication.connection().unwrap(PGConnection.class);
        serverPid = replication.row("SELECT pg_backend_pid()", row -> row.getInt(1));
        // The server's timeout is how a connection that has gone silent is noticed, so it must be on.
        replication.execute("SET wal_sender_timeout = " + Database.PATIENCE.toMillis());
        if (queries.text().isRaw()) {
            replication.execute("SET client_encoding = SQL_ASCII"); // Which converts nothing.
        }
        stream = connection
                .getReplicationAPI()
                .replicationStream()
                .logical()
                .withSlotName(source.slot())
                .withSlotOption("proto_version", 1)
                .withSlotOption("publication_names", source.slot())
                .withSlotOption("messages", true)
                .withStatusInterval(STATUS_INTERVAL_MS, TimeUnit.MILLISECONDS)
                .withAutomaticFlush(false) // Otherwise the driver confirms positions of its own accord.
                .start();
        // The driver has set the socket's timeout to the status interval, and would hide one in the midst of a message.
        replication.setPatience(Database.PATIENCE);
        // Only now can nobody else move the slot.
        long confirmed = History.requireSlot(queries, source, start).confirmedLsn();
        if (confirmed > start.lsn()) {
            throw historyLost("The slot " + source.slot() + " is ahead of what was saved: it was made anew or read by"
                    + " another program, or the saved changes were put back to a backup.");
        }
        if (queries.currentLsn() < start.lsn()) {
            throw restored();
        }
        reachedStart = confirmed == start.lsn();
        replication.admitLargeMessagesBy(bytes -> {
            memory.take(COPIES_OF_A_ROW * bytes);
            holdsMessage = true;
        });
    }

    int serverPid() {
        return serverPid;
    }

    /** Waits about a millisecond for a message. The one before must have been dealt with. */
    Optional<PgOutput.Message> poll() throws SQLException {
        if (holdsMessage) {
            holdsMessage = false;
            memory.release();
        }
        long began = System.nanoTime();
        ByteBuffer bytes = stream.readPending();
        if (bytes == null) {
            if (stream.isClosed() || System.nanoTime() - began >= Database.PATIENCE.toNanos()) {
                throw new SQLException("The server has stopped sending changes.");
            }
            return Optional.empty();
        }
        Optional<PgOutput.Message> message =
                parser.parse(bytes, stream.getLastReceiveLSN().asLong());
        if (reachedStart) {
            return message;
        }
        if (message.orElse(null) instanceof PgOutput.Commit commit && commit.endLsn() >= start.lsn()) {
            if (commit.endLsn() != start.lsn() || commit.commitMicros() != start.commitMicros()) {
                throw restored();
            }
            reachedStart = true;
        }
        return Optional.empty();
    }

    /** Lets the server forget the log up to here. It hears of that with the next status message. */
    void confirm(long lsn) {
        stream.setFlushedLSN(LogSequenceNumber.valueOf(lsn));
        stream.setAppliedLSN(LogSequenceNumber.valueOf(lsn));
    }

    @Override
    public void close() {
        memory.close();
    }

    static SourceException restored() {
        return historyLost("The database was restored: its log no longer has the last transaction that was saved.");
    }
}
