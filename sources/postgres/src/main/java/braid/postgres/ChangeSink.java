package braid.postgres;

import java.util.Collection;
import java.util.List;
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

    /** Returns whether it is still deleting the rows of a sweep. Its checkpoints keep what is left of that. */
    default boolean isSweeping() {
        return false;
    }

    /** Has it go on with that for a moment. */
    default void sweepSome() throws InterruptedException {}

    /** Says that the source's patterns now leave out a table and all other partitions of its root, also if their copy has not ended. */
    default void onExcluded(Table table) {}

    /** Gives it the first place of the session's own marker, which is above all that any capture has handed over. */
    default void onMarker(Position place) {}

    /**
     * A row that the sink has lost, and wants to be read again if the table still has it.
     *
     * @param key as PostgreSQL takes it, or empty if only a copy of the table can find the row
     */
    record WantedRow(String table, List<String> key) {}

    /** Is asked at each marker, just before the checkpoint that awaits these rows. The tables have been surveyed by then. */
    default List<WantedRow> wantedRows(Collection<Table> captured) {
        return List.of();
    }

    /** Saves the checkpoint once all changes and checkpoints before it are saved, and then completes. */
    CompletableFuture<?> save(Checkpoint checkpoint);
}
