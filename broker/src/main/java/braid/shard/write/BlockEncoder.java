package braid.shard.write;

import braid.model.ChangeFormat;
import braid.model.PartitionIds;
import braid.model.Piece;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Command.Block;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Sorts batches' changes by partition, and cuts them into pieces. It shares nothing, so any thread can do the work. */
public final class BlockEncoder {
    /** About the most that the reader of one partition expands for the sake of its neighbours. */
    private static final int PIECE_BYTES = 16 << 10;

    /** A block below this many times the size that compresses well stays raw at any rate, so that its history is grouped by partition. */
    private static final int LARGE_BLOCK_FACTOR = 10;

    /** In a large block, even this part of that size is compressed, since raw bytes would be kept in vain. */
    private static final int SMALL_PIECE_DIVISOR = 4;

    private static final int INDEX_BITS = 22;

    /** The changes of one piece, by their ranks. */
    private record Span(int from, int to, int bytes) {}

    private final List<Batch> batches;
    private final ByteWriter receipts;
    private final int bytes;

    /** For each change, its partition and then its index, so that sorting keeps the order within a partition. */
    private long[] order;

    /** For each change by its index: its batch, its offset in that batch's array, and its length. */
    private int[] places;

    /** For each change by its index, as far as any has one; 0 for none. */
    private long[] timestamps = new long[0];

    private int count;

    private BlockEncoder(List<Batch> batches) {
        this.batches = batches;
        int total = 0;
        for (Batch batch : batches) {
            total += batch.changes().length();
        }
        bytes = total;
        order = new long[batches.size() + bytes / 128];
        places = new int[3 * order.length];
        receipts = new ByteWriter(24 * batches.size() + 2 * order.length);
    }

    /**
     * Makes the block of some batches.
     *
     * @param admits asked of each batch in turn, before it is parsed; the others are left out
     * @param runAll runs jobs that share nothing, on any threads, and returns when they are done
     */
    static Block encode(
            List<Batch> batches, Predicate<Batch> admits, BlockFormat format, Consumer<List<Runnable>> runAll) {
        BlockEncoder encoder = new BlockEncoder(batches);
        int admitted = 0;
        for (int i = 0; i < batches.size(); i++) {
            // First, since one straight pass brings the bytes into the cache far sooner than hops between changes.
            int checksum = batches.get(i).changes().checksum();
            if (admits.test(batches.get(i))) {
                encoder.collect(i, checksum);
                admitted++;
            }
        }
        encoder.sort();
        return new Block(admitted, encoder.receipts.view(), encoder.makePieces(format, runAll), 0);
    }

    /** Does the same on this thread, and compresses a large block for storage. */
    public static Block encode(List<Batch> batches, Predicate<Batch> admits, long[] cuts, int compressFrom) {
        return encode(batches, admits, new BlockFormat(cuts, compressFrom, true), jobs -> jobs.forEach(Runnable::run));
    }

    private void collect(int batchIndex, int checksum) {
        Batch batch = batches.get(batchIndex);
        ChangeFormat change = new ChangeFormat();
        int before = count;
        for (ByteReader in = batch.changes().reader(); in.hasRemaining(); count++) {
            if (count == order.length) {
                order = Arrays.copyOf(order, 2 * count);
                places = Arrays.copyOf(places, 6 * count);
            }
            order[count] = in.readVarint() << INDEX_BITS | count;
            int offset = in.position();
            change.read(in);
            places[3 * count] = batchIndex;
            places[3 * count + 1] = offset;
            places[3 * count + 2] = in.position() - offset;
            if (change.hasTimestamp()) {
                timestamps = count < timestamps.length ? timestamps : Arrays.copyOf(timestamps, order.length);
                timestamps[count] = change.timestamp();
            }
        }
        receipts.writeFixed(batch.session(), Long.BYTES);
        receipts.writeVarint(batch.number());
        receipts.writeSigned(batch.number() - batch.acknowledged());
        receipts.writeFixed(checksum, Integer.BYTES);
        receipts.writeVarint(count - before);
    }

    private void sort() {
        Arrays.sort(order, 0, count);
        int[] ranks = new int[count];
        for (int rank = 0; rank < count; rank++) {
            ranks[indexAt(rank)] = rank;
        }
        for (int rank : ranks) {
            receipts.writeVarint(rank);
        }
    }

