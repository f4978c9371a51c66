package braid.model;

import braid.wire.ByteReader;

/** Steps through the index of a {@link Piece}, one run at a time, without opening the piece's body. */
public final class RunIndex {
    private final ByteReader in;
    private long stamp;
    private long partition;
    private long firstSequence;
    private int count;
    private int length;

    RunIndex(Piece piece) {
        in = piece.index().reader();
        stamp = piece.stamp();
        partition = piece.partition();
    }

    /** Moves to the next run, or returns false after the last. */
    public boolean next() {
        if (!in.hasRemaining()) {
            return false;
        }
        stamp += in.readVarint();
        partition += in.readSigned();
        firstSequence = in.readVarint();
        count = (int) in.readVarint();
        length = (int) in.readVarint();
        return true;
    }

    public long stamp() {
        return stamp;
    }

    public long partition() {
        return partition;
    }

    public long firstSequence() {
        return firstSequence;
    }

    public long lastSequence() {
        return firstSequence + count - 1;
    }

    public int count() {
        return count;
    }

    /** Returns the size of the run's changes when expanded. */
    public int length() {
        return length;
    }

    public boolean endsAfter(Position position) {
        return position.isBefore(stamp, partition, lastSequence());
    }
}
