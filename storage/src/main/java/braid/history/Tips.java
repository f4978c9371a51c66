package braid.history;

import braid.model.PartitionSet;
import braid.model.Position;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;

/** The stored form of where each partition's log ends: the positions of their last changes, in stream order. */
final class Tips {
    private Tips() {}

    static Bytes encode(List<Position> tips) {
        ByteWriter out = new ByteWriter(12 * tips.size());
        Position previous = new Position(0, 0, 0);
        for (Position tip : tips) {
            out.writeVarint(tip.stamp() - previous.stamp());
            out.writeSigned(tip.partition() - previous.partition());
            out.writeVarint(tip.sequence());
            previous = tip;
        }
        return Bytes.of(out.toArray());
    }

    static List<Position> decode(Bytes bytes, PartitionSet wanted) {
        List<Position> tips = new ArrayList<>();
        Position tip = new Position(0, 0, 0);
        for (ByteReader in = bytes.reader(); in.hasRemaining(); ) {
            tip = new Position(tip.stamp() + in.readVarint(), tip.partition() + in.readSigned(), in.readVarint());
            if (wanted.contains(tip.partition())) {
                tips.add(tip);
            }
        }
        return tips;
    }
}
