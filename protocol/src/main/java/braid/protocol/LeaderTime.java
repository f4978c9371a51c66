package braid.protocol;

import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Fields;
import org.jspecify.annotations.Nullable;

/**
 * A moment by the stopwatch of a shard's leader, which no setting of a clock can move.
 *
 * @param tenure a random name for one term of one leader. Moments of different tenures cannot be compared.
 * @param millis since the tenure began
 */
public record LeaderTime(int tenure, long millis) {
    /** Belongs to no tenure, so as a deadline it has always passed. */
    public static final LeaderTime UNKNOWN = new LeaderTime(0, 0);

    static final Fields<LeaderTime> FIELDS = new Fields<>() {
        @Override
        public void write(ByteWriter out, LeaderTime time) {
            out.writeSigned(time.tenure);
            out.writeSigned(time.millis);
        }

        @Override
        public LeaderTime read(ByteReader in) {
            return new LeaderTime(in.readInt(), in.readSigned());
        }
    };

    /** Writes what {@link braid.wire.Records#writeNullable} would, without looking the format up for each batch. */
    static void writeNullable(ByteWriter out, @Nullable LeaderTime time) {
        out.writeByte(time == null ? 0 : 1);
        if (time != null) {
            out.writeByte(ByteWriter.signedBytes(time.tenure) + ByteWriter.signedBytes(time.millis));
            FIELDS.write(out, time);
        }
    }

    static @Nullable LeaderTime readNullable(ByteReader in) {
        if (in.readByte() == 0) {
            return null;
        }
        int outer = in.enter();
        LeaderTime time = FIELDS.read(in);
        in.leave(outer);
        return time;
    }
}
