package braid.journal;

import static braid.model.Invariants.check;

import braid.host.Disk;
import braid.host.Host;
import braid.host.Loop;
import braid.host.Worker;
import braid.link.Futures;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Appends records, and makes them durable in group commits: one write and its {@code fdatasync}, and then those of the {@link
 * EndMark}. Owned by the loop.
 *
 * <p>To stay short it needs its owner's help. When {@link #releaseWanted()} rises, the owner appends again whatever it
 * still needs from the segments below that number, syncs, and calls {@link #releaseBefore}.
 */
public final class Journal {
    private static final int FEWEST_LEFT_SEGMENTS = 2;
    private static final int SEGMENTS_BETWEEN_RELEASES = 3;
    private static final long RETRY_MICROS = 100_000;

    /** What one trip to the worker saves: one write, or more if it spans segments. */
    private record Commit(List<SegmentWrite> writes, List<CompletableFuture<Void>> waiters) {
        Commit() {
            this(new ArrayList<>(), new ArrayList<>());
        }
    }

    private final Loop loop;
    private final Disk disk;
    private final Worker worker;

    /** Used only by the worker. */
    private final EndMark.Writer marks = new EndMark.Writer();

    private final Spares spares;
    private final KeptSegments kept;
    private final int segmentBytes;
    private final NavigableMap<Long, SegmentFile> live = new TreeMap<>();
    private SegmentHeader header;
    private long length;
    private long floor;
    private int leftSegments = FEWEST_LEFT_SEGMENTS;
    private long releaseWanted;
    private long segmentWhenAsked;
    private long segmentToAskAt;
    private Commit next = new Commit();
    private @Nullable Commit saving;
    private boolean startScheduled;
    private boolean writeRefused;
    /** What the start found, until there has been room to secure it. Nothing is written before. */
    private @Nullable JournalRecovery unsecured;

    private BooleanSupplier hasOnlyCopy = () -> false;
    private BooleanSupplier isMarkExact = () -> false;
    /** Where the last record ends that is appended and has no commit yet. The segment is 0 if there is none. */
    private long endSegment;

    private long endLength;
    private boolean cutBeforeMark;
    private boolean endedInDoubt;

    private Journal(Host host, int segmentBytes, KeptSegments kept, SegmentHeader header, long length, long floor) {
        this.kept = kept;
        this.loop = host.loop();
        this.disk = host.disk();
        this.worker = host.worker("journal");
        this.spares = new Spares(host, segmentBytes, FEWEST_LEFT_SEGMENTS);
        this.segmentBytes = segmentBytes;
        this.header = header;
        this.length = length;
        this.floor = floor;
        this.releaseWanted = floor;
        this.segmentToAskAt = floor + leftSegments + SEGMENTS_BETWEEN_RELEASES;
    }

    /** Blocks to hand over each surviving record with its place, in order. All of them are durable, or else the journal {@link #isWaitingForRoom}, and they are with the next sync. */
    public static Journal open(Host host, int segmentBytes, BiConsumer<Bytes, RecordAddress> replay)
            throws IOException {
        JournalRecovery found = JournalRecovery.of(host.disk());
        boolean secured = found.secure(host.disk());
        KeptSegments kept = new KeptSegments(host, found.files());
        Journal journal;
        if (found.live().isEmpty()) {
            SegmentFile spare = found.takeSpare();
            SegmentFile file = spare == null ? Spares.create(host.disk()) : spare;
            try {
                file.resize(segmentBytes);
            } catch (Disk.FullException noRoom) {
                // The file grows as it is written instead, once there is room.
            }
            int salt = host.loop().random().nextInt();
            journal = new Journal(host, segmentBytes, kept, new SegmentHeader(1, 1, salt), 0, 1);
            journal.live.put(1L, file);
        } else {
            StoredSegment last = found.live().get(found.live().size() - 1);
            journal = new Journal(host, segmentBytes, kept, last.header(), last.length(), last.floor());
        }
        host.disk().syncFolder();
        for (StoredSegment segment : found.live()) {
            journal.live.put(segment.number(), segment.file());
            // A copy, or one record that is kept would keep its whole segment in memory.
            segment.replay(record -> replay.accept(
                    Bytes.of(record.copy()), RecordAddress.of(segment.number(), segment.file(), record.offset())));
        }

        journal.cutBeforeMark = found.mark().equals(EndMark.UNREACHED);
        journal.endedInDoubt = found.endsInDoubt();
        if (secured) {
            journal.recycle(found.unused());
        } else {
            journal.unsecured = found;
            journal.writeRefused = true;
            var unused = journal.sync();
        }
        return journal;
    }

    /** Adds a record, whose parts the next {@link #sync()} joins and writes, and returns its place. */
    public RecordAddress append(List<Bytes> record) {
        int bytes = Bytes.lengthOf(record);
        place(Frame.DATA, record);
        endSegment = header.number();
        endLength = length;
        return RecordAddress.of(header.number(), openFile(), length - bytes);
    }

    /**
     * Sets what each commit's {@link EndMark} says.
     *
     * @param onlyCopy whether the journal has what no other disk has, so that {@link Inspection#run} must report any loss
     * @param exact whether every release that may start on the folder saves a mark with each commit
     */
    public void describeMarks(BooleanSupplier onlyCopy, BooleanSupplier exact) {
        hasOnlyCopy = onlyCopy;
        isMarkExact = exact;
    }

    /** Returns whether the start has lost records that are known to have been synced. */
    public boolean wasCutBeforeItsMark() {
        return cutBeforeMark;
    }

    /**
     * Returns whether the start found no commit's end, and no exact mark. Either a crash has torn a write that nobody relied on, or synced records
     * are damaged. Every start says so until the next sync.
     */
    public boolean endedInDoubt() {
        return endedInDoubt;
    }

    /**
     * Lets a journal that has lost its end go on from what is left. Blocks, and comes before {@link #open}.
     *
     * @param instead if there are any, the records that it is to have in place of that
     */
    public static void acceptLoss(Host host, List<Bytes> instead) throws IOException {
        if (!instead.isEmpty()) {
            JournalRecovery.beginAgain(
                    host.disk(), instead, host.loop().random().nextInt());
        }
        EndMark.delete(host.disk());
    }

    public KeptSegments kept() {
        return kept;
    }

    /**
     * Completes, in the order of the calls, once all appended so far is durable. On a full disk it waits for room. Any
     * other failure goes to {@link Loop#fail}.
     */
    public CompletableFuture<Void> sync() {
        CompletableFuture<Void> durable = new CompletableFuture<>();
        Commit commit = next.writes.isEmpty() && saving != null ? saving : next;
        commit.waiters.add(durable);
        if (saving == null && !startScheduled) {
            startScheduled = true;
            loop.execute(this::startCommit);
        }
        return durable;
    }

    /** Starts to write what has been synced, without waiting for more until the end of this turn of the loop. */
    public void hurry() {
        if (!next.writes.isEmpty()) {
            startCommit();
        }
    }

    /**
     * Says within how many bytes of later records most are obsolete. A release leaves that much, so few are copied.
     * As much is kept ready in spare files, so that on a full disk there is room to copy all that is still needed.
     */
    public void expectObsoleteWithin(long bytes) {
        leftSegments = (int) Math.max(FEWEST_LEFT_SEGMENTS, bytes / segmentBytes);
        spares.want(leftSegments);
    }

    /** Returns the number below which the journal would like its segments released. It never falls. */
    public long releaseWanted() {
        return releaseWanted;
    }

    /** Says that nothing below this segment is needed any more. A crash soon after may bring it back. */
    public void releaseBefore(long segment) {
        check(segment <= header.number(), "The open segment cannot be released", segment, header.number());
        if (segment <= floor) {
            return;
        }
        floor = segment;
        releaseWanted = Math.max(releaseWanted, floor);
        // The more the owner had to append again, the longer until it is asked again, so that copying stays a fraction.
        long copied = segmentWhenAsked == 0 ? 0 : header.number() - segmentWhenAsked;
        segmentToAskAt = header.number() + SEGMENTS_BETWEEN_RELEASES + copied;
        segmentWhenAsked = 0;
        ByteWriter number = new ByteWriter(8);
        number.writeFixed(segment, 8);
        place(Frame.RELEASE, List.of(number.view()));
        Futures.whenDone(loop, sync(), durable -> recycleBefore(segment), loop::fail);
    }

    /**
     * Removes from all files what the owner no longer needs. The journal goes on in a blank file, asks for the release of
     * all before it, and writes zeros over those and the spare files.
     */
    public void purge() {
        spares.eraseAll(reusable(live.values()));
        releaseOnceLeft(header.number());
    }

    /** Does the same, also for the kept segments, and returns what says whether that is done. The journal must not be full. */
    public BooleanSupplier purgeAll() {
        long segment = header.number();
        int lastKept = kept.evictAll();
        long erasure = spares.eraseAll(reusable(live.values()));
        releaseOnceLeft(segment);
        return () -> live.firstKey() > segment && !spares.isErasing(erasure) && !kept.hasAnyThrough(lastKept);
    }

    /** Returns whether the disk lacks room, so that new writes should be refused. Appending is still allowed. */
    public boolean isFull() {
        return writeRefused || spares.isFull();
    }

    /** Returns how much more can be appended to the files that were written in advance. */
    public long preparedBytes() {
        return spares.bytes() + (openFile().isKept() ? 0 : Math.max(0, segmentBytes - length));
    }

    public int segmentBytes() {
        return segmentBytes;
    }

    /** Returns whether a sync is held up by a write that found no room. */
    public boolean isWaitingForRoom() {
        return writeRefused;
    }

    private void releaseOnceLeft(long segment) {
        if (header.number() == segment) {
            turnOver();
        }
        if (header.number() == segment) {
            loop.schedule(RETRY_MICROS, () -> releaseOnceLeft(segment));
        } else {
            releaseWanted = Math.max(releaseWanted, segment + 1);
        }
    }

    private void place(int kind, List<Bytes> payload) {
        int bytes = Bytes.lengthOf(payload);
        long keptLimit = kept.onAppend(bytes);
        long limit = openFile().isKept() ? keptLimit : segmentBytes;
        // Room stays for the frame that ends the commit or the segment.
        if (length > SegmentHeader.BYTES && length + bytes + 2 * Frame.OVERHEAD > limit) {
            turnOver();
        }
        add(kind, payload);
    }

    /** Begins the next segment. With no file ready the open one just grows, which is slower but never stalls. */
    private void turnOver() {
        SegmentFile file = spares.isFull() ? null : kept.take(header.number() + 1);
        file = file == null ? spares.take() : file;
        if (file != null) {
            add(Frame.END, List.of());
            header = new SegmentHeader(header.number() + 1, floor, loop.random().nextInt());
            live.put(header.number(), file);
            length = SegmentHeader.BYTES;
            next.writes.add(new SegmentWrite(file, header, 0));
        }
        boolean due = file == null ? spares.isFull() : header.number() >= segmentToAskAt || spares.isFull();
        if (due && releaseWanted == floor) {
            releaseWanted = spares.isFull() ? header.number() : Math.max(floor, header.number() - segmentsToLeave());
            segmentWhenAsked = header.number();
        }
    }

    /** Kept segments are larger, so fewer of them hold as much. A start reads all that are left. */
    private long segmentsToLeave() {
        long bytesEach = openFile().isKept() ? Math.max(kept.segmentBytes(), segmentBytes) : segmentBytes;
        return Math.max(FEWEST_LEFT_SEGMENTS, (long) leftSegments * segmentBytes / bytesEach);
    }

    private void add(int kind, List<Bytes> payload) {
        if (next.writes.isEmpty()) {
            next.writes.add(new SegmentWrite(openFile(), header, length));
        }
        length = next.writes.get(next.writes.size() - 1).add(kind, payload);
    }

    private SegmentFile openFile() {
        return live.lastEntry().getValue();
    }

    private static List<SegmentFile> reusable(Collection<SegmentFile> files) {
        return files.stream().filter(file -> !file.isKept()).toList();
    }

    private void recycleBefore(long segment) {
        var released = live.headMap(segment, false);
        recycle(released.values());
        released.clear();
    }

    private void recycle(Collection<SegmentFile> files) {
        spares.giveBack(reusable(files));
        files.stream().filter(SegmentFile::isKept).forEach(kept::retire);
    }

    private void startCommit() {
        startScheduled = false;
        if (saving != null || next.waiters.isEmpty()) {
            return;
        }
        Commit commit = next;
        next = new Commit();
        saving = commit;
        if (commit.writes.isEmpty() && unsecured == null) {
            finish(commit);
        } else {
            EndMark mark = endSegment == 0
                    ? null
                    : new EndMark(endSegment, endLength, hasOnlyCopy.getAsBoolean(), isMarkExact.getAsBoolean());
            endSegment = 0;
            save(commit, mark);
        }
    }

    private void save(Commit commit, @Nullable EndMark mark) {
        List<SegmentWrite> writes = commit.writes;
        JournalRecovery found = unsecured;
        // No room is set aside for a kept segment or a new mark, nor for any write where files are copied on write. The
        // spare files are that room.
        SegmentFile toFree = writeRefused ? spares.surrender() : null;
        Callable<Boolean> job = () -> {
            Spares.discard(disk, toFree);
            // A mark that was synced beside its records could outlast them, and make a torn write look like damage.
            return (found == null || found.secure(disk)) && write(writes) && (mark == null || marks.save(disk, mark));
        };
        Futures.whenDone(loop, worker.submit(job), saved -> onWritten(commit, mark, saved), loop::fail);
    }

    private void onWritten(Commit commit, @Nullable EndMark mark, boolean saved) {
        if (saved && unsecured != null) {
            recycle(unsecured.unused());
            unsecured = null;
        } else if (saved && writeRefused) {
            spares.replenish(); // Until they are back, the disk counts as full.
        }
        writeRefused = !saved;
        if (saved) {
            finish(commit);
        } else {
            kept.onNoRoom();
            loop.schedule(RETRY_MICROS, () -> save(commit, mark));
        }
    }

    private void finish(Commit commit) {
        // By index, because a waiter may sync again, and so join this very list.
        for (int i = 0; i < commit.waiters.size(); i++) {
            commit.waiters.get(i).complete(null);
        }
        saving = null;
        startCommit();
    }

    /** Runs on the worker, and returns false if there was no room. A segment is durable before the next is touched. */
    private static boolean write(List<SegmentWrite> writes) throws IOException {
        for (SegmentWrite write : writes) {
            if (!write.save()) {
                return false;
            }
        }
        return true;
    }
}
