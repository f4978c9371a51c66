package braid.history;

import braid.history.Directory.Block;
import braid.history.Directory.Entry;
import braid.model.PartitionIds;
import braid.model.Piece;
import braid.model.Run;
import braid.model.RunIndex;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Compression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Turns a window's pieces into its stored form: a {@link Directory}, then blocks. Pieces that the leader has compressed
 * are stored as they are. A window that is mostly small ones is grouped by partition and compressed here instead.
 */
final class WindowEncoder {
    /** The most that the reader of one partition expands for the sake of its neighbours. */
    private static final int BLOCK_BYTES = 16 << 10;

    private final long after;
    private final List<Block> blocks = new ArrayList<>();
    private final List<Bytes> stored = new ArrayList<>();
    private final List<Entry> all = new ArrayList<>();
    private final List<Entry> entries = new ArrayList<>();
    private final ByteWriter raw = new ByteWriter(2 * BLOCK_BYTES);

    private WindowEncoder(long after) {
        this.after = after;
    }

    /** Encodes pieces, given in stream order, that follow the stamp {@code after}. */
    static Bytes encode(int shard, long after, List<Piece> pieces) {
        long compressedLessOthers = 0;
        for (Piece piece : pieces) {
            compressedLessOthers += piece.isCompressed() ? piece.rawBytes() : -piece.rawBytes();
        }
        WindowEncoder encoder = new WindowEncoder(after);
        if (compressedLessOthers > 0) {
            encoder.addAsTheyAre(pieces);
        } else {
            encoder.addByPartition(Piece.runsOf(pieces));
        }
        return encoder.finish(shard, pieces.get(pieces.size() - 1).stamp());
    }

    private void addAsTheyAre(List<Piece> pieces) {
        Long2ObjectHashMap<Entry> byPartition = new Long2ObjectHashMap<>();
        for (Piece piece : pieces) {
            for (RunIndex run = piece.runIndex(); run.next(); ) {
                Entry before = byPartition.get(run.partition());
                long changes = run.count() + (before == null ? 0 : before.changes());
                byPartition.put(
                        run.partition(), new Entry(run.partition(), run.stamp(), run.lastSequence(), changes, 0));
            }
            Bytes body = piece.compressed().body();
            stored.add(body);
            blocks.add(new Block(body.length(), body.checksum(), List.of(), piece.withBody(Bytes.EMPTY)));
        }
        all.addAll(byPartition.values());
        all.sort(Comparator.comparingLong(Entry::partition));
    }

    private void addByPartition(List<Run> runs) {
        Long2ObjectHashMap<List<Run>> byPartition = new Long2ObjectHashMap<>();
        for (Run run : runs) {
            byPartition
                    .computeIfAbsent(run.partition(), (long partition) -> new ArrayList<>())
                    .add(run);
        }
        long[] partitions = byPartition.keySet().stream().mapToLong(id -> id).toArray();
        Arrays.sort(partitions);
        for (long partition : partitions) {
            add(partition, byPartition.get(partition));
        }
        endBlock();
    }

    private void add(long partition, List<Run> log) {
        long bytes = 0;
        for (Run run : log) {
            bytes += run.changes().length();
        }
        // Tables never share a block, so the reader of a quiet table does not pay for a busy one.
        if (!entries.isEmpty()
                && (raw.size() + bytes > BLOCK_BYTES
                        || PartitionIds.table(partition)
                                != PartitionIds.table(entries.get(0).partition()))) {
            endBlock();
        }
        int start = raw.size();
        long stamp = after;
        for (Run run : log) {
            raw.writeVarint(run.stamp() - stamp);
            raw.writeVarint(run.count());
            raw.writeSized(run.changes());
            stamp = run.stamp();
        }
        long lastSequence = log.get(log.size() - 1).lastSequence();
        long changes = lastSequence - log.get(0).firstSequence() + 1;
        entries.add(new Entry(partition, stamp, lastSequence, changes, raw.size() - start));
    }

    private void endBlock() {
        Bytes block = Compression.compress(raw.view());
        stored.add(block);
        blocks.add(new Block(block.length(), block.checksum(), List.copyOf(entries), null));
        all.addAll(entries);
        entries.clear();
        raw.clear();
    }

    private Bytes finish(int shard, long through) {
        Directory directory = new Directory(shard, after, through, all, blocks);
        Bytes encoded = directory.encode();
        ByteWriter out = new ByteWriter(Frames.OVERHEAD + encoded.length() + directory.blockBytes());
        Frames.write(out, encoded);
        stored.forEach(out::writeRaw);
        return out.view();
    }
}
