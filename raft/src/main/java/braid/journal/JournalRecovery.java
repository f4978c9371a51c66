package braid.journal;

import static java.util.Objects.requireNonNullElse;

import braid.host.Disk;
import braid.host.UnreadablePages;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest state of a journal that its files still hold in full. All that came after it is erased by {@link #secure}.
 *
 * <p>Damage cuts the journal short. If the cut falls before a release whose segments have since been reused, the rest
 * is no state that the journal was ever in, and so nothing survives.
 *
 * @param live an unbroken run of segments, from the floor on
 * @param unused all other files
 * @param mark the one to go on from
 */
record JournalRecovery(List<StoredSegment> live, List<SegmentFile> unused, EndMark mark) {
    private static final Logger LOG = LoggerFactory.getLogger(JournalRecovery.class);
    private static final String NEXT_NAME = "salvaged.journal.next";

    static JournalRecovery of(Disk disk) throws IOException {
        return of(disk, true);
    }

    private static JournalRecovery of(Disk disk, boolean maySalvage) throws IOException {
        List<StoredSegment> found = new ArrayList<>();
        List<SegmentFile> unused = new ArrayList<>();
        List<String> unreadable = scan(disk, found, unused);
        List<StoredSegment> live = lastCompleteRun(found);
        EndMark saved = EndMark.load(disk);
        EndMark mark = requireNonNullElse(saved, EndMark.START);
        if (mark.onlyCopy() && !mark.isReachedBy(live)) {
            throw new IOException("The journal changed while it was read. Check the disk, and start the node again.");
        }
        if (!unreadable.isEmpty()) {
            close(found, unused);
            if (!maySalvage) {
                throw new IOException("Even new copies of " + unreadable + " cannot be read. Replace the disk.");
            }
            for (String name : unreadable) {
                LOG.warn("A part of {} cannot be read, so the file is replaced. Check the disk.", name);
                UnreadablePages.replace(disk, name, NEXT_NAME);
            }
            return of(disk, false);
        }
        long lastLive = live.isEmpty() ? 0 : live.get(live.size() - 1).number();
        for (StoredSegment segment : found) {
            if (segment.number() > lastLive) {
                LOG.warn(
                        "The journal is damaged: dropping {}. Any other replicas will repair this node.",
                        segment.file().name());
            }
            if (live.isEmpty() || segment.number() < live.get(0).number() || segment.number() > lastLive) {
                unused.add(segment.file());
            }
        }
        // Each segment is durable before the next begins. An operator who accepts a loss has the mark deleted.
        boolean goesOn = saved != null && found.stream().anyMatch(segment -> segment.number() > lastLive);
        return new JournalRecovery(live, unused, mark.isReachedBy(live) && !goesOn ? mark : EndMark.UNREACHED);
    }

    /** Returns whether the journal may have gone further than anything shows. Behind an exact mark, only a torn write can be missing. */
    boolean endsInDoubt() {
        return !live.isEmpty() && live.get(live.size() - 1).lacksTail() && !mark.exact();
    }

    /**
     * Makes what was found durable, and erases the rest. Where writing over a file takes room, as on btrfs, unused files give
     * up theirs. Returns false if that was not enough, and may then be called again.
     */
    boolean secure(Disk disk) throws IOException {
        while (!tryToSecure(disk)) {
            SegmentFile spare = takeSpare();
            if (spare == null) {
                return false;
            }
            Spares.discard(disk, spare);
            disk.syncFolder();
        }
        return true;
    }

    private boolean tryToSecure(Disk disk) throws IOException {
        // The mark comes first, since a header of this release says that there is one.
        if ((mark.equals(EndMark.START) || mark.equals(EndMark.UNREACHED)) && !mark.save(disk)) {
            return false;
        }
        try {
            // The next records take the place of what was lost, and none of that may ever seem to follow them.
            for (SegmentFile file : unused) {
                file.erase(0, Math.min(SegmentHeader.BYTES, file.file().size()));
            }
            if (live.isEmpty()) {
                return true;
            }
            StoredSegment last = live.get(live.size() - 1);
            last.secure();
            // The owner relies on all that was found, also on a last commit whose mark was not yet saved.
            return mark.equals(EndMark.UNREACHED) || mark.movedTo(last).save(disk);
        } catch (Disk.FullException noRoom) {
            return false;
        }
    }

    /** Writes a segment that needs none of the others, so that the next start finds just these records. */
    static void beginAgain(Disk disk, List<Bytes> records, int salt) throws IOException {
        List<StoredSegment> found = new ArrayList<>();
        List<SegmentFile> unused = new ArrayList<>();
        scan(disk, found, unused);
        close(found, unused);
        long number = 1 + found.stream().mapToLong(StoredSegment::number).max().orElse(0);
        SegmentFile place = Spares.create(disk);
        place.file().close();
        disk.delete(NEXT_NAME);
        SegmentFile next = SegmentFile.open(disk, NEXT_NAME);
        SegmentWrite write = new SegmentWrite(next, new SegmentHeader(number, number, salt), 0);
        records.forEach(record -> write.add(Frame.DATA, List.of(record)));
        try {
            if (!write.save()) {
                throw new IOException("There is no room to write the journal's sound records again. Free some.");
            }
        } finally {
            next.file().close();
        }
        disk.rename(NEXT_NAME, place.name());
        disk.syncFolder();
    }

    /** Takes out an unused file that history does not point into. */
    @Nullable
    SegmentFile takeSpare() {
        SegmentFile spare =
                unused.stream().filter(file -> !file.isKept()).findFirst().orElse(null);
        unused.remove(spare);
        return spare;
    }

    List<SegmentFile> files() {
        return Stream.concat(live.stream().map(StoredSegment::file), unused.stream())
                .toList();
    }

    /** Opens every file, and sorts them into segments, in order, and files with no valid header. Returns those with unreadable pages. */
    static List<String> scan(Disk disk, List<StoredSegment> found, List<SegmentFile> unused) throws IOException {
        List<String> unreadable = new ArrayList<>();
        for (String name : SegmentFile.namesOn(disk)) {
            SegmentFile file = SegmentFile.open(disk, name);
            Bytes content = file.readAll(unreadable::add);
            SegmentHeader header = SegmentHeader.read(name, content);
            if (header == null) {
                unused.add(file);
            } else {
                found.add(StoredSegment.scan(file, header, content, record -> {}));
            }
        }
        found.sort(Comparator.comparingLong(StoredSegment::number));
        return unreadable;
    }

    static void close(List<StoredSegment> found, List<SegmentFile> unused) throws IOException {
        for (SegmentFile file : new JournalRecovery(found, unused, EndMark.START).files()) {
            file.file().close();
        }
    }

    static List<StoredSegment> lastCompleteRun(List<StoredSegment> segments) {
        for (int last = segments.size() - 1; last >= 0; ) {
            long floor = segments.get(last).floor();
            int first = last;
            while (first > 0
                    && segments.get(first).number() > floor
                    && segments.get(first - 1).leadsTo(segments.get(first))) {
                first--;
            }
            if (segments.get(first).number() == floor) {
                return segments.subList(first, last + 1);
            }
            last = first - 1;
        }
        return List.of();
    }
}
