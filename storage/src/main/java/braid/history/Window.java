package braid.history;

import braid.history.Directory.Block;
import braid.history.Directory.Entry;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.Run;
import braid.readiness.Visits;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import braid.wire.Compression;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** A sealed window's place in its file. Reads what {@link WindowEncoder} wrote. */
record Window(Directory directory, long offset, long blocksOffset) {
    long endOffset() {
        return blocksOffset + directory.blockBytes();
    }

    /**
     * Returns the runs after a position, grouped by partition. Loads only blocks that the directory says have some.
     * A window without any of the partitions, or a block without news, counts as wasted.
     */
    List<Run> read(HistoryFile file, PartitionSet partitions, Position after, Visits visits) throws IOException {
        Predicate<Entry> isReady = entry -> entry.changedAfter(after) && partitions.contains(entry.partition());
        List<Block> blocks = directory.blocks();
        List<Run> runs = new ArrayList<>();
        List<Entry> listed = directory.entries();
        boolean holdsWanted = listed.stream().anyMatch(entry -> partitions.contains(entry.partition()));
        visits.countExamined(listed.size(), holdsWanted ? 0 : listed.size());
        long at = blocksOffset;
        for (int from = 0; from < blocks.size(); ) {
            int to = from;
            int bytes = 0;
            while (to < blocks.size() && blocks.get(to).entries().stream().anyMatch(isReady)) {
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
                ByteReader raw = expand(block, neighbours).reader();
                int runsBefore = runs.size();
                for (Entry entry : block.entries()) {
                    Bytes log = raw.readRaw(entry.rawBytes());
                    if (isReady.test(entry)) {
                        visits.count(visit(entry, log.reader(), after, runs));
                    }
                }
                if (runs.size() == runsBefore) {
                    visits.count(0);
                }
            }
        }
        return runs;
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

    private static Bytes expand(Block block, ByteReader in) {
        byte[] raw = new byte[block.rawBytes()];
        Compression.expand(Frames.verified(in.readRaw(block.storedBytes()), block.checksum()), raw, raw.length);
        return Bytes.of(raw);
    }

    /** Adds one partition's runs after a position, and returns how many there were. */
    private int visit(Entry entry, ByteReader log, Position after, List<Run> into) {
        int before = into.size();
        long stamp = directory.after();
        long sequence = entry.lastSequence() - entry.changes() + 1;
        while (log.hasRemaining()) {
            stamp += log.readVarint();
            Run run = new Run(stamp, entry.partition(), sequence, (int) log.readVarint(), log.readSized());
            sequence += run.count();
            if (run.endsAfter(after)) {
                into.add(run);
            }
        }
        return into.size() - before;
    }
}
