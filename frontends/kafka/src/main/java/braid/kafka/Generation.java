package braid.kafka;

import braid.wire.Bytes;
import braid.wire.Records;
import java.util.List;

/**
 * A finished rebalance. It is stored before any consumer hears of it, so another frontend can go on without a new one.
 *
 * @param beginnings one for each topic that this generation or an earlier one was assigned
 */
record Generation(
        int number, String protocolType, String protocol, String leader, List<Seat> seats, List<Beginning> beginnings) {
    record Seat(Member.Profile profile, Bytes assignment) {}

    /** When the consumer joined that was the first to be assigned a topic, and in which generation. See {@link StartOffsets}. */
    record Beginning(String topic, long millis, int generation) {}

    static Generation decode(Bytes state) {
        return state.length() == 0
                ? new Generation(0, "", "", "", List.of(), List.of())
                : Records.decode(Generation.class, state);
    }

    Generation withoutMembers() {
        return new Generation(number, protocolType, protocol, leader, List.of(), beginnings);
    }

    Bytes encode() {
        return Records.encode(Generation.class, this);
    }
}
