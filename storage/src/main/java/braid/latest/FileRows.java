package braid.latest;

import static braid.latest.ValueFileWriter.BLOCK_HEADER_BYTES;
import static braid.latest.ValueFileWriter.PARTITION_BYTES;
import static braid.latest.ValueFileWriter.SEQUENCE_BYTES;

import braid.host.Background;
import braid.host.Disk;
import braid.model.PartitionIds;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Codec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a file that a {@link ValueFileWriter} has made. It holds one block, and expands its values only if asked for one. */
final class FileRows extends Rows {
    /** A merge has one of these for each file, so none keeps a buffer that a large row has made larger than this. */
    private static final int KEPT_BYTES = 256 << 10;

    /** One of the two compressed parts of a block. */
    private record Part(Codec codec, int length, int rawLength) {
        static Part read(ByteReader header) {
            return new Part(Codec.of(header.readByte()), (int) header.readFixed(Integer.BYTES), (int)
                    header.readFixed(Integer.BYTES));
        }
    }

    private final ValueFile file;
    private final CheckedPages pages;
    private long nextBlockAt;
    private ByteReader keys = Bytes.EMPTY.reader();

    /** The block's sections, which end where the next block begins. Null once they are expanded. */
    private @Nullable Part unexpanded;

    private byte[] sections = Bytes.EMPTY.array();
    private int sectionsOffset;

    private FileRows(Disk disk, ValueFile file) {
        this.file = file;
        this.pages = new CheckedPages(disk, file);
    }

    static List<Source> of(Disk disk, List<ValueFile> files) {
        return files.stream().map(file -> of(disk, file)).toList();
    }

    static Source of(Disk disk, ValueFile file) {
        return new Source() {
            @Override
            public Rows after(long partition, long sequence) {
                FileRows rows = new FileRows(disk, file);
                rows.findBlockAfter(partition, sequence);
                return rows.skipThrough(partition, sequence);
            }

            @Override
            public boolean isResolved() {
                return true;
            }
        };
    }

    @Override
    void next() {
        if (!keys.hasRemaining()) {
            sections = unlessLarge(sections);
            keyArray = unlessLarge(keyArray);
            keys = Bytes.EMPTY.reader();
            if (nextBlockAt == file.indexAt()) {
                partition = PartitionIds.END;
                return;
            }
            openBlock();
        }
        partition += keys.readVarint();
        sequence += keys.readSigned();
        stamp += keys.readSigned();
        long life = keys.readVarint();
        until = life == 0 ? NEVER : stamp + life - 1;
        long lengthAndKind = keys.readVarint();
        sectionsOffset += sectionsLength;
        sectionsLength = (int) (lengthAndKind / 2);
        isDelete = lengthAndKind % 2 == 1;
        flags = keys.readByte();
        keyLength = keys.readLength();
        keyOffset = keys.position();
        keys.skip(keyLength);
    }

    @Override
    void writeSections(ByteWriter out) {
        if (unexpanded != null) {
            sections = expand(unexpanded, nextBlockAt - unexpanded.length, sections);
            unexpanded = null;
        }
        out.writeRaw(sections, sectionsOffset, sectionsLength);
        if (isLarge()) {
            sections = Bytes.EMPTY.array(); // Such a row is the last of its block.
        }
    }

    @Override
    long heldBytes() {
        return (long) pages.heldBytes() + keyArray.length + sections.length;
    }

    private void findBlockAfter(long lastPartition, long lastSequence) {
        ByteReader index = pages.read(file.indexAt(), (int) (file.length() - file.indexAt()))
                .reader();
        while (index.hasRemaining() && !follows(index.readVarint(), index.readVarint(), lastPartition, lastSequence)) {
            nextBlockAt = index.readVarint();
        }
        while (nextBlockAt < file.indexAt()) {
            ByteReader header = pages.read(nextBlockAt, BLOCK_HEADER_BYTES).reader();
            if (follows(
                    header.readFixed(PARTITION_BYTES), header.readFixed(SEQUENCE_BYTES), lastPartition, lastSequence)) {
                return;
            }
            nextBlockAt += (long) BLOCK_HEADER_BYTES + Part.read(header).length + Part.read(header).length;
        }
    }

    private void openBlock() {
        ByteReader header = pages.read(nextBlockAt, BLOCK_HEADER_BYTES).reader();
        header.skip(PARTITION_BYTES + SEQUENCE_BYTES);
        Part ofKeys = Part.read(header);
        Part ofSections = Part.read(header);
        keyArray = expand(ofKeys, nextBlockAt + BLOCK_HEADER_BYTES, keyArray);
        keys = new ByteReader(keyArray, 0, ofKeys.rawLength);
        nextBlockAt += (long) BLOCK_HEADER_BYTES + ofKeys.length + ofSections.length;
        unexpanded = ofSections;
        partition = 0;
        sequence = 0;
        stamp = 0;
        sectionsOffset = 0;
        sectionsLength = 0;
    }

    private byte[] expand(Part part, long at, byte[] buffer) {
        Background.giveWay();
        byte[] into = buffer.length >= part.rawLength ? buffer : new byte[part.rawLength + part.rawLength / 8];
        part.codec.expand(pages.read(at, part.length), into, 0, part.rawLength);
        pages.shrinkTo(KEPT_BYTES);
        return into;
    }

    private static byte[] unlessLarge(byte[] buffer) {
        return buffer.length > KEPT_BYTES ? Bytes.EMPTY.array() : buffer;
    }
}
