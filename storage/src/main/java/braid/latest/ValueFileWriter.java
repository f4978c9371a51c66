package braid.latest;

import braid.host.Background;
import braid.host.Disk;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Codec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows into a new file, which {@link FileRows} reads.
 *
 * <pre>
 *   version  one byte
 *   block    its last row's partition and sequence number; the codec and both sizes of its keys and of its sections;
 *            the keys, each with the rest of what is known of its row; the sections       any number of times
 *   index    for some of the blocks: the partition and sequence number before it, and its offset
 * </pre>
 */
final class ValueFileWriter {
    static final int VERSION = 1;
    static final int PARTITION_BYTES = 5;
    static final int SEQUENCE_BYTES = 6;
    static final int BLOCK_HEADER_BYTES = PARTITION_BYTES + SEQUENCE_BYTES + 2 * (1 + 2 * Integer.BYTES);

    private static final int BLOCK_BYTES = 64 << 10;
    private static final int BYTES_A_WRITE = 16 * CheckedPages.PAGE_BYTES;

    /** An index that gets this long loses every other entry. */
    private static final int MOST_INDEXED_BLOCKS = 2048;

    private record Indexed(long partitionBefore, long sequenceBefore, long offset) {}

    private final ValueFile.Name name;
    private final UnfinishedFile file;
    private final ByteWriter keys = new ByteWriter();
    private final ByteWriter sections = new ByteWriter();
    private final ByteWriter unwritten = new ByteWriter();
    private final ByteWriter pages = new ByteWriter();
    private List<Indexed> index = new ArrayList<>();
    private long blocks;
    private long blocksAnEntry = 1;
    private long written;
    private long rows;
    private long firstDelete = Long.MAX_VALUE;
    private long firstTombstone = Long.MAX_VALUE;
    private long firstStamp = Long.MAX_VALUE;

    private long partition;
    private long sequence;
    private long stamp;

    ValueFileWriter(Disk disk, ValueFile.Name name) {
        this.name = name;
        this.file = new UnfinishedFile(disk, name);
        unwritten.writeByte(VERSION);
    }

    /** A delete that {@code hidesValues} may have earlier values of its key in this file or another. */
    void add(Rows row, long until, boolean hidesValues) throws IOException {
        if (keys.size() == 0) {
            beginBlock();
        }
        keys.writeVarint(row.partition - partition);
        keys.writeSigned(row.sequence - sequence);
        keys.writeSigned(row.stamp - stamp);
        keys.writeVarint(until == Rows.NEVER ? 0 : until - row.stamp + 1);
        keys.writeVarint(2L * row.sectionsLength + (row.isDelete ? 1 : 0));
        row.writeKey(keys);
        row.writeSections(sections);
        partition = row.partition;
        sequence = row.sequence;
        stamp = row.stamp;
        rows++;
        firstDelete = row.isDelete && hidesValues ? Math.min(firstDelete, stamp) : firstDelete;
        firstTombstone = row.isDelete && !hidesValues ? Math.min(firstTombstone, stamp) : firstTombstone;
        firstStamp = Math.min(firstStamp, stamp);
        if (keys.size() + sections.size() >= BLOCK_BYTES) {
            endBlock();
        }
    }

    /** Makes the file durable under its name. Without any row there is no file, and it returns null. */
    @Nullable
    ValueFile finish() throws IOException {
        if (rows == 0) {
            return null;
        }
        if (keys.size() > 0) {
            endBlock();
        }
        long indexAt = length();
        for (Indexed entry : index) {
            unwritten.writeVarint(entry.partitionBefore);
            unwritten.writeVarint(entry.sequenceBefore);
            unwritten.writeVarint(entry.offset);
        }
        write(unwritten.size());
        file.finish();
        return new ValueFile(name, written, indexAt, rows, firstDelete, firstTombstone, firstStamp);
    }

    private long length() {
        return written + unwritten.size();
    }

    private void beginBlock() {
        if (index.size() == MOST_INDEXED_BLOCKS) {
            List<Indexed> all = index;
            index = new ArrayList<>();
            for (int i = 0; i < all.size(); i += 2) {
                index.add(all.get(i));
            }
            blocksAnEntry *= 2;
        }
        if (blocks++ % blocksAnEntry == 0) {
            index.add(new Indexed(partition, sequence, length()));
        }
        partition = 0;
        sequence = 0;
        stamp = 0;
    }

    private void endBlock() throws IOException {
        unwritten.writeFixed(partition, PARTITION_BYTES);
        unwritten.writeFixed(sequence, SEQUENCE_BYTES);
        Bytes smallKeys = compressAndDescribe(keys);
        Bytes smallSections = compressAndDescribe(sections);
        unwritten.writeRaw(smallKeys);
        unwritten.writeRaw(smallSections);
        if (unwritten.size() >= BYTES_A_WRITE) {
            write(unwritten.size() - unwritten.size() % CheckedPages.PAGE_BYTES);
        }
    }

    private Bytes compressAndDescribe(ByteWriter part) {
        Background.giveWay();
        Codec.Compressed small = Codec.ZSTD.compress(part.view());
        unwritten.writeByte(small.codec().number());
        unwritten.writeFixed(small.bytes().length(), Integer.BYTES);
        unwritten.writeFixed(part.size(), Integer.BYTES);
        part.clear();
        return small.bytes();
    }

    private void write(int length) throws IOException {
        Bytes content = unwritten.view();
        long offset = CheckedPages.storedBytes(written);
        pages.clear();
        for (int at = 0; at < length; at += CheckedPages.PAGE_BYTES) {
            Bytes page = content.slice(at, Math.min(CheckedPages.PAGE_BYTES, length - at));
            int checksum = CheckedPages.checksum(name, offset + pages.size(), page);
            pages.writeRaw(page);
            pages.writeFixed(checksum, Integer.BYTES);
        }
        file.append(pages.view());
        written += length;
        byte[] rest = content.slice(length, content.length() - length).copy();
        unwritten.clear();
        unwritten.writeRaw(Bytes.of(rest));
    }
}
