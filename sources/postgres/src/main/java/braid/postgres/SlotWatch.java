package braid.postgres;

import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.function.LongConsumer;

/**
 * Checks that the slot is whole and is still being sent to a session, and otherwise ends the session's stream. It has a thread of its own,
 * since a server cannot shut down while its stream is open, and the session may be waiting for the sink.
 */
final class SlotWatch implements AutoCloseable {
    private static final Duration APART = Duration.ofMillis(500);

    /** Its questions are trivial, so it is the first to notice a network that has gone silent. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private final FutureTask<Void> watching;

    SlotWatch(
            Database catalog,
            Database replication,
            SourceConfig source,
            Checkpoint start,
            int serverPid,
            LongConsumer heldBytes)
            throws SQLException {
        catalog.setPatience(PATIENCE);
        Publisher publisher = Publisher.impatient(catalog, source);
        Callable<Void> watch = () -> {
            while (true) {
                Slot slot = History.requireSlot(catalog, source, start);
                heldBytes.accept(slot.heldBytes());
                if (slot.readerPid() != serverPid) {
                    throw new SQLException("The server has ended the connection that read the slot.");
                }
                publisher.releaseBroken(); // No survey runs while the stream is far behind.
                Thread.sleep(APART.toMillis());
            }
        };
        watching = new FutureTask<>(watch) {
            @Override
            protected void done() {
                replication.close();
            }
        };
        new Thread(watching, source.slot() + "-watch").start();
    }

    void throwIfFailed() throws SQLException, InterruptedException {
        if (watching.isDone()) {
            Rounds.outcome(watching);
        }
    }

    @Override
    public void close() {
        watching.cancel(true);
    }
}
