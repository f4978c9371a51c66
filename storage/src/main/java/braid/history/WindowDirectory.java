package braid.history;

import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.Stamps;
import braid.readiness.Visits;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Codec;
import braid.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The readiness set of one sealed window: which partitions it holds, where each one's last change is in the stream,
 * and in which block its runs lie.
 *
 * @param shard named because shards often share stamps, so that another's window could otherwise pass for this one's
 * @param after the stamp of the last change before the window
 * @param through the stamp of its last change
 * @param blocks rising by partition
 * @param removed the tables whose blocks a rewrite has left out
 */
record WindowDirectory(int shard, long after, long through, Loans loans, List<Block> blocks, PartitionSet removed) {
    /** Stands where the first format has the size of the first block. */
    private static final int LATER_FORMAT = 0;

    private static final int BY_PARTITION = 0;
    private static final int OF_PIECES = 1;

    /** Is no block: the removed tables follow, and end the directory. */
    private static final int REMOVED_TABLES = 2;

    /**
     * All that some neighbouring partitions of one table have in the window. The block is either their compressed runs, or
     * a list of {@link StoredPiece}s, whose bodies follow it.
     *
     * @param codec null for a list of pieces
     * @param highestTime as in a piece, for the whole table
     */
    record Block(
            int storedBytes,
            int checksum,
            @Nullable Codec codec,
            int bodyBytes,
            long highestTime,
            List<Entry> entries) {
        int table() {
            return PartitionIds.table(entries.get(0).partition);
        }

        int totalBytes() {
            return storedBytes + bodyBytes;
        }

        List<Entry> entriesOf(PartitionSet wanted, Visits visits) {
            List<Entry> found = new ArrayList<>();
            if (!entries.isEmpty()
                    && wanted.meets(entries.get(0).partition, entries.get(entries.size() - 1).partition)) {
                SortedIds.select(
                        entries.size(), i -> entries.get(i).partition, wanted, visits, i -> found.add(entries.get(i)));
            }
            return found;
        }

        Block withChecksum(int other) {
            return new Block(storedBytes, other, codec, bodyBytes, highestTime, entries);
        }
    }

    /** One partition's part of the window; {@code rawBytes} is what it takes of a block of runs. */
    record Entry(long partition, long lastStamp, long lastSequence, long changes, int rawBytes) {
        boolean changedAfter(Position position) {
            return position.isBefore(lastStamp, partition, lastSequence);
        }
    }

    WindowDirectory(int shard, long after, long through, Loans loans, List<Block> blocks) {
        this(shard, after, through, loans, blocks, PartitionSet.NONE);
    }

    static WindowDirectory decode(Bytes bytes) {
        ByteReader in = bytes.reader();
        int shard = (int) in.readSigned();
        long after = in.readVarint();
        long through = in.readVarint();
        boolean firstFormat = !in.hasRemaining() || in.array()[in.position()] != LATER_FORMAT;
        Loans loans = Loans.NONE;
        if (!firstFormat) {
            in.skip(1);
            loans = new Loans((int) in.readFixed(4), (int) in.readFixed(4), in.readFixed(4));
        }
        List<Block> blocks = new ArrayList<>();
        for (long partition = 0; in.hasRemaining(); ) {
            int storedBytes = (int) in.readVarint();
            int checksum = (int) in.readFixed(4);
            int form = firstFormat ? BY_PARTITION : in.readByte();
            if (form == REMOVED_TABLES) {
                return new WindowDirectory(shard, after, through, loans, blocks, new PartitionSet(in.readLongs()));
            } else if (form != BY_PARTITION && form != OF_PIECES) {
                throw new MalformedException("a block has the unknown form " + form);
            }
            Codec codec = firstFormat ? Codec.LZ4 : form == BY_PARTITION ? Codec.of(in.readByte()) : null;
            int bodyBytes = form == OF_PIECES ? (int) in.readVarint() : 0;
            long highestTime = firstFormat ? Stamps.toMillis(through) : in.readVarint();
            List<Entry> entries = new ArrayList<>();
            for (int left = in.readLength(); left > 0; left--) {
                partition += in.readVarint();
                long lastStamp = through - in.readVarint();
                entries.add(new Entry(partition, lastStamp, in.readVarint(), in.readVarint(), (int) in.readVarint()));
            }
            blocks.add(new Block(storedBytes, checksum, codec, bodyBytes, highestTime, entries));
        }
        return new WindowDirectory(shard, after, through, loans, blocks);
    }

    Bytes encode() {
        ByteWriter out = new ByteWriter(4096);
        out.writeSigned(shard);
        out.writeVarint(after);
        out.writeVarint(through);
        out.writeByte(LATER_FORMAT);
        out.writeFixed(loans.first(), 4);
        out.writeFixed(loans.last(), 4);
        out.writeFixed(loans.bytes(), 4);
        long partition = 0;
        for (Block block : blocks) {
            out.writeVarint(block.storedBytes);
            out.writeFixed(block.checksum, 4);
            out.writeByte(block.codec == null ? OF_PIECES : BY_PARTITION);
            out.writeVarint(block.codec == null ? block.bodyBytes : block.codec.number());
            out.writeVarint(block.highestTime);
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
        if (!removed.isEmpty()) {
            out.writeVarint(0);
            out.writeFixed(0, 4);
            out.writeByte(REMOVED_TABLES);
            out.writeLongs(removed.bounds());
        }
        return out.view();
    }

    /** Returns every block's, rising by partition. */
    List<Entry> entries() {
        List<Entry> entries = new ArrayList<>();
        blocks.forEach(block -> entries.addAll(block.entries));
        return entries;
    }

    /** Returns those of some partitions. */
    Stream<Entry> entriesOf(PartitionSet wanted, Visits visits) {
        return blocks.stream().flatMap(block -> block.entriesOf(wanted, visits).stream());
    }

    long highestTime() {
        return blocks.stream().mapToLong(Block::highestTime).max().orElse(0);
    }

    /** Returns whether some partitions have changes after a position, in a table with a time as late as this. */
    boolean mayReach(PartitionSet partitions, Position position, long millis, Visits visits) {
        return blocks.stream()
                .filter(block -> block.highestTime >= millis)
                .flatMap(block -> block.entriesOf(partitions, visits).stream())
                .anyMatch(entry -> entry.changedAfter(position));
    }

    int blockBytes() {
        return blocks.stream().mapToInt(Block::totalBytes).sum();
    }

    /** Returns about how much memory it takes. */
    long bytes() {
        return 200
                + blocks.stream()
                        .mapToLong(block -> 80 + 56L * block.entries.size())
                        .sum();
    }
}
