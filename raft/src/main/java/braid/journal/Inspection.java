package braid.journal;

import braid.host.Disk;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A look at a journal before it is opened, which changes nothing. Its calls block. */
public final class Inspection {
    /** What the file beside a journal shows of its end. */
    public enum End {
        /** Nothing is known to be missing that only this disk had. */
        WHOLE,
        /** Records of an only copy were synced, and are gone. */
        CUT,
        /** The file is missing or damaged. */
        UNKNOWN
    }

    private Inspection() {}

    /** Returns whether the journal's mark says that other disks have all its shards too. */
    public static boolean isShared(Disk disk) {
        EndMark mark = EndMark.load(disk);
        return mark != null && !mark.onlyCopy();
    }

    /**
     * Hands over the records that {@link Journal#open} would keep, and then those that are sound but lie behind a gap,
     * which it would erase. Damage leaves such records, and so does a write that a crash has torn.
     */
    public static End run(Disk disk, Consumer<Bytes> kept, Consumer<Bytes> cutOff) throws IOException {
        List<StoredSegment> found = new ArrayList<>();
        List<SegmentFile> headless = new ArrayList<>();
        try {
            JournalRecovery.scan(disk, found, headless);
            List<StoredSegment> live = JournalRecovery.lastCompleteRun(found);
            for (StoredSegment segment : live) {
                segment.replay(kept);
            }
            StoredSegment last = live.isEmpty() ? null : live.get(live.size() - 1);
            for (StoredSegment segment : found) {
                if (last == null || segment.number() >= last.number()) {
                    int from = segment.equals(last) ? segment.length() : SegmentHeader.BYTES;
                    search(segment.file().readAll(), from, segment.header().salt(), cutOff);
                }
            }
            if (last == null || last.whole()) {
                for (SegmentFile file : headless) {
                    searchBehindADamagedHeader(file.readAll(), cutOff);
                }
            }
            EndMark mark = EndMark.load(disk);
            if (mark == null) {
                return found.stream().anyMatch(segment -> segment.header().requiresMark()) ? End.UNKNOWN : End.WHOLE;
            }
            return mark.onlyCopy() && !mark.isReachedBy(live) ? End.CUT : End.WHOLE;
        } finally {
            JournalRecovery.close(found, headless);
        }
    }

    /** An unused file has zeros for a header. In any other, the first frame's checksum gives the salt away. */
    private static void searchBehindADamagedHeader(Bytes file, Consumer<Bytes> onRecord) {
        int first = SegmentHeader.BYTES;
        if (file.length() < first + Frame.OVERHEAD || file.slice(0, first).equals(Bytes.of(new byte[first]))) {
            return;
        }
        long checked = Frame.OVERHEAD - 4 + file.slice(first + 4, 4).reader().readFixed(4);
        if (first + 4 + checked <= file.length()) {
            int stored = (int) file.slice(first, 4).reader().readFixed(4);
            search(file, first, stored ^ file.slice(first + 4, (int) checked).checksum(), onRecord);
        }
    }

    /** A damaged length does not say where the next frame starts, so every position is tried. */
    private static void search(Bytes file, int from, int salt, Consumer<Bytes> onRecord) {
        for (int at = from; at < file.length(); ) {
            Frame frame = Frame.read(file, at, salt);
            if (frame != null && frame.kind() == Frame.DATA) {
                onRecord.accept(frame.payload());
            }
            at += frame == null ? 1 : frame.size();
        }
    }
}
