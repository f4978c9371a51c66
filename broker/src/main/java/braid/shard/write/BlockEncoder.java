package braid.shard.write;

import static java.util.Objects.requireNonNull;

import braid.host.ComputePool;
import braid.model.ChangeFormat;
import braid.model.PartitionIds;
import braid.model.Piece;
import braid.protocol.WriteProtocol.Batch;
import braid.shard.Command.Block;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sorts batches' changes by partition, and cuts them into pieces. It shares nothing, so any thread can do the work. */
public final class BlockEncoder {
    /** About the most that the reader of one partition expands for the sake of its neighbours. */
    private static final int PIECE_BYTES = 16 << 10;

    /** A block below this many times the size that compresses well stays raw at any rate, so that its history is grouped by partition. */
    private static final int LARGE_BLOCK_FACTOR = 10;

    /** In a large block, even this part of that size is compressed, since raw bytes would be kept in vain. */
    private static final int SMALL_PIECE_DIVISOR = 4;

    private static final int INDEX_BITS = 22;

    private static final int SCRATCH_BYTES = 128 << 10;

    /** Holds the bytes that are soon compressed or copied. New memory would cost a cache miss for each of its lines. */
    private static final ThreadLocal<byte[]> SCRATCH = ThreadLocal.withInitial(() -> new byte[SCRATCH_BYTES]);

    /** The changes of one piece, by their ranks, and the job of making that piece. */
    private final class Span implements Runnable {
        final int from;
        final int to;
        final int length;
        boolean compresses;

        /** Where its body goes, if that is settled. */
        byte @Nullable [] array;

        int offset;

        @Nullable
        Piece piece;

        Span(int from, int to, int length) {
            this.from = from;
            this.to = to;
            this.length = length;
        }

        @Override
        public void run() {
            byte[] body =
                    array != null ? array : compresses && length <= SCRATCH_BYTES ? SCRATCH.get() : new byte[length];
            Piece.Builder index = new Piece.Builder(Math.min(6 * (to - from), 256) + 10);
            ByteWriter out = ByteWriter.into(body, offset);
            for (int rank = from; rank < to; ) {
                rank = addRun(rank, index, out);
            }
            Piece raw = index.build(new Bytes(body, offset, length));
            piece = compresses ? raw.compressed() : raw;
        }
    }

    private final List<Batch> batches;
    private final ByteWriter receipts;
    private final int bytes;
    private final ChangeFormat change = new ChangeFormat();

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
        for (int i = 0; i < batches.size(); i++) {
            // First, since one straight pass brings the bytes into the cache far sooner than hops between changes.
            collect(i, batches.get(i).changes().checksum());
        }
        sort();
    }

    /** Makes the block of some batches with the help of so many threads. It is valid only until this thread makes another. */
    static Block encodeInPassing(List<Batch> batches, BlockFormat format, ComputePool cores, int helpers) {
        BlockEncoder encoder = new BlockEncoder(batches);
        boolean fitsScratch = !encoder.compresses(format) && encoder.bytes <= SCRATCH_BYTES;
        List<Span> spans = encoder.cut(format, fitsScratch ? SCRATCH.get() : null);
        cores.runAll(spans, helpers);
        return encoder.blockOf(spans);
    }

    /** Makes a block that lasts, of the batches that pass a test, on this thread. A large one is compressed for storage. */
    public static Block encode(List<Batch> batches, Predicate<Batch> admits, long[] cuts, int compressFrom) {
        return encode(
                batches.stream().filter(admits).toList(),
                new BlockFormat(cuts, compressFrom, true),
                jobs -> jobs.forEach(Runnable::run));
    }

    /** Makes a block that lasts. {@code runAll} runs jobs that share nothing, on any threads, and returns when they are done. */
    static Block encode(List<Batch> batches, BlockFormat format, Consumer<List<? extends Runnable>> runAll) {
        BlockEncoder encoder = new BlockEncoder(batches);
        List<Span> spans = encoder.cut(format, null);
        runAll.accept(spans);
        return encoder.blockOf(spans);
    }

    private Block blockOf(List<Span> spans) {
        List<Piece> pieces = new ArrayList<>(spans.size());
        for (Span span : spans) {
            pieces.add(requireNonNull(span.piece));
        }
        return new Block(batches.size(), receipts.view(), pieces, 0);
    }

    private boolean compresses(BlockFormat format) {
        return format.forStorage() && bytes / LARGE_BLOCK_FACTOR >= format.compressFrom();
    }

    private void collect(int batchIndex, int checksum) {
        Batch batch = batches.get(batchIndex);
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

    /** Returns the jobs that make the pieces. If an array is given, their bodies follow each other in it. */
    private List<Span> cut(BlockFormat format, byte @Nullable [] bodies) {
        int rawBelow = compresses(format) ? format.compressFrom() / SMALL_PIECE_DIVISOR : Integer.MAX_VALUE;
        List<Span> spans = cut(format.cuts(), format.compressFrom());
        int offset = 0;
        for (Span span : spans) {
            span.compresses = span.length >= rawBelow;
            span.array = bodies;
            span.offset = offset;
            offset += bodies == null ? 0 : span.length;
        }
        return spans;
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
