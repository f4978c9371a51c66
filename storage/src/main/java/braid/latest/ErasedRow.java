package braid.latest;

import braid.model.ChangeFormat;
import braid.model.ErasedKeys;
import braid.model.PartitionIds;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;

/** One row as an erasure leaves it. */
final class ErasedRow extends Rows {
    private ErasedRow(Rows row) {
        ByteWriter whole = new ByteWriter();
        row.writeKey(whole);
        row.writeSections(whole);
        ChangeFormat change = new ChangeFormat();
        change.read(whole.view().reader());
        ByteWriter erased = new ByteWriter();
        change.writeErased(erased);
        ByteReader in = erased.view().reader();
        partition = row.partition;
        sequence = row.sequence;
        stamp = row.stamp;
        until = row.until;
        isDelete = true;
        flags = in.readByte();
        keyLength = in.readLength();
        keyArray = in.array();
        keyOffset = in.position();
        sectionsLength = in.remaining() - keyLength;
    }

    /** Returns the present row of a source, or what stands in its place if it is erased. */
    static Rows orElse(Rows row, ErasedKeys erased) {
        return erased.mayCover(row.partition, row.stamp)
                        && erased.covers(
                                row.partition, row.stamp, new Bytes(row.keyArray, row.keyOffset, row.keyLength))
                ? new ErasedRow(row)
                : row;
    }

    @Override
    void next() {
        partition = PartitionIds.END;
    }

    @Override
    void writeSections(ByteWriter out) {
        out.writeRaw(keyArray, keyOffset + keyLength, sectionsLength);
    }

    @Override
    long heldBytes() {
        return keyArray.length;
    }
}
