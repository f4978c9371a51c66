package braid.history;

import braid.history.Directory.Block;
import braid.history.Directory.Entry;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.Run;
import braid.model.RunIndex;
import braid.readiness.Visits;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import braid.wire.Compression;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A sealed window's place in its file. Reads what {@link WindowEncoder} wrote. */
record Window(Directory directory, long offset, long blocksOffset) {
    long endOffset() {
        return blocksOffset + directory.blockBytes();
    }

    /**
     * Returns the pieces after a position, in stream order. Loads only blocks that the directory says have some. A
     * window without any of the partitions, or a block without news, counts as wasted.
     */
    List<Piece> read(HistoryFile file, PartitionSet partitions, Position after, Visits visits) throws IOException {
        List<Entry> listed = directory.entries();
        boolean holdsWanted = listed.stream().anyMatch(entry -> partitions.contains(entry.partition()));
        visits.countExamined(listed.size(), holdsWanted ? 0 : listed.size());
        Selection selection = new Selection(partitions, after, visits);
        List<Block> blocks = directory.blocks();
        long at = blocksOffset;
        for (int from = 0; from < blocks.size(); ) {
            int to = from;
            int bytes = 0;
            while (to < blocks.size() && selection.needs(blocks.get(to))) {
                bytes += blocks.get(to++).storedBytes();
            }
            if (to == from) {
                at += blocks.get(from++).storedBytes();
                continue;
            }
            ByteReader neighbours = file.read(at, bytes).reader(); // One call for all the blocks that touch.
            at += bytes;
            while (from < to) {
                Block block = blocks.get(from++);
                selection.take(block, Frames.verified(neighbours.readRaw(block.storedBytes()), block.checksum()));
            }
        }
        return selection.pieces();
    }

    /** Returns the window as it is stored, having checked every block. */
    Bytes readWhole(HistoryFile file) throws IOException {
        Bytes whole = file.read(offset, endOffset() - offset);
        ByteReader in = whole.reader();
        in.skip((int) (blocksOffset - offset));
        for (Block block : directory.blocks()) {
            Frames.verified(in.readRaw(block.storedBytes()), block.checksum());
        }
        return whole;
    }

    /** What one reader wants of the window's blocks. */
    private final class Selection {
        private final PartitionSet partitions;
        private final Position after;
        private final Visits visits;
        private final List<Piece> pieces = new ArrayList<>();
        private final List<Run> runs = new ArrayList<>();

        Selection(PartitionSet partitions, Position after, Visits visits) {
            this.partitions = partitions;
            this.after = after;
            this.visits = visits;
        }

        boolean needs(Block block) {
            if (block.piece() == null) {
                return block.entries().stream().anyMatch(this::isReady);
            }
            for (RunIndex run = block.piece().runIndex(); run.next(); ) {
                if (isReady(run)) {
                    return true;
                }
            }
            return false;
        }

        void take(Block block, Bytes stored) {
            if (block.piece() != null) {
                Piece piece = block.piece().withBody(stored).select(this::isReady);
                visits.count(piece.changes());
                pieces.add(piece);
                return;
            }
            byte[] raw =
                    new byte[block.entries().stream().mapToInt(Entry::rawBytes).sum()];
            Compression.expand(stored, raw, 0, raw.length);
            ByteReader in = Bytes.of(raw).reader();
            int runsBefore = runs.size();
            for (Entry entry : block.entries()) {
                Bytes log = in.readRaw(entry.rawBytes());
                if (isReady(entry)) {
                    visits.count(visit(entry, log.reader()));
                }
            }
            if (runs.size() == runsBefore) {
                visits.count(0);
            }
        }

        List<Piece> pieces() {
            runs.sort(Comparator.comparingLong(Run::stamp)); // Stable, so partitions and sequences stay in order.
            return runs.isEmpty() ? pieces : Piece.of(runs);
        }

        private boolean isReady(Entry entry) {
            return entry.changedAfter(after) && partitions.contains(entry.partition());
        }

        private boolean isReady(RunIndex run) {
            return run.endsAfter(after) && partitions.contains(run.partition());
        }

        /** Adds one partition's runs after the position, and returns how many there were. */
        private int visit(Entry entry, ByteReader log) {
            int before = runs.size();
            long stamp = directory.after();
            long sequence = entry.lastSequence() - entry.changes() + 1;
            while (log.hasRemaining()) {
                stamp += log.readVarint();
                Run run = new Run(stamp, entry.partition(), sequence, (int) log.readVarint(), log.readSized());
                sequence += run.count();
                if (run.endsAfter(after)) {
                    runs.add(run);
                }
            }
            return runs.size() - before;
        }
    }
}
