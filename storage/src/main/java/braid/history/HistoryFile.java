package braid.history;

import braid.host.Disk;
import braid.journal.KeptSegments;
import braid.model.PartitionIds;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.Stamps;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.MalformedException;
import braid.wire.Records;
import braid.wire.Since;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a history file, and one use of it for reading. The file is opened only if some bytes are needed.
 *
 * <pre>
 *   header    magic, version, frame(shard, start, the end positions of all partitions at the start)
 *   window    frame(directory), blocks                 up to 64 times
 *   summary   frame(summary)                           these two once the file has ended
 *   trailer   frame(end, time of ending, offset of the summary, highest time, loans)
 * </pre>
 *
 * <p>Neither the header nor a window mentions an offset, so they can be copied between replicas one by one.
 */
final class HistoryFile implements Closeable {
    private static final String PREFIX = "history.";
    private static final Pattern NAME = Pattern.compile(Pattern.quote(PREFIX) + "(-?[0-9]{1,9})[.].*");

    /** A copy of a history file that is yet to take its name. A crash leaves it behind, with the file's values. */
    enum Draft {
        REWRITTEN("rewriting."),
        SALVAGED("salvaged.");

        private final String start;

        Draft(String start) {
            this.start = start;
        }

        String nameIn(int shard) {
            return start + prefix(shard) + "next";
        }
    }

    private static final int VERSION = 1;

    /** About what a partition takes of a directory. */
    private static final long DIRECTORY_ENTRY_BYTES = 10;

    private static final Bytes MAGIC = Bytes.utf8("braid-history\n");
    private static final int PREAMBLE_BYTES = MAGIC.length() + 2;
    private static final int FIRST_TRAILER_BYTES = ChecksummedFrames.OVERHEAD + 3 * Long.BYTES;
    private static final int TRAILER_BYTES = FIRST_TRAILER_BYTES + 3 * Long.BYTES;

    /** Something to do with a file. */
    interface Use<T> {
        T apply(HistoryFile file) throws IOException;
    }

    /**
     * What a file begins with.
     *
     * @param removedBounds those of the tables whose end positions a rewrite has left out
     * @param restAt in one of the {@link ShortHeaders}, the start of the next file
     */
    record Header(
            int shard,
            long start,
            Bytes endPositions,
            long[] removedBounds,
            @Since(9) long restAt) {
        Header(int shard, long start, Bytes endPositions) {
            this(shard, start, endPositions, new long[0], Stamps.NONE);
        }

        boolean isShort() {
            return restAt != Stamps.NONE;
        }

        PartitionSet removed() {
            return new PartitionSet(removedBounds);
        }

        Header without(PartitionSet tables) {
            int[] leaving = EndPositions.decode(endPositions, tables).stream()
                    .mapToInt(end -> PartitionIds.table(end.partition()))
                    .distinct()
                    .toArray();
            List<Position> staying = EndPositions.decode(endPositions, PartitionSet.ALL.without(tables));
            return new Header(
                    shard,
                    start,
                    EndPositions.encode(staying),
                    PartitionSet.union(List.of(removed(), PartitionSet.ofTables(leaving)))
                            .bounds(),
                    restAt);
        }
    }

    /** A header that lacks nothing is stored so, and has the same length whichever release wrote it. */
    private record FullHeader(int shard, long start, Bytes endPositions) {}

    record Contents(List<Extent> windows, Summary summary) {}

    private record Trailer(long end, long endedAtMillis, long summaryOffset, long highestTime, Loans loans) {}

    private final Disk disk;
    private final int shard;
    private final long start;
    private final @Nullable String otherName;
    private final LongConsumer onRead;
    private final ReadBuffer buffer = new ReadBuffer();
    private Disk.@Nullable File file;
    private long size;
    private Disk.@Nullable File segment;
    private int segmentId;

    private HistoryFile(Disk disk, int shard, long start, @Nullable String otherName, LongConsumer onRead) {
        this.otherName = otherName;
        this.disk = disk;
        this.shard = shard;
        this.start = start;
        this.onRead = onRead;
    }

    /** Reads from a file. Whatever goes wrong with that is thrown as a {@link DamageException}. */
    static <T> T use(Disk disk, int shard, long start, LongConsumer onRead, Use<T> use) {
        return apply(new HistoryFile(disk, shard, start, null, onRead), use);
    }

    /** Reads from a file that does not have its own name yet. */
    static <T> T useUnder(String name, Disk disk, int shard, long start, Use<T> use) {
        return apply(new HistoryFile(disk, shard, start, name, bytes -> {}), use);
    }

