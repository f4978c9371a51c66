package braid.postgres;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Runs one {@link Round} at a time, on a thread and a connection of its own, so that live changes never wait for it. */
final class Rounds implements AutoCloseable {
    /** Longer than the server's default deadlock_timeout, after which an autovacuum gives way. */
    private static final String LOCK_TIMEOUT = "2s";

    /** The driver's largest answer, and the rows that are kept of it. */
    private static final long MOST_CHUNK_BYTES = 48 << 20;

    /** After this the round goes without a chunk, since its marker is also the heartbeat. */
    private static final Duration WAIT_FOR_ROOM = Duration.ofMillis(500);

    private final Database database;
    private final SourceConfig source;
    private final FetchSizes sizes;
    private final ExecutorService thread;
    private Budget.Hold reading;
    private Budget.Hold sending;
    private @Nullable Round round;
    private @Nullable Future<Round.Result> result;

    Rounds(Database database, SourceConfig source, FetchSizes sizes, Budget chunks) throws SQLException {
        this.reading = chunks.newHold();
        this.sending = chunks.newHold();
        this.database = database;
        this.source = source;
        this.sizes = sizes;
        database.execute("SET lock_timeout = '" + LOCK_TIMEOUT + "'");
        thread = Executors.newSingleThreadExecutor(task -> new Thread(task, source.slot() + "-queries"));
    }

    boolean isIdle() {
        return round == null;
    }

    void start(Round next) {
        round = next;
        Budget.Hold memory = reading;
        result = thread.submit(() -> run(next, memory));
    }

    /** A chunk's size is not known before it is read, so the most is reserved, and the rest is given back at once. */
    private Round.Result run(Round next, Budget.Hold memory) throws SQLException, InterruptedException {
        boolean mayRead = next.request().isEmpty() || memory.take(MOST_CHUNK_BYTES, WAIT_FOR_ROOM);
        Round.Result found = (mayRead ? next : next.withoutRequest()).run(database, source, sizes);
        memory.tryResize(found.chunk().map(Chunk::bytes).orElse(0L));
        return found;
    }

    boolean awaits(PgOutput.Emitted message) {
        return round != null
                && message.prefix().equals(source.slot())
                && message.content().equals(round.marker());
    }

    /** Ends the round whose marker has come. */
    Round.Result finish() throws SQLException, InterruptedException {
        Round.Result finished = outcome(requireNonNull(result));
        round = null;
        result = null;
        Budget.Hold empty = sending;
        sending = reading;
        reading = empty;
        return finished;
    }

    /** Frees the room of the last round's chunk. */
    void onChunkSent() {
        sending.release();
    }

    /** Returns the result of a round that only awaits its marker, and throws if it has failed. */
    Optional<Round.Result> peek() throws SQLException, InterruptedException {
        return result != null && result.isDone() ? Optional.of(outcome(result)) : Optional.empty();
    }

    /** Others may use the connection while no round runs. */
    Database database() {
        return database;
    }

    static <T> T outcome(Future<T> future) throws SQLException, InterruptedException {
        try {
            return future.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof SQLException failure) {
                throw failure;
            }
            throw e.getCause() instanceof SourceException fault ? fault : new IllegalStateException(e.getCause());
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
        reading.close();
        sending.close();
    }
}
