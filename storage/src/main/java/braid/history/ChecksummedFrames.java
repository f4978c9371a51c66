package braid.history;

import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.MalformedException;

/** A frame is a length, a checksum and that many bytes. Everything in a history file but its blocks is in one. */
final class ChecksummedFrames {
    static final int OVERHEAD = 8;

    private ChecksummedFrames() {}

    static void write(ByteWriter out, Bytes content) {
        out.writeFixed(content.length(), 4);
        out.writeFixed(content.checksum(), 4);
        out.writeRaw(content);
    }

    static Bytes of(Bytes content) {
        ByteWriter out = new ByteWriter(OVERHEAD + content.length());
        write(out, content);
        return out.view();
    }

    static Bytes verified(Bytes content, int checksum) {
        if (content.checksum() != checksum) {
            throw new MalformedException("a checksum does not match");
        }
        return content;
    }
}
