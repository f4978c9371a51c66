package braid.postgres;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Runs one {@link Round} at a time, on a thread and a connection of its own, so that live changes never wait for it. */
final class Rounds implements AutoCloseable {
    /** Longer than the server's default deadlock_timeout, after which an autovacuum gives way. */
    private static final String LOCK_TIMEOUT = "2s";

    private final Database database;
    private final SourceConfig source;
    private final FetchSizes sizes;
    private final ExecutorService thread;
    private @Nullable Round round;
    private @Nullable Future<Round.Result> result;
    private @Nullable Future<?> inspection;

    Rounds(Database database, SourceConfig source, FetchSizes sizes) throws SQLException {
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
        result = thread.submit(() -> next.run(database, source, sizes));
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
        return finished;
    }

    /** Checks in the background that the slot is whole and is still being sent by this process of the server. */
    void inspectSlot(Checkpoint checkpoint, int serverPid, LongConsumer heldBytes) {
        if (inspection == null) {
            inspection = thread.submit(() -> {
                Slot slot = History.requireSlot(database, source, checkpoint);
                heldBytes.accept(slot.heldBytes());
                if (slot.readerPid() != serverPid) {
                    throw new SQLException("The server has ended the connection that read the slot.");
                }
                new Publisher(database, source).releaseBroken(); // No survey runs while the stream is far behind.
                return slot;
            });
        }
    }

    void throwIfFailed() throws SQLException, InterruptedException {
        if (result != null && result.isDone()) {
            outcome(result);
        }
        if (inspection != null && inspection.isDone()) {
            outcome(inspection);
            inspection = null;
        }
    }

    private static <T> T outcome(Future<T> future) throws SQLException, InterruptedException {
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
    }
}
