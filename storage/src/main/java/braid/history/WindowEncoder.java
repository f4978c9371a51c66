package braid.history;

import braid.history.WindowDirectory.Block;
import braid.history.WindowDirectory.Entry;
import braid.host.Background;
import braid.journal.RecordAddress;
import braid.model.PartitionIds;
import braid.model.Piece;
import braid.model.RunIndex;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Codec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Turns a window's pieces into its stored form: a {@link WindowDirectory}, then the blocks of each table in turn. Tables never
 * share a block, so the reader of a quiet table does not pay for a busy one, and a table's bytes can be told apart.
 *
 * <p>A busy table keeps the pieces that the leader compressed, and those that the journal keeps are not written again. A
 * table whose pieces are mostly too small for that is grouped by partition and compressed here.
 */
final class WindowEncoder {
    /** The most that the reader of one partition expands for the sake of its neighbours. */
    private static final int BLOCK_BYTES = 16 << 10;

    /** A piece, and where the journal keeps its body, if it does and that is of use. */
    record Logged(Piece piece, long address) {
        Loans loans() {
            return Loans.of(address, piece.body().length());
        }
    }

    private record Content(Bytes bytes, boolean lent) {}

    private final long after;
    private final List<Block> blocks = new ArrayList<>();
    private final List<Content> contents = new ArrayList<>();
    private final List<Entry> entries = new ArrayList<>();
    private final ByteWriter raw = new ByteWriter(2 * BLOCK_BYTES);
    private Loans loans = Loans.NONE;
    private long highestTime;

    private WindowEncoder(long after) {
        this.after = after;
    }

    /** Encodes pieces, given in stream order, that follow the stamp {@code after}. */
    static Part encode(int shard, long after, List<Logged> pieces) {
        Map<Integer, List<Logged>> byTable = new TreeMap<>();
        for (Logged logged : pieces) {
            byTable.computeIfAbsent(PartitionIds.table(logged.piece.partition()), table -> new ArrayList<>())
                    .add(logged);
        }
        WindowEncoder encoder = new WindowEncoder(after);
        byTable.values().forEach(encoder::addTable);
        return encoder.finish(shard, pieces.get(pieces.size() - 1).piece.stamp());
    }

    private void addTable(List<Logged> pieces) {
        long compressedLessOthers = 0;
        highestTime = 0;
        for (Logged logged : pieces) {
            Piece piece = logged.piece;
            compressedLessOthers += piece.isCompressed() ? piece.rawBytes() : -piece.rawBytes();
            highestTime = Math.max(highestTime, piece.highestTime());
        }
        if (compressedLessOthers > 0) {
            addAsTheyAre(pieces);
        } else {
            addByPartition(pieces);
        }
    }

    private void addAsTheyAre(List<Logged> pieces) {
        List<Entry> listed = entriesOf(pieces);
        // Those that are compressed only here go first, or they would cut the hole into many, and each cut costs a
        // page.
        pieces.sort(Comparator.comparing(logged -> logged.piece.isCompressed()));
        ByteWriter list = new ByteWriter(128 * pieces.size());
        int listAt = contents.size();
        int bodyBytes = 0;
        for (Logged logged : pieces) {
            Background.giveWay();
            Piece piece = logged.piece.compressed();
            Bytes body = piece.body();
            new StoredPiece(piece.withBody(Bytes.EMPTY), body.length(), body.checksum(), logged.address, 0)
                    .writeTo(list);
            contents.add(new Content(body, logged.address != RecordAddress.NOT_KEPT));
            loans = loans.plus(logged.loans());
            bodyBytes += body.length();
        }
        contents.add(listAt, new Content(list.view(), false));
        blocks.add(new Block(list.size(), list.view().checksum(), null, bodyBytes, highestTime, listed));
    }

    private static List<Entry> entriesOf(List<Logged> pieces) {
        Long2ObjectHashMap<Entry> byPartition = new Long2ObjectHashMap<>();
        for (Logged logged : pieces) {
            for (RunIndex run = logged.piece.runIndex(); run.next(); ) {
                Entry before = byPartition.get(run.partition());
                long changes = run.count() + (before == null ? 0 : before.changes());
                byPartition.put(
                        run.partition(), new Entry(run.partition(), run.stamp(), run.lastSequence(), changes, 0));
            }
        }
        List<Entry> listed = new ArrayList<>(byPartition.values());
        listed.sort(Comparator.comparingLong(Entry::partition));
        return listed;
    }

    private void addByPartition(List<Logged> pieces) {
        RunsByPartition runs =
                new RunsByPartition(pieces.stream().map(Logged::piece).toList());
        for (RunsByPartition.Log log : runs.logs()) {
            add(log, runs);
        }
        endBlock();
    }

    private void add(RunsByPartition.Log log, RunsByPartition runs) {
        if (!entries.isEmpty() && raw.size() + log.bytes > BLOCK_BYTES) {
            endBlock();
        }
        int start = raw.size();
        long stamp = after;
        for (int row = log.firstRow; row != RunsByPartition.NONE; row = runs.next(row)) {
            raw.writeVarint(runs.stamp(row) - stamp);
            raw.writeVarint(runs.count(row));
            raw.writeSized(runs.changes(row));
            stamp = runs.stamp(row);
        }
        entries.add(new Entry(log.partition, stamp, log.lastSequence, log.changes, raw.size() - start));
    }

    private void endBlock() {
        Background.giveWay();
        Codec.Compressed small = Codec.ZSTD.compress(raw.view());
        Bytes block = small.bytes();
        contents.add(new Content(block, false));
        blocks.add(new Block(block.length(), block.checksum(), small.codec(), 0, highestTime, List.copyOf(entries)));
        entries.clear();
        raw.clear();
    }

    private Part finish(int shard, long through) {
        Part part = new Part(loans);
        part.add(ChecksummedFrames.of(new WindowDirectory(shard, after, through, loans, blocks).encode()));
        for (int i = 0; i < contents.size(); i++) {
            Bytes bytes = contents.get(i).bytes;
            if (!contents.get(i).lent || bytes.length() == 0) {
                part.add(bytes);
            } else if (i < contents.size() - 1) {
                part.addHole(bytes.length());
            } else {
                part.addHole(bytes.length() - 1); // The file must reach the window's end.
                part.add(bytes.slice(bytes.length() - 1, 1));
            }
        }
        return part;
    }
}
