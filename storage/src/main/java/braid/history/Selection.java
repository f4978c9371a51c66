package braid.history;

import braid.history.WindowDirectory.Block;
import braid.history.WindowDirectory.Entry;
import braid.model.PartitionSet;
import braid.model.Piece;
import braid.model.Position;
import braid.model.RunIndex;
import braid.readiness.Visits;
import braid.wire.ByteReader;
import braid.wire.Bytes;
import braid.wire.Codec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongHashSet;

/**
 * What one reader wants of a window's blocks. The partitions that are ready pick the blocks, and then the pieces. A thread
 * takes the {@link #pieces} of one selection before it begins another.
 */
final class Selection {
    private final HistoryFile file;
    private final long windowAfter;
    private final PartitionSet partitions;
    private final Position after;
    private final Visits visits;
    private final LongHashSet ready = new LongHashSet();
    private final List<Piece> pieces = new ArrayList<>();
    private final RunsByStamp runs = RunsByStamp.empty();
    private int runsTaken;

    Selection(HistoryFile file, long windowAfter, PartitionSet partitions, Position after, Visits visits) {
        this.file = file;
        this.windowAfter = windowAfter;
        this.partitions = partitions;
        this.after = after;
        this.visits = visits;
    }

    boolean needs(Block block) {
        return block.entriesOf(partitions, visits).stream().anyMatch(this::isReady);
    }

    /** Takes what is wanted of a block, which ends at an offset. */
    void take(Block block, Bytes stored, long endOffset) throws IOException {
        int before = pieces.size() + runsTaken;
        block.entriesOf(partitions, visits).stream()
                .filter(this::isReady)
                .forEach(entry -> ready.add(entry.partition()));
        if (block.codec() == null) {
            takePieces(StoredPiece.decode(stored, endOffset));
        } else {
            takeRuns(block, block.codec(), stored);
        }
        if (pieces.size() + runsTaken == before) {
            visits.count(0);
        }
    }

    /**
     * Returns all that was taken, in stream order. Stored pieces are whole, with any runs that are not wanted: cutting
     * those out expands them, and a window may expand to thousands of times its size.
     */
    List<Piece> pieces() {
        runs.drainTo(pieces);
        pieces.sort(Piece.STREAM_ORDER);
        return pieces;
    }

    /** Returns whether a run of the {@link #pieces} is wanted, which the directory decides. */
    boolean isNews(RunIndex run) {
        return run.endsAfter(after) && ready.contains(run.partition());
    }

    private void takePieces(List<StoredPiece> listed) throws IOException {
        listed.removeIf(piece -> !piece.head().hasAny(this::isNews));
        List<Bytes> bodies = Bodies.load(file, listed);
        for (int i = 0; i < listed.size(); i++) {
            Piece piece = listed.get(i).head().withBody(bodies.get(i));
            int news = 0;
            for (RunIndex run = piece.runIndex(); run.next(); ) {
                news += isNews(run) ? run.count() : 0;
            }
            visits.count(news);
            pieces.add(piece);
        }
    }

    private void takeRuns(Block block, Codec codec, Bytes stored) {
        int rawBytes = block.entries().stream().mapToInt(Entry::rawBytes).sum();
        ByteReader in = runs.expand(codec, stored, rawBytes);
        for (Entry entry : block.entries()) {
            Bytes log = in.readRaw(entry.rawBytes());
            if (isReady(entry)) {
                visits.count(visit(entry, log.reader()));
            }
        }
    }

    private boolean isReady(Entry entry) {
        return entry.changedAfter(after) && partitions.contains(entry.partition());
    }

    /** Adds one partition's runs after the position, and returns how many there were. */
    private int visit(Entry entry, ByteReader log) {
        int before = runsTaken;
        long stamp = windowAfter;
        long sequence = entry.lastSequence() - entry.changes() + 1;
        while (log.hasRemaining()) {
            stamp += log.readVarint();
            int count = (int) log.readVarint();
            Bytes changes = log.readSized();
            if (after.isBefore(stamp, entry.partition(), sequence + count - 1)) {
                runs.add(stamp, entry.partition(), sequence, count, changes.offset(), changes.length());
                runsTaken++;
            }
            sequence += count;
        }
        return runsTaken - before;
    }
}
