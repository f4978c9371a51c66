package braid.connector;

import braid.postgres.Position;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Since;
import java.util.Arrays;

/**
 * Turns a capture's positions into a named writer's. The sink's own writes go between two of those, and may differ from
 * one run to the next. So theirs end with the epoch and a count: a shard drops them only once it has something later.
 */
final class Positions {
    private static final int INDEX_BYTES = 6;
    private static final int TIMED_BYTES = 3 * Long.BYTES + INDEX_BYTES;
    private static final int OWN_BYTES = Long.BYTES + INDEX_BYTES;

    private final long epoch;
    private Position reached = new Position(0, 0, 0);
    private long count;

    Positions(long epoch) {
        this.epoch = epoch;
    }

    Bytes of(Position position) {
        reached = position;
        return encodeWithTime(position).view();
    }

    /** Notes a position of the capture's at which nothing is written. */
    void pass(Position passed) {
        reached = passed.compareTo(reached) > 0 ? passed : reached;
    }

    boolean haveReached(Position other) {
        return reached.compareTo(other) >= 0;
    }

    /** Returns a position above all so far, and below any later one of the capture's. */
    Bytes nextAfter(Position passed) {
        pass(passed);
        ByteWriter out = encodeWithTime(reached);
        out.writeFixed(epoch, Long.BYTES);
        out.writeFixed(++count, INDEX_BYTES);
        return out.view();
    }

    /** Returns the capture's position in a writer's. What no source wrote gives some position that sorts about as it does. */
    static Position decode(Bytes written) {
        ByteReader in = Bytes.of(Arrays.copyOf(written.copy(), TIMED_BYTES)).reader();
        long generation = in.readFixed(Long.BYTES);
        long lsn = in.readFixed(Long.BYTES);
        long index = in.readFixed(INDEX_BYTES);
        boolean timed = written.length() == TIMED_BYTES || written.length() == TIMED_BYTES + OWN_BYTES;
        return new Position(atMostSigned(generation), atMostSigned(lsn), index, timed ? in.readFixed(Long.BYTES) : 0);
    }

    private static long atMostSigned(long unsigned) {
        return unsigned < 0 ? Long.MAX_VALUE : unsigned;
    }

    /** A position has a time only once the cluster has version 9. */
    @Since(9)
    private static ByteWriter encodeWithTime(Position position) {
        ByteWriter out = encode(position);
        if (position.commitMicros() != 0) {
            out.writeFixed(position.commitMicros(), Long.BYTES);
        }
        return out;
    }

    private static ByteWriter encode(Position position) {
        ByteWriter out = new ByteWriter(TIMED_BYTES + OWN_BYTES);
        out.writeFixed(position.generation(), Long.BYTES);
        out.writeFixed(position.lsn(), Long.BYTES);
        out.writeFixed(position.index(), INDEX_BYTES);
        return out;
    }
}
