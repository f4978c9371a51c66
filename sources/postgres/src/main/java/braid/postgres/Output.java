package braid.postgres;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** Numbers the changes and hands them to the sink. It outlives connections, so a reconnect hands nothing over twice. */
final class Output {
    private final ChangeSink sink;
    private final long generation;
    private Position handed = Position.BEFORE_ALL;
    private PgOutput.@Nullable Begin transaction;
    private long index;

    Output(ChangeSink sink, long generation) {
        this.sink = sink;
        this.generation = generation;
    }

    void begin(PgOutput.Begin begin) {
        transaction = begin;
        index = 0;
    }

    ChangeJson.Place nextPlace() {
        PgOutput.Begin begin = requireNonNull(transaction);
        return new ChangeJson.Place(new Position(generation, begin.commitLsn(), index++), begin);
    }

    boolean isReadyToSweep(Table table, Position olderThan) {
        return sink.isReadyToSweep(table, olderThan);
    }

    void hand(CapturedChange change) throws InterruptedException {
        if (change.position().compareTo(handed) > 0) {
            sink.accept(change);
            handed = change.position();
        }
    }
}
