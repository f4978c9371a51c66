package braid.postgres;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one database: copies its tables, and hands every change after that to a sink. It uses three connections, one
 * of them for replication. Nothing is kept outside the sink and the slot, so another process can take over at any time.
 */
public final class Capture {
    private static final Logger LOG = LoggerFactory.getLogger(Capture.class);
    private static final long RECONNECT_MS = 500;

    /**
     * How the connection to the database is doing.
     *
     * @param failure why its last connection or attempt failed, unless it has connected since
     * @param heldWalBytes how much log the server keeps for the slot, as last seen
     */
    public record Status(Optional<String> failure, long heldWalBytes) {}

    private final SourceConfig source;
    private final ChangeSink sink;
    private final SourceMemory memory;
    private final Backfills backfills = new Backfills();
    private final FetchSizes fetchSizes = new FetchSizes();
    private final FirstChanges.Attempts attempts = new FirstChanges.Attempts();
    private volatile @Nullable String failure;
    private volatile long heldWalBytes;

    public Capture(SourceConfig source, ChangeSink sink, SourceMemory memory) {
        this.memory = memory;
        this.source = source;
        this.sink = sink;
    }

    /**
     * Begins a source's history, or another after one was lost: replaces the slot, and saves the first checkpoint. The next
     * capture copies every table, and the sweep at the end of each copy removes the rows whose deletes were missed.
     *
     * @param generation higher than any before
     */
    public static void begin(SourceConfig source, ChangeSink sink, long generation) throws SQLException {
        sink.save(History.begin(source, generation, sink.load())).join();
    }

    /** Removes the slot, so that the server keeps no more log, and the publication unless another role owns it. */
    public static void drop(SourceConfig source) throws SQLException {
        try (Database database = Database.takeOver(source)) {
            Slot.drop(database, source);
            Publication.dropIfOwn(database, source);
        }
    }

    /** Returns the {@link Table#root} of each table that a source does not select, by its schema and name. */
    public static Map<List<String>, List<String>> unselectedTables(SourceConfig source) throws SQLException {
        try (Database database = Database.forQueries(source)) {
            return new TableSurvey(database, source).unselected();
        }
    }

    /** Returns how much log the server keeps for a source, whether or not that is running. */
    public static long heldWalBytes(SourceConfig source) throws SQLException {
        try (Database database = Database.forQueries(source)) {
            return heldWalBytes(database, source);
        }
    }

    /**
     * Does for a source that does not run what cannot wait: it takes the tables out of the publication whose writes that makes
     * fail. Returns {@link #heldWalBytes}.
     */
    public static long tend(SourceConfig source) throws SQLException {
        try (Database database = Database.forQueries(source)) {
            new Publisher(database, source).releaseBroken();
            return heldWalBytes(database, source);
        }
    }

    private static long heldWalBytes(Database database, SourceConfig source) throws SQLException {
        return Slot.find(database, source).map(Slot::heldBytes).orElse(0L);
    }

    /**
     * Captures until the thread is interrupted, and connects again whenever the database fails. Call it once.
     *
     * @throws SourceException if that cannot help
     */
    public void run() throws InterruptedException {
        try {
            Checkpoint start = load(source, sink);
            Checkpoints checkpoints = new Checkpoints(sink, start);
            Handed handed = new Handed(sink);
            while (true) {
                try {
                    runSession(handed, checkpoints);
                } catch (FetchSizes.Shrunk planned) {
                    LOG.info("The source {} connects again, to copy a table's large rows one at a time", source.name());
                } catch (SQLException e) {
                    noteFailure(e);
                }
                checkpoints.awaitAll();
                Thread.sleep(RECONNECT_MS);
            }
        } finally {
            backfills.end();
        }
    }

    /** Has a table copied again, by its {@link Table#id}. Completes once the request would survive a crash. */
    public CompletableFuture<Void> backfill(String table) {
        return backfills.add(table);
    }

    /** The sink's latest checkpoint tells the rest: how far the source is, and what it copies or has suspended. */
    public Status status() {
        return new Status(Optional.ofNullable(failure), heldWalBytes);
    }

    private void runSession(Handed handed, Checkpoints checkpoints) throws SQLException, InterruptedException {
        try (Database catalog = Database.takeOver(source);
                Database replication = Database.forReplication(source);
                Database queries = Database.forQueries(source);
                Rounds rounds = new Rounds(queries, source, fetchSizes, memory.chunks())) {
            requireSoundServer(catalog, checkpoints);
            catalog.execute("SET idle_session_timeout = 0");
            Checkpoint start = checkpoints.saved();
            ValueFormats formats = new ValueFormats(catalog);
            ChangeJson json = new ChangeJson(source, formats);
            try (SlotStream stream = new SlotStream(replication, catalog, source, start, memory.messages());
                    SlotWatch watch = new SlotWatch(
                            catalog, replication, source, start, stream.serverPid(), bytes -> heldWalBytes = bytes);
                    Session session = new Session(
                            stream,
                            rounds,
                            catalog,
                            source,
                            json,
                            formats,
                            sink,
                            handed,
                            checkpoints,
                            backfills,
                            attempts,
                            memory)) {
                failure = null;
                follow(session, watch);
            }
        }
    }

    private static void follow(Session session, SlotWatch watch) throws SQLException, InterruptedException {
        try {
            while (!Thread.interrupted()) {
                session.step();
            }
        } catch (SQLException e) {
            watch.throwIfFailed(); // If it has ended the stream, it knows why.
            throw e;
        }
        throw new InterruptedException();
    }

    /** An earlier release may have followed this server, so its tables are copied once it has been updated. */
    private static void requireSoundServer(Database database, Checkpoints checkpoints)
            throws SQLException, InterruptedException {
        Optional<String> problem = ServerVersion.of(database).problem();
        if (problem.isPresent()) {
            Checkpoint copying = checkpoints.saved().copyingAll();
            if (!copying.equals(checkpoints.saved())) {
                checkpoints.save(copying);
                checkpoints.awaitAll();
            }
            throw new SourceException(SourceException.Kind.NOT_READY, problem.get());
        }
    }

    private void noteFailure(SQLException e) {
        String message = String.valueOf(e.getMessage());
        if (!message.equals(failure)) {
            LOG.warn("The source {} will connect again: {}", source.name(), message);
        }
        failure = message;
    }

    private static Checkpoint load(SourceConfig source, ChangeSink sink) {
        return sink.load()
                .orElseThrow(() -> SourceException.invalid("The source " + source.name() + " has not been created."));
    }
}
