package braid.kafka;

import braid.wire.Bytes;
import braid.wire.Records;
import java.util.List;

/** A finished rebalance. It is stored before any consumer hears of it, so another door can go on without a new one. */
record Generation(int number, String protocolType, String protocol, String leader, List<Seat> seats) {
    record Seat(Member.Profile profile, Bytes assignment) {}

    static Generation decode(Bytes state) {
        return state.length() == 0 ? new Generation(0, "", "", "", List.of()) : Records.decode(Generation.class, state);
    }

    Bytes encode() {
        return Records.encode(Generation.class, this);
    }
}
