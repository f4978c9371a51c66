package braid.latest;

import braid.host.Background;
import braid.host.Disk;
import braid.model.ChangeFormat;
import braid.model.Stamps;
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

    /** Why a file has a delete, which decides when it is rewritten without it. */
    enum Delete {
        /** Its key may have earlier values in this file or another. */
        HIDES_VALUES,
        /** Only Kafka's consumers need it. */
        TOMBSTONE,
        /** It stays until its partition has a later row. */
        LAST_ROW,
        /** It is one of the {@link ReplacedRows}, and stays until its replacement is trimmed. */
        REPLACED
    }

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
    private long timeLead = 1;

    private long partition;
    private long sequence;
    private long stamp;

    ValueFileWriter(Disk disk, ValueFile.Name name) {
        this.name = name;
        this.file = new UnfinishedFile(disk, name);
        unwritten.writeByte(VERSION);
    }

    /** Adds a row, and if that is large first waits for its turn. The reason counts only if it is a delete. */
    void addInTurn(Rows row, long until, Delete reason) throws IOException {
        if (row.isLarge()) {
            if (keys.size() > 0) {
                endBlock(); // A reader of the rows before it would have to expand it too, out of turn.
            }
            synchronized (Rows.LARGE_TURN) {
                add(row, until, reason);
            }
        } else {
            add(row, until, reason);
        }
    }

    private void add(Rows row, long until, Delete reason) throws IOException {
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
        firstDelete = Math.min(firstDelete, row.isDelete && reason == Delete.HIDES_VALUES ? stamp : until);
        firstTombstone = row.isDelete && reason == Delete.TOMBSTONE ? Math.min(firstTombstone, stamp) : firstTombstone;
        firstStamp = Math.min(firstStamp, stamp);
        long timestamp = ChangeFormat.timestampIn(
                row.flags, sections.view().array(), sections.size() - row.sectionsLength, row.sectionsLength);
        timeLead = Math.max(timeLead, Math.max(0, timestamp) - Stamps.toMillis(stamp));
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
        return new ValueFile(name, written, indexAt, rows, firstDelete, firstTombstone, firstStamp, timeLead);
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
        int at = 0;
        do { // A slice at a time, so that a large row grows no buffer.
            unwritten.writeRaw(smallSections.slice(at, Math.min(BYTES_A_WRITE, smallSections.length() - at)));
            if (unwritten.size() >= BYTES_A_WRITE) {
                write(unwritten.size() - unwritten.size() % CheckedPages.PAGE_BYTES);
            }
            at += BYTES_A_WRITE;
        } while (at < smallSections.length());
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
