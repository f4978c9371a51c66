package braid.protocol;

import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Fields;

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
}
