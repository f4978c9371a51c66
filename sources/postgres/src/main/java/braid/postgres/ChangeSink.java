package braid.postgres;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Where a capture's changes go. Only the capture's thread calls it. An exception, or a future that fails, ends the
 * capture with nothing confirmed that was not saved, so a sink does its own retries.
 */
public interface ChangeSink {
    /** Returns the latest checkpoint that was saved, by this process or an earlier one. */
    Optional<Checkpoint> load();

    /** Returns the highest position that any part of the sink had from earlier captures, with its commit's time. */
    Position highestPosition();

    /**
     * Returns the version that every process which could take the source over speaks. It never falls. One of version 8 skips the
     * parts of a checkpoint that it does not know, and leaves them out of its own.
     */
    int clusterVersion();

    /**
     * Takes the next change, and may block. A new capture starts at the checkpoint, so the sink must drop the positions
     * that it already has. It must save the changes of one key in order.
     */
    void accept(CapturedChange change) throws InterruptedException;

    /**
     * Is asked at each marker from the end of a copy, whose sweep comes once the answer is yes. So a sink can look for old rows
     * while live changes go on.
     */
    boolean isReadyToSweep(Table table, Position olderThan);

    /** Saves the checkpoint once all changes and checkpoints before it are saved, and then completes. */
    CompletableFuture<?> save(Checkpoint checkpoint);
}
