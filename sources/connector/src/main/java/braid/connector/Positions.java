package braid.connector;

import braid.postgres.Position;
import braid.wire.ByteWriter;
import braid.wire.Bytes;

/**
 * Turns a capture's positions into a named writer's. The sink's own writes go between two of those, and may differ from
 * one run to the next. So theirs end with the epoch and a count: a shard drops them only once it has something later.
 */
final class Positions {
    private static final int INDEX_BYTES = 6;

    private final long epoch;
    private Position reached = new Position(0, 0, 0);
    private long count;

    Positions(long epoch) {
        this.epoch = epoch;
    }

    Bytes of(Position position) {
        reached = position;
        return encode(position).view();
    }

    /** Returns a position above all so far, and below any later one of the capture's. */
    Bytes nextAfter(Position passed) {
        reached = passed.compareTo(reached) > 0 ? passed : reached;
        ByteWriter out = encode(reached);
        out.writeFixed(epoch, Long.BYTES);
        out.writeFixed(++count, INDEX_BYTES);
        return out.view();
    }

    private static ByteWriter encode(Position position) {
        ByteWriter out = new ByteWriter(3 * Long.BYTES + 2 * INDEX_BYTES);
        out.writeFixed(position.generation(), Long.BYTES);
        out.writeFixed(position.lsn(), Long.BYTES);
        out.writeFixed(position.index(), INDEX_BYTES);
        return out;
    }
}
