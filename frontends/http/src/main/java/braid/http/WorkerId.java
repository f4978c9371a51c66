package braid.http;

import braid.protocol.GroupProtocol.JoinedAfter;
import braid.protocol.GroupProtocol.LogEnd;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** The name of an HTTP worker. It is all that a worker keeps, so it says in which history the worker joined or last committed. */
record WorkerId(long member, JoinedAfter joined) {
    /** The ids of earlier releases have only the member. */
    private static final Pattern FORM = Pattern.compile("[0-9a-f]{16}([0-9a-f]{38})?");

    static WorkerId parse(String text) {
        if (!FORM.matcher(text).matches()) {
            throw Exchange.invalid("Not a worker's id. Pass it as POST /v1/groups/{group}/workers returned it.");
        }
        ByteReader in = Bytes.of(HexFormat.of().parseHex(text)).reader();
        long member = in.readFixed(8);
        if (!in.hasRemaining()) {
            return new WorkerId(member, JoinedAfter.UNKNOWN);
        }
        int recoveries = (int) in.readFixed(3);
        int checksum = (int) in.readFixed(4);
        return new WorkerId(
                member, new JoinedAfter(recoveries, checksum, new LogEnd(in.readFixed(8), (int) in.readFixed(4))));
    }

    /** Returns the id that a commit's answer gives. One of an earlier release knows too little to be renewed. */
    WorkerId after(LogEnd commit) {
        return joined.logEnd() == null
                ? this
                : new WorkerId(member, new JoinedAfter(joined.recoveries(), joined.checksum(), commit));
    }

    @Override
    public String toString() {
        ByteWriter out = new ByteWriter();
        out.writeFixed(member, 8);
        LogEnd logEnd = joined.logEnd();
        if (logEnd != null) {
            out.writeFixed(joined.recoveries(), 3);
            out.writeFixed(joined.checksum(), 4);
            out.writeFixed(logEnd.stamp(), 8);
            out.writeFixed(logEnd.epoch(), 4);
        }
        return HexFormat.of().formatHex(out.toArray());
    }
}