    private static <T> T apply(HistoryFile file, Use<T> use) {
        try (file) {
            return use.apply(file);
        } catch (IOException | MalformedException e) {
            throw new DamageException(file.start, name(file.shard, file.start), e);
        }
    }

    static <T> T use(Disk disk, int shard, long start, Use<T> use) {
        return use(disk, shard, start, bytes -> {}, use);
    }

    static List<Integer> shardsOn(Disk disk) throws IOException {
        List<String> names = new ArrayList<>(disk.list(PREFIX));
        for (Draft draft : Draft.values()) {
            disk.list(draft.start + PREFIX).forEach(name -> names.add(name.substring(draft.start.length())));
        }
        return names.stream()
                .map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> Integer.valueOf(name.group(1)))
                .distinct()
                .toList();
    }

    static String prefix(int shard) {
        return PREFIX + shard + ".";
    }

    static String name(int shard, long start) {
        return prefix(shard) + "%016x".formatted(start);
    }

    static Bytes encodeHeader(Header header) {
        ByteWriter out = new ByteWriter();
        out.writeRaw(MAGIC);
        out.writeFixed(VERSION, 2);
        ChecksummedFrames.write(
                out,
                header.removed().isEmpty() && !header.isShort()
                        ? Records.encode(
                                FullHeader.class, new FullHeader(header.shard, header.start, header.endPositions))
                        : Records.encode(Header.class, header));
        return out.view();
    }

    /** Returns the summary and the trailer that follow a file's windows. */
    static Bytes encodeEnding(Summary summary, List<Extent> windows, long endedAtMillis) {
        Loans loans = loansOf(windows);
        ByteWriter trailer = new ByteWriter();
        trailer.writeFixed(summary.through(), Long.BYTES);
        trailer.writeFixed(endedAtMillis, Long.BYTES);
        trailer.writeFixed(windows.get(windows.size() - 1).endOffset(), Long.BYTES);
        trailer.writeFixed(windows.stream().mapToLong(Extent::highestTime).max().orElse(0), Long.BYTES);
        trailer.writeFixed(loans.first(), Integer.BYTES);
        trailer.writeFixed(loans.last(), Integer.BYTES);
        trailer.writeFixed(loans.bytes(), Long.BYTES);
        ByteWriter out = new ByteWriter();
        ChecksummedFrames.write(out, Records.encode(Summary.class, summary));
        ChecksummedFrames.write(out, trailer.view());
        return out.view();
    }

    static Loans loansOf(List<Extent> windows) {
        return windows.stream().map(Extent::loans).reduce(Loans.NONE, Loans::plus);
    }

    Header header() throws IOException {
        ByteReader preamble = read(0, PREAMBLE_BYTES).reader();
        expect(preamble.readRaw(MAGIC.length()).equals(MAGIC), "it is not a history file");
        expect(preamble.readFixed(2) == VERSION, "its format is not the one that the checkpoint names");
        Header header = Records.decode(Header.class, frame(PREAMBLE_BYTES));
        expect(header.shard == shard && header.start == start, "the header is another file's");
        return header;
    }

    /** Returns the header as it is stored, having checked it. Its length is the offset of the first window. */
    Bytes wholeHeader() throws IOException {
        return encodeHeader(header());
    }

    /** Returns the window at an offset, which must be the one that follows a stamp. */
    Window window(long offset, long after) throws IOException {
        Bytes frame = frame(offset);
        WindowDirectory directory = WindowDirectory.decode(frame);
        Window window = new Window(directory, offset, offset + ChecksummedFrames.OVERHEAD + frame.length());
        expect(directory.shard() == shard && directory.after() == after, "a window is out of place");
        expect(window.endOffset() <= size, "a window is cut short");
        return window;
    }

    Window window(Extent extent) throws IOException {
        return window(extent.offset(), extent.after());
    }

    /** Checks all of such a window, and returns its size. It may overwrite whatever has been read before. */
    long checkWindow(long offset, long after) throws IOException {
        buffer.recycle();
        Window window = window(offset, after);
        window.check(this);
        return window.endOffset() - offset;
    }

    /** Finds the first windows by following their directories from the header. */
    List<Extent> windows(int count) throws IOException {
        List<Extent> windows = new ArrayList<>();
        follow(wholeHeader().length(), count, windows, (directory, index) -> {});
        return windows;
    }

    /** Does the same, and makes their summary. */
    Contents contents(int count) throws IOException {
        List<Extent> windows = new ArrayList<>();
        Long2LongHashMap masks = new Long2LongHashMap(0);
        TreeMap<Integer, Long> bytesByTable = new TreeMap<>();
        List<PartitionSet> removed = new ArrayList<>();
        follow(wholeHeader().length(), count, windows, (directory, index) -> {
            for (WindowDirectory.Block block : directory.blocks()) {
                for (WindowDirectory.Entry entry : block.entries()) {
                    masks.put(entry.partition(), masks.get(entry.partition()) | (1L << index));
                }
                bytesByTable.merge(
                        block.table(),
                        block.totalBytes()
                                + DIRECTORY_ENTRY_BYTES * block.entries().size(),
                        Long::sum);
            }
            removed.add(directory.removed());
        });
        return new Contents(
                windows,
                Summary.of(shard, start, windows, masks).withTables(bytesByTable, PartitionSet.union(removed)));
    }

    /** Finds as many of the first windows as come before any damage. */
    List<Extent> soundWindows(int count) throws IOException {
        List<Extent> windows = new ArrayList<>();
        long firstOffset = wholeHeader().length();
        try {
            follow(firstOffset, count, windows, (directory, index) -> {});
        } catch (IOException | MalformedException damage) {
            // Nothing says where the next window starts.
        }
        return windows;
    }

    /** Holds one directory at a time: those of a whole file may not fit in the heap. */
    private void follow(long firstOffset, int count, List<Extent> windows, ObjIntConsumer<WindowDirectory> visit)
            throws IOException {
        long offset = firstOffset;
        long after = start;
        while (windows.size() < count) {
            Window window = window(offset, after);
            visit.accept(window.directory(), windows.size());
            windows.add(Extent.of(window));
            offset = window.endOffset();
            after = window.directory().through();
        }
    }

    /** Returns the summary that an ended file holds. */
    Summary summary() throws IOException {
        Summary summary = Records.decode(Summary.class, frame(trailer().summaryOffset));
        expect(summary.shard() == shard && summary.start() == start, "the summary is another file's");
        return summary;
    }

    /** Describes the file, which counts as ended if it has a sound trailer. */
    StoredFile describe() throws IOException {
        open();
        try {
            Trailer trailer = trailer();
            return new StoredFile(start, trailer.end, size, trailer.endedAtMillis, trailer.highestTime, trailer.loans);
        } catch (MalformedException noTrailer) {
            return StoredFile.unended(start, size);
        }
    }

    Bytes read(long offset, long length) throws IOException {
        Disk.File open = open();
        expect(offset >= 0 && length >= 0 && length <= Math.min(size - offset, 1 << 30), "the file is cut short");
        return read(open, offset, length);
    }

    /** Reads from a kept segment of the journal. Returns null if that is gone or cannot be read. */
    @Nullable
    Bytes readKept(int id, long offset, long length) throws IOException {
        if (id != segmentId) {
            closeSegment();
            segmentId = id;
        }
        try {
            segment = segment == null ? KeptSegments.open(disk, id) : segment;
            return read(segment, offset, length);
        } catch (IOException missing) {
            return null;
        }
    }

    @Override
    public void close() throws IOException {
        closeSegment();
        if (file != null) {
            file.close();
        }
    }

    private void closeSegment() throws IOException {
        if (segment != null) {
            segment.close();
            segment = null;
        }
    }

    private Bytes read(Disk.File from, long offset, long length) throws IOException {
        Bytes bytes = buffer.take((int) length);
        from.read(offset, bytes.array(), bytes.offset(), bytes.length());
        onRead.accept(length);
        return bytes;
    }

    private Trailer trailer() throws IOException {
        open();
        ByteReader in;
        try {
            in = frame(size - TRAILER_BYTES).reader();
        } catch (MalformedException firstFormat) {
            in = frame(size - FIRST_TRAILER_BYTES).reader();
            long end = in.readFixed(8);
            return new Trailer(end, in.readFixed(8), in.readFixed(8), Stamps.toMillis(end), Loans.NONE);
        }
        return new Trailer(
                in.readFixed(8),
                in.readFixed(8),
                in.readFixed(8),
                in.readFixed(8),
                new Loans((int) in.readFixed(4), (int) in.readFixed(4), in.readFixed(8)));
    }

    private Bytes frame(long offset) throws IOException {
        ByteReader head = read(offset, ChecksummedFrames.OVERHEAD).reader();
        long length = head.readFixed(4);
        expect(length > 0, "a frame is empty"); // Zeros would pass for one, checksum and all.
        return ChecksummedFrames.verified(read(offset + ChecksummedFrames.OVERHEAD, length), (int) head.readFixed(4));
    }

    private Disk.File open() throws IOException {
        if (file == null) {
            file = disk.open(otherName == null ? name(shard, start) : otherName);
            size = file.size();
        }
        return file;
    }

    private static void expect(boolean condition, String otherwise) {
        if (!condition) {
            throw new MalformedException(otherwise);
        }
    }
}
