package braid.history;

import braid.journal.RecordAddress;
import braid.model.Piece;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.List;

/**
 * An element of a block that lists pieces. Every body has a <em>home</em> in the history file, after that block. One that
 * the journal has kept is not written there, so its home is a hole until that segment has to go.
 *
 * @param head the piece without its body
 * @param address of the body in the journal, or {@link RecordAddress#NOT_KEPT}. Its width is fixed, so that a window has the same
 *     size on every replica
 * @param home the body's offset, which is not stored
 */
record StoredPiece(Piece head, int length, int checksum, long address, long home) {
    static List<StoredPiece> decode(Bytes block, long firstHome) {
        List<StoredPiece> pieces = new ArrayList<>();
        long home = firstHome;
        for (ByteReader in = block.reader(); in.hasRemaining(); ) {
            Piece head = Records.read(in, Piece.class);
            int length = (int) in.readVarint();
            pieces.add(new StoredPiece(head, length, (int) in.readFixed(4), in.readFixed(8), home));
            home += length;
        }
        return pieces;
    }

    void writeTo(ByteWriter out) {
        Records.write(out, Piece.class, head);
        out.writeVarint(length);
        out.writeFixed(checksum, 4);
        out.writeFixed(address, 8);
    }

    boolean isLent() {
        return address != RecordAddress.NOT_KEPT;
    }

    StoredPiece atHome() {
        return new StoredPiece(head, length, checksum, RecordAddress.NOT_KEPT, home);
    }
}
