package braid.http;

import braid.model.Feed;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.HexFormat;

/**
 * The name of an HTTP writer, which holds all that any door must know to continue its lanes.
 *
 * @param table the table's {@link Feed#identity()}
 * @param since a stamp below all of the writer's writes, and above every lane that a shard had forgotten by then
 */
record WriterId(long table, long lane, long since) {
    private static final int CHECKED_BYTES = 22;

    static WriterId parse(String text) {
        if (text.matches("[0-9a-f]{" + 2 * (CHECKED_BYTES + 4) + "}")) {
            Bytes bytes = Bytes.of(HexFormat.of().parseHex(text));
            ByteReader in = bytes.reader();
            WriterId id = new WriterId(in.readFixed(6), in.readFixed(8), in.readFixed(8));
            if ((int) in.readFixed(4) == bytes.slice(0, CHECKED_BYTES).checksum()) {
                return id;
            }
        }
        throw Exchange.invalid("Not a writer's id. Pass it exactly as POST /v1/tables/{table}/writers returned it.");
    }

    @Override
    public String toString() {
        ByteWriter out = new ByteWriter();
        out.writeFixed(table, 6);
        out.writeFixed(lane, 8);
        out.writeFixed(since, 8);
        out.writeFixed(out.view().checksum(), 4);
        return HexFormat.of().formatHex(out.toArray());
    }
}
