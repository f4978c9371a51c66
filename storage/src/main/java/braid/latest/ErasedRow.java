package braid.latest;

import braid.model.ChangeFormat;
import braid.model.ErasedKeys;
import braid.model.PartitionIds;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;

/** A row without a value, which outlasts the position of its source: what an erasure leaves of a row, or a copy of a delete. */
final class ErasedRow extends Rows {
    private ErasedRow(Rows row, Bytes change) {
        ByteReader in = change.reader();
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

    /** Copies the present row of a source, which is a delete. */
    static Rows copyOf(Rows row) {
        return new ErasedRow(row, changeOf(row));
    }

    /** Returns the present row of a source, or what stands in its place if it is erased. */
    static Rows orElse(Rows row, ErasedKeys erased) {
        return erased.mayCover(row.partition, row.stamp)
                        && erased.covers(
                                row.partition, row.stamp, new Bytes(row.keyArray, row.keyOffset, row.keyLength))
                ? erasing(row)
                : row;
    }

    private static Rows erasing(Rows row) {
        ChangeFormat change = new ChangeFormat();
        change.read(changeOf(row).reader());
        ByteWriter erased = new ByteWriter();
        change.writeErased(erased);
        return new ErasedRow(row, erased.view());
    }

    private static Bytes changeOf(Rows row) {
        ByteWriter whole = new ByteWriter();
        row.writeKey(whole);
        row.writeSections(whole);
        return whole.view();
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
