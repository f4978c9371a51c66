package braid.history;

import braid.model.Piece;
import braid.model.Position;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The readiness set of one sealed window: which partitions it holds, where each one's last change is in the stream,
 * and in which blocks its runs lie.
 *
 * @param shard named because shards often share stamps, so that another's window could otherwise pass for this one's
 * @param after the stamp of the last change before the window
 * @param through the stamp of its last change
 * @param entries rising by partition
 */
record Directory(int shard, long after, long through, List<Entry> entries, List<Block> blocks) {
    /** Stands where a first block's size would, if the blocks are pieces. */
    private static final int PIECES = 0;

    /**
     * Some compressed runs: either all that some neighbouring partitions have in the window, or a piece of the log.
     *
     * @param piece without its body, which is the block
     */
    record Block(
            int storedBytes,
            int checksum,
            List<Entry> entries,
            @Nullable Piece piece) {}

    /** One partition's part of the window; {@code rawBytes} is what it takes of its block, if it has one. */
    record Entry(long partition, long lastStamp, long lastSequence, long changes, int rawBytes) {
        boolean changedAfter(Position position) {
            return position.isBefore(lastStamp, partition, lastSequence);
        }
    }

    static Directory decode(Bytes bytes) {
        ByteReader in = bytes.reader();
        Directory directory = new Directory(
                (int) in.readSigned(), in.readVarint(), in.readVarint(), new ArrayList<>(), new ArrayList<>());
        boolean ofPieces = false;
        while (in.hasRemaining()) {
            int storedBytes = (int) in.readVarint();
            if (storedBytes == PIECES && !ofPieces) {
                ofPieces = true;
                directory.readEntries(in);
                continue;
            }
            int checksum = (int) in.readFixed(4);
            directory.blocks.add(
                    ofPieces
                            ? new Block(storedBytes, checksum, List.of(), Records.read(in, Piece.class))
                            : new Block(storedBytes, checksum, directory.readEntries(in), null));
        }
        return directory;
    }

    Bytes encode() {
        ByteWriter out = new ByteWriter(4096);
        out.writeSigned(shard);
        out.writeVarint(after);
        out.writeVarint(through);
        long partition = 0;
        if (blocks.get(0).piece != null) {
            out.writeVarint(PIECES);
            writeEntries(out, entries, partition);
        }
        for (Block block : blocks) {
            out.writeVarint(block.storedBytes);
            out.writeFixed(block.checksum, 4);
            if (block.piece != null) {
                Records.write(out, Piece.class, block.piece);
            } else {
                writeEntries(out, block.entries, partition);
                partition = block.entries.get(block.entries.size() - 1).partition;
            }
        }
        return out.view();
    }

    int blockBytes() {
        return blocks.stream().mapToInt(Block::storedBytes).sum();
    }

    /** Returns about how much memory it takes. */
    long bytes() {
        long bytes = 200 + 56L * entries.size();
        for (Block block : blocks) {
            bytes += block.piece == null ? 0 : 160 + block.piece.index().length();
        }
        return bytes;
    }

    private List<Entry> readEntries(ByteReader in) {
        List<Entry> more = new ArrayList<>();
        long partition = entries.isEmpty() ? 0 : entries.get(entries.size() - 1).partition;
        for (int left = in.readLength(); left > 0; left--) {
            partition += in.readVarint();
            long lastStamp = through - in.readVarint();
            more.add(new Entry(partition, lastStamp, in.readVarint(), in.readVarint(), (int) in.readVarint()));
        }
        entries.addAll(more);
        return more;
    }

    private void writeEntries(ByteWriter out, List<Entry> some, long partitionBefore) {
        out.writeVarint(some.size());
        long partition = partitionBefore;
        for (Entry entry : some) {
            out.writeVarint(entry.partition - partition);
            out.writeVarint(through - entry.lastStamp);
            out.writeVarint(entry.lastSequence);
            out.writeVarint(entry.changes);
            out.writeVarint(entry.rawBytes);
            partition = entry.partition;
        }
    }
}
