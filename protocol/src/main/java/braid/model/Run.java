package braid.model;

import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Fields;
import java.util.Comparator;

/**
 * Consecutive changes of one partition with one stamp: the unit that is stored, merged and paged, so that only writers
 * and consumers handle single changes.
 *
 * @param changes {@code count} changes in {@link ChangeFormat}
 */
public record Run(long stamp, long partition, long firstSequence, int count, Bytes changes) {
    public static final Comparator<Run> STREAM_ORDER = (a, b) -> {
        if (a.stamp != b.stamp) {
            return Long.compare(a.stamp, b.stamp);
        }
        return a.partition != b.partition
                ? Long.compare(a.partition, b.partition)
                : Long.compare(a.firstSequence, b.firstSequence);
    };

    static final Fields<Run> FIELDS = new Fields<>() {
        @Override
        public void write(ByteWriter out, Run run) {
            out.writeSigned(run.stamp);
            out.writeSigned(run.partition);
            out.writeSigned(run.firstSequence);
            out.writeSigned(run.count);
            out.writeSized(run.changes);
        }

        @Override
        public Run read(ByteReader in) {
            return new Run(in.readSigned(), in.readSigned(), in.readSigned(), (int) in.readSigned(), in.readSized());
        }
    };

    public long lastSequence() {
        return firstSequence + count - 1;
    }

    /** Returns the position of the last change. */
    public Position end() {
        return new Position(stamp, partition, lastSequence());
    }

    /** Returns whether any change of the run comes after a position. */
    public boolean endsAfter(Position position) {
        return position.isBefore(stamp, partition, lastSequence());
    }
}