    private List<Piece> makePieces(BlockFormat format, Consumer<List<Runnable>> runAll) {
        boolean compresses = format.forStorage() && bytes / LARGE_BLOCK_FACTOR >= format.compressFrom();
        int rawBelow = compresses ? format.compressFrom() / SMALL_PIECE_DIVISOR : Integer.MAX_VALUE;
        List<Span> spans = cut(format.cuts(), format.compressFrom());
        Piece[] pieces = new Piece[spans.size()];
        List<Runnable> jobs = new ArrayList<>(spans.size());
        for (Span span : spans) {
            int place = jobs.size();
            jobs.add(() -> pieces[place] =
                    span.bytes < rawBelow ? pieceOf(span) : pieceOf(span).compressed());
        }
        runAll.accept(jobs);
        return Arrays.asList(pieces);
    }

    private Piece pieceOf(Span span) {
        Piece.Builder index = new Piece.Builder(Math.min(6 * (span.to - span.from), 256) + 10);
        ByteWriter body = new ByteWriter(span.bytes);
        for (int rank = span.from; rank < span.to; ) {
            rank = addRun(rank, index, body);
        }
        return index.build(body.view());
    }

    /** A large run gets a piece of its own, so that no neighbour has to expand it. */
    private List<Span> cut(long[] cuts, int compressFrom) {
        List<Span> spans = new ArrayList<>();
        for (int rank = 0; rank < count; ) {
            int last = firstRankFrom(endOfShare(partitionAt(rank), cuts), rank);
            int shareBytes = bytesBetween(rank, last);
            int evenBytes = shareBytes / (shareBytes / PIECE_BYTES + 1);
            int from = rank;
            int size = 0;
            boolean afterLarge = false;
            while (rank < last) {
                int next = firstRankFrom(partitionAt(rank) + 1, rank);
                int runBytes = bytesBetween(rank, next);
                boolean isLarge = runBytes > PIECE_BYTES;
                if (rank > from
                        && (isLarge || afterLarge || (size >= evenBytes && shareBytes - size >= compressFrom))) {
                    spans.add(new Span(from, rank, size));
                    shareBytes -= size;
                    from = rank;
                    size = 0;
                }
                size += runBytes;
                afterLarge = isLarge;
                rank = next;
            }
            spans.add(new Span(from, last, size));
        }
        return spans;
    }

    private int firstRankFrom(long partition, int start) {
        int rank = start;
        while (rank < count && partitionAt(rank) < partition) {
            rank++;
        }
        return rank;
    }

    private int bytesBetween(int from, int to) {
        int length = 0;
        for (int rank = from; rank < to; rank++) {
            length += places[3 * indexAt(rank) + 2];
        }
        return length;
    }

    /** Adds the run that begins at a rank, and returns the rank after it. */
    private int addRun(int first, Piece.Builder index, ByteWriter body) {
        long partition = partitionAt(first);
        int start = body.size();
        int rank = first;
        for (; rank < count && partitionAt(rank) == partition; rank++) {
            int at = 3 * indexAt(rank);
            body.writeRaw(batches.get(places[at]).changes().array(), places[at + 1], places[at + 2]);
            if (indexAt(rank) < timestamps.length && timestamps[indexAt(rank)] != 0) {
                index.noteTimestamp(timestamps[indexAt(rank)]);
            }
        }
        index.add(0, partition, 0, rank - first, body.size() - start);
        return rank;
    }

    /** Returns the first id after a partition that has another table or other readers. */
    private static long endOfShare(long partition, long[] cuts) {
        long nextTable = PartitionIds.of(PartitionIds.table(partition) + 1, 0);
        int found = Arrays.binarySearch(cuts, partition);
        int next = found >= 0 ? found + 1 : -found - 1;
        return next < cuts.length ? Math.min(cuts[next], nextTable) : nextTable;
    }

    private long partitionAt(int rank) {
        return order[rank] >>> INDEX_BITS;
    }

    private int indexAt(int rank) {
        return (int) (order[rank] & ((1 << INDEX_BITS) - 1));
    }
}
