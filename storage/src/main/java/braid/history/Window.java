package braid.history;

import braid.history.WindowDirectory.Block;
import braid.journal.RecordAddress;
import braid.model.ErasedKeys;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.TableStamps;
import braid.readiness.Visits;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A sealed window's place in its file. Reads what {@link WindowEncoder} wrote. */
record Window(WindowDirectory directory, long offset, long blocksOffset) {
    long endOffset() {
        return blocksOffset + directory.blockBytes();
    }

    /**
     * Returns the pieces that have runs of some partitions after a position, and which of their runs those are.
     * Loads only blocks that the directory says have some. A window without any of the partitions, or a block without news, counts as wasted.
     */
    Selection read(HistoryFile file, PartitionSet partitions, Position after, TableStamps trims, Visits visits)
            throws IOException {
        RemovedException.check(directory.removed(), partitions, trims, directory.after());
        if (directory.entriesOf(partitions, visits).findAny().isEmpty()) {
            visits.countExamined(0, directory.entries().size());
        }
        Selection selection = new Selection(file, directory.after(), partitions, after, visits);
        List<Block> blocks = directory.blocks();
        long at = blocksOffset;
        for (int from = 0; from < blocks.size(); ) {
            if (!selection.needs(blocks.get(from))) {
                at += blocks.get(from++).totalBytes();
                continue;
            }
            int to = from + 1;
            int bytes = blocks.get(from).storedBytes();
            while (to < blocks.size() && blocks.get(to - 1).bodyBytes() == 0 && selection.needs(blocks.get(to))) {
                bytes += blocks.get(to++).storedBytes();
            }
            var neighbours = file.read(at, bytes).reader(); // One call for all the blocks that touch.
            while (from < to) {
                Block block = blocks.get(from++);
                Bytes stored = ChecksummedFrames.verified(neighbours.readRaw(block.storedBytes()), block.checksum());
                selection.take(block, stored, at + block.storedBytes());
                at += block.totalBytes();
            }
        }
        return selection;
    }

    /** Reads all its blocks and bodies, and throws if one is damaged. */
    void check(HistoryFile file) throws IOException {
        long at = blocksOffset;
        for (Block block : directory.blocks()) {
            Bytes stored = readBlock(file, block, at);
            if (block.codec() == null) {
                Bodies.load(file, StoredPiece.decode(stored, at + block.storedBytes()));
            }
            at += block.totalBytes();
        }
    }

    /** Returns the window as it is stored, with no holes, having checked all of it. */
    Bytes readWhole(HistoryFile file) throws IOException {
        return readWhole(file, false, PartitionSet.NONE, ErasedKeys.NONE);
    }

    /** Does the same for another replica, to which this one's journal means nothing. */
    Bytes readForCopy(HistoryFile file) throws IOException {
        return readWhole(file, directory.loans().last() > 0, PartitionSet.NONE, ErasedKeys.NONE);
    }

    /** Returns the window without some tables, whose blocks are not read, without erased values, and with no holes. */
    Bytes readWithout(HistoryFile file, PartitionSet tables, ErasedKeys erased) throws IOException {
        return readWhole(file, true, tables, erased);
    }

    /** Returns whether it still has an erased value. It reads only what may have one. */
    boolean holds(HistoryFile file, ErasedKeys erased) throws IOException {
        long at = blocksOffset;
        for (Block block : directory.blocks()) {
            if (LoadedBlock.mayHold(block, erased)) {
                Bytes stored = readBlock(file, block, at);
                List<StoredPiece> pieces = piecesIn(block, stored, at).stream()
                        .filter(piece -> erased.mayCoverSomeOf(piece.head()))
                        .toList();
                if (new LoadedBlock(block, stored, pieces, Bodies.load(file, pieces)).without(erased, directory.after())
                        != null) {
                    return true;
                }
            }
            at += block.totalBytes();
        }
        return false;
    }

    /** Returns what fills the holes whose bodies are in one kept segment, to be written at the window's offset. */
    Part bodiesIn(int segment, HistoryFile file) throws IOException {
        Part filling = new Part(Loans.NONE);
        long at = blocksOffset;
        for (Block block : directory.blocks()) {
            if (block.codec() == null) {
                List<StoredPiece> lent =
                        StoredPiece.decode(readBlock(file, block, at), at + block.storedBytes()).stream()
                                .filter(piece -> piece.isLent() && RecordAddress.idOf(piece.address()) == segment)
                                .toList();
                List<Bytes> bodies = Bodies.load(file, lent);
                for (int i = 0; i < lent.size(); i++) {
                    long gap = lent.get(i).home() - offset - filling.length();
                    if (gap > 0) {
                        filling.addHole(gap);
                    }
                    filling.add(bodies.get(i));
                }
            }
            at += block.totalBytes();
        }
        return filling;
    }

    private Bytes readWhole(HistoryFile file, boolean dropAddresses, PartitionSet leftOut, ErasedKeys erased)
            throws IOException {
        List<PartitionSet> removed = new ArrayList<>(List.of(directory.removed()));
        List<Bytes> parts = new ArrayList<>();
        List<Block> blocks = new ArrayList<>();
        long at = blocksOffset;
        for (Block block : directory.blocks()) {
            if (leftOut.hasSomeOf(block.table())) {
                removed.add(PartitionSet.ofTables(block.table()));
                at += block.totalBytes();
                continue;
            }
            Bytes stored = readBlock(file, block, at);
            List<StoredPiece> pieces = piecesIn(block, stored, at);
            if (dropAddresses && block.codec() == null) {
                ByteWriter list = new ByteWriter(stored.length());
                pieces.forEach(piece -> piece.atHome().writeTo(list));
                stored = list.view();
            }
            LoadedBlock whole =
                    new LoadedBlock(block.withChecksum(stored.checksum()), stored, pieces, Bodies.load(file, pieces));
            LoadedBlock kept = Objects.requireNonNullElse(whole.without(erased, directory.after()), whole);
            blocks.add(kept.block());
            parts.add(kept.stored());
            parts.addAll(kept.bodies());
            at += block.totalBytes();
        }
        WindowDirectory without = new WindowDirectory(
                directory.shard(),
                directory.after(),
                directory.through(),
                Loans.NONE,
                blocks,
                PartitionSet.union(removed));
        parts.add(0, dropAddresses ? ChecksummedFrames.of(without.encode()) : file.read(offset, blocksOffset - offset));
        return Bytes.join(parts);
    }

    private static List<StoredPiece> piecesIn(Block block, Bytes stored, long at) {
        return block.codec() == null ? StoredPiece.decode(stored, at + block.storedBytes()) : List.of();
    }

    private static Bytes readBlock(HistoryFile file, Block block, long at) throws IOException {
        return ChecksummedFrames.verified(file.read(at, block.storedBytes()), block.checksum());
    }
}
