package braid.model;

import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Codec;
import braid.wire.Fields;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * Some {@link Run}s in stream order, as the bytes that are replicated, stored and sent. The index is apart from the
 * body, so that nodes number, choose and merge pieces without expanding them.
 *
 * <p>Until it is packed for a page, a piece has one stamp and neighbouring partitions of one table. No other piece's
 * change then sorts between two of its own, and sorting pieces merges streams. The exception is a table that {@linkplain Table#wraps
 * wraps}, whose pieces a merger divides first.
 *
 * @param stamp of the first run
 * @param partition of the first run
 * @param index for each run: its stamp and partition less the last one's, its first sequence, its count and its length
 * @param highestTimestamp the highest that a Kafka producer gave one of its changes, or 0
 * @param allTimestamped whether every change has one. Only the log's pieces have these two
 * @param packing one more than the number of the body's {@link Codec}, or 0 while the piece waits to be compressed along
 *     with its neighbours
 * @param body the runs' changes
 */
public record Piece(
        long stamp,
        long partition,
        int changes,
        int rawBytes,
        Bytes index,
        long highestTimestamp,
        boolean allTimestamped,
        int packing,
        Bytes body) {
    public static final Comparator<Piece> STREAM_ORDER =
            (a, b) -> a.stamp != b.stamp ? Long.compare(a.stamp, b.stamp) : Long.compare(a.partition, b.partition);

    private static final int UNPACKED_BYTES = 64 << 10;

    /** Where pieces are joined to be compressed. */
    private static final ThreadLocal<ByteWriter> UNPACKED =
            ThreadLocal.withInitial(() -> new ByteWriter(UNPACKED_BYTES));

    static final Fields<Piece> FIELDS = new Fields<>() {
        @Override
        public void write(ByteWriter out, Piece piece) {
            out.writeSigned(piece.stamp);
            out.writeSigned(piece.partition);
            out.writeSigned(piece.changes);
            out.writeSigned(piece.rawBytes);
            out.writeSized(piece.index);
            out.writeSigned(piece.highestTimestamp);
            out.writeByte(piece.allTimestamped ? 1 : 0);
            out.writeSigned(piece.packing);
            out.writeSized(piece.body);
        }

        @Override
        public Piece read(ByteReader in) {
            return new Piece(
                    in.readSigned(),
                    in.readSigned(),
                    in.readInt(),
                    in.readInt(),
                    in.readSized(),
                    in.readSigned(),
                    in.readByte() != 0,
                    in.readInt(),
                    in.readSized());
        }
    };

    /** Collects an index, for a body that the caller supplies. */
    public static final class Builder {
        private final ByteWriter index;
        private long firstStamp;
        private long firstPartition;
        private long stamp;
        private long partition;
        private int changes;
        private int rawBytes;
        private long highestTimestamp;
        private int timestamped;

        public Builder(int indexBytes) {
            index = new ByteWriter(indexBytes);
        }

        public void add(long runStamp, long runPartition, long firstSequence, int count, int length) {
            if (index.size() == 0) {
                firstStamp = runStamp;
                firstPartition = runPartition;
                stamp = runStamp;
                partition = runPartition;
            }
            index.writeVarint(runStamp - stamp);
            index.writeSigned(runPartition - partition);
            index.writeVarint(firstSequence);
            index.writeVarint(count);
            index.writeVarint(length);
            stamp = runStamp;
            partition = runPartition;
            changes += count;
            rawBytes += length;
        }

        public void noteTimestamp(long timestamp) {
            highestTimestamp = Math.max(highestTimestamp, timestamp);
            timestamped++;
        }

        /** Makes a piece that is not compressed. */
        public Piece build(Bytes body) {
            return new Piece(
                    firstStamp,
                    firstPartition,
                    changes,
                    rawBytes,
                    index.view(),
                    highestTimestamp,
                    timestamped == changes,
                    0,
                    body);
        }

        /** Makes a piece that is not compressed, of changes that have the timestamps of another's. */
        Piece buildInPlaceOf(Piece other, Bytes body) {
            highestTimestamp = other.highestTimestamp;
            timestamped = other.allTimestamped ? changes : 0;
            return build(body);
        }

        /** Makes a piece of the same changes as another. */
        public Piece buildFrom(Piece other) {
            return new Piece(
                    firstStamp,
                    firstPartition,
                    changes,
                    rawBytes,
                    index.view(),
                    other.highestTimestamp,
                    other.allTimestamped,
                    other.packing,
                    other.body);
        }
    }

    /** Copies runs that are in stream order into one piece for each stamp and table. */
    public static List<Piece> of(List<Run> runs) {
        List<Piece> pieces = new ArrayList<>();
        for (int from = 0, to = 0; from < runs.size(); from = to) {
            Run first = runs.get(from);
            int bytes = 0;
            for (; to < runs.size() && first.sharesPieceWith(runs.get(to)); to++) {
                bytes += runs.get(to).changes().length();
            }
            Builder piece = new Builder(10 * (to - from) + 10);
            ByteWriter body = new ByteWriter(bytes);
            for (Run run : runs.subList(from, to)) {
                piece.add(
                        run.stamp(),
                        run.partition(),
                        run.firstSequence(),
                        run.count(),
                        run.changes().length());
                body.writeRaw(run.changes());
            }
            pieces.add(piece.build(body.view()));
        }
        return pieces;
    }

    /** Makes one compressed piece of some that are not compressed and follow each other. */
    public static Piece pack(List<Piece> pieces) {
        int indexBytes = 0;
        int rawBytes = 0;
        for (Piece piece : pieces) {
            indexBytes += piece.index.length() + 16;
            rawBytes += piece.rawBytes;
        }
        Builder packed = new Builder(indexBytes);
        ByteWriter body = rawBytes <= UNPACKED_BYTES ? UNPACKED.get() : new ByteWriter(rawBytes);
        body.clear();
        for (Piece piece : pieces) {
            for (RunIndex run = piece.runIndex(); run.next(); ) {
                packed.add(run.stamp(), run.partition(), run.firstSequence(), run.count(), run.length());
            }
            body.writeRaw(piece.body);
        }
        return packed.build(body.view()).compressedWith(Codec.LZ4);
    }

    /** Expands pieces into their runs. */
    public static List<Run> runsOf(List<Piece> pieces) {
        List<Run> runs = new ArrayList<>();
        pieces.forEach(piece -> piece.collect(run -> true, runs));
        return runs;
    }

    public RunIndex runIndex() {
        return new RunIndex(this);
    }

    /** Returns the room that {@link #open} needs. */
    int expandedBytes() {
        return packing > 1 + Codec.PLAIN.number() ? rawBytes : 0;
    }

    /** Returns whether it has been through compression, though that may have gained nothing. */
    public boolean isCompressed() {
        return packing != 0;
    }

    /** Returns the piece compressed for storing. If it was not before, its body is then in an array of its own. */
    public Piece compressed() {
        return isCompressed() ? this : compressedWith(Codec.ZSTD);
    }

    /** Does the same for a piece that is only sent. */
    public Piece compressedForSending() {
        return isCompressed() ? this : compressedWith(Codec.LZ4);
    }

    /** Returns a reader of the runs' changes, in an array of their own if they must be expanded. */
    public ByteReader open() {
        return isCompressed() ? open(new byte[expandedBytes()], 0) : body.reader();
    }

    /** Returns a reader of the runs' changes. If they must be expanded, that fills {@code rawBytes} of a buffer. */
    public ByteReader open(byte[] buffer, int offset) {
        Codec codec = isCompressed() ? Codec.of(packing - 1) : Codec.PLAIN;
        if (codec == Codec.PLAIN) {
            return body.reader();
        }
        codec.expand(body, buffer, offset, rawBytes);
        return new ByteReader(buffer, offset, rawBytes);
    }

    /** Returns the piece with LZ4 in place of zstd. It is then about 70% larger, and four times as quick to expand. */
    public Piece quickToExpand() {
        if (!isSlowToExpand()) {
            return this;
        }
        return withBody(open(new byte[rawBytes], 0).readRaw(rawBytes)).compressedWith(Codec.LZ4);
    }

    boolean isSlowToExpand() {
        return packing == 1 + Codec.ZSTD.number();
    }

    public Piece withBody(Bytes other) {
        return with(packing, other);
    }

    /** Returns whether a run passes a test. It expands nothing. */
    public boolean hasAny(Predicate<RunIndex> wanted) {
        for (RunIndex run = runIndex(); run.next(); ) {
            if (wanted.test(run)) {
                return true;
            }
        }
        return false;
    }

    /** Returns a piece of the runs that pass a test, which must be at least one. It is this one if all do. */
    public Piece select(Predicate<RunIndex> wanted) {
        for (RunIndex run = runIndex(); run.next(); ) {
            if (!wanted.test(run)) {
                List<Run> runs = new ArrayList<>();
                collect(wanted, runs);
                return of(runs).get(0);
            }
        }
        return this;
    }

    /** Returns the latest <em>time</em> of its changes: a producer's timestamp, or else the milliseconds of the stamp. */
    public long highestTime() {
        return allTimestamped ? highestTimestamp : Math.max(highestTimestamp, Stamps.toMillis(stamp));
    }

    /** Returns whether a change of some partitions has a time at or after this one. It expands the piece. */
    public boolean reaches(PartitionSet partitions, SearchTime moment) {
        List<Run> runs = new ArrayList<>();
        collect(run -> partitions.contains(run.partition()), runs);
        ChangeFormat change = new ChangeFormat();
        for (Run run : runs) {
            for (ByteReader in = run.changes().reader(); in.hasRemaining(); ) {
                change.read(in);
                if (change.hasTimestamp() ? change.timestamp() >= moment.millis() : stamp >= moment.firstStamp()) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the position of the last change. */
    public Position end() {
        RunIndex run = runIndex();
        while (run.next()) {
            // It stays on the last run.
        }
        return new Position(run.stamp(), run.partition(), run.lastSequence());
    }

    /** Returns the bytes that some pieces take in messages or files, if one of them is {@linkplain Limits#OUTSIZE_BYTES outsize}, and else 0. */
    public static long outsizeBytesOf(List<Piece> pieces) {
        long bytes = 0;
        boolean isOutsize = false;
        for (Piece piece : pieces) {
            bytes += piece.storedBytes();
            isOutsize |= piece.storedBytes() > Limits.OUTSIZE_BYTES;
        }
        return isOutsize ? bytes : 0;
    }

    /** Returns the bytes that it takes in a message or a file. */
    public int storedBytes() {
        return index.length() + body.length();
    }

    private Piece compressedWith(Codec wanted) {
        Codec.Compressed small = wanted.compress(body);
        return with(1 + small.codec().number(), small.bytes());
    }

    private Piece with(int otherPacking, Bytes otherBody) {
        return new Piece(
                stamp, partition, changes, rawBytes, index, highestTimestamp, allTimestamped, otherPacking, otherBody);
    }

    private void collect(Predicate<RunIndex> wanted, List<Run> into) {
        if (!hasAny(wanted)) {
            return;
        }
        ByteReader in = open();
        for (RunIndex run = runIndex(); run.next(); ) {
            Bytes bytes = in.readRaw(run.length());
            if (wanted.test(run)) {
                into.add(new Run(run.stamp(), run.partition(), run.firstSequence(), run.count(), bytes));
            }
        }
    }
}
