package braid.history;

import braid.model.Position;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;

/**
 * The readiness set of one sealed window: which partitions it holds, where each one's last change is in the stream,
 * and in which block its runs lie.
 *
 * @param shard named because shards often share stamps, so that another's window could otherwise pass for this one's
 * @param after the stamp of the last change before the window
 * @param through the stamp of its last change
 */
record Directory(int shard, long after, long through, List<Block> blocks) {
    /** The runs of one or more neighbouring partitions, compressed together. */
    record Block(int storedBytes, int checksum, List<Entry> entries) {
        int rawBytes() {
            return entries.stream().mapToInt(Entry::rawBytes).sum();
        }
    }

    /** One partition's part of a block. */
    record Entry(long partition, long lastStamp, long lastSequence, long changes, int rawBytes) {
        boolean changedAfter(Position position) {
            return position.isBefore(lastStamp, partition, lastSequence);
        }
    }

    static Directory decode(Bytes bytes) {
        ByteReader in = bytes.reader();
        int shard = (int) in.readSigned();
        long after = in.readVarint();
        long through = in.readVarint();
        List<Block> blocks = new ArrayList<>();
        long partition = 0;
        while (in.hasRemaining()) {
            Block block = new Block((int) in.readVarint(), (int) in.readFixed(4), new ArrayList<>());
            for (int left = in.readLength(); left > 0; left--) {
                partition += in.readVarint();
                long lastStamp = through - in.readVarint();
                block.entries.add(
                        new Entry(partition, lastStamp, in.readVarint(), in.readVarint(), (int) in.readVarint()));
            }
            blocks.add(block);
        }
        return new Directory(shard, after, through, blocks);
    }

    Bytes encode() {
        ByteWriter out = new ByteWriter(4096);
        out.writeSigned(shard);
        out.writeVarint(after);
        out.writeVarint(through);
        long partition = 0;
        for (Block block : blocks) {
            out.writeVarint(block.storedBytes);
            out.writeFixed(block.checksum, 4);
            out.writeVarint(block.entries.size());
            for (Entry entry : block.entries) {
                out.writeVarint(entry.partition - partition);
                out.writeVarint(through - entry.lastStamp);
                out.writeVarint(entry.lastSequence);
                out.writeVarint(entry.changes);
                out.writeVarint(entry.rawBytes);
                partition = entry.partition;
            }
        }
        return out.view();
    }

    List<Entry> entries() {
        List<Entry> entries = new ArrayList<>();
        blocks.forEach(block -> entries.addAll(block.entries));
        return entries;
    }

    int blockBytes() {
        return blocks.stream().mapToInt(Block::storedBytes).sum();
    }
}
