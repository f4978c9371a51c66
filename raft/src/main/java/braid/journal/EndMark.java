package braid.journal;

import braid.host.Disk;
import braid.host.NumbersFile;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far the journal is durable at least, as a file of its own says. By itself a journal cannot tell the loss of its end
 * from a write that a crash has torn. The mark is saved after the records that it covers, and before their sync completes, so a
 * journal that ends before its mark has lost what was synced. Its calls block.
 *
 * @param length where the last record ends in that segment
 * @param onlyCopy whether the journal had what no other disk has. Each commit then syncs the mark. Otherwise a power cut may
 *     take it back by a moment.
 */
record EndMark(long segment, long length, boolean onlyCopy) {
    /** Holds the file's place until the first commit. */
    static final EndMark START = new EndMark(0, 0, false);

    /** Stands for a mark that was not reached, until the first commit. A torn one could otherwise pass that mark. */
    static final EndMark UNREACHED = new EndMark(Long.MAX_VALUE, 0, false);

    private static final NumbersFile FILE = new NumbersFile("journal.end", 2);

    /** Returns null if there is no mark, or a damaged one. */
    static @Nullable EndMark load(Disk disk) {
        long[] numbers = FILE.read(disk);
        return numbers == null ? null : new EndMark(numbers[0], Math.max(numbers[1], ~numbers[1]), numbers[1] >= 0);
    }

    static void delete(Disk disk) throws IOException {
        FILE.delete(disk);
    }

    /** Returns false if there was no room, and may then be called again. */
    boolean save(Disk disk, boolean isFirst) throws IOException {
        return FILE.write(disk, isFirst, segment, onlyCopy ? length : ~length);
    }

    /** Saves the marks of shared copies without waiting for the disk. It keeps the file open, which costs far more than a write. */
    static final class Notes {
        private Disk.@Nullable File file;

        void note(Disk disk, EndMark mark) {
            try {
                file = file != null ? file : disk.open(FILE.name());
                FILE.overwrite(file, mark.segment, ~mark.length);
            } catch (IOException failure) {
                close(); // An earlier mark is true too.
            }
        }

        /** Comes before a {@link EndMark#save}, which may replace the file. */
        void close() {
            Disk.File open = file;
            file = null;
            try {
                if (open != null) {
                    open.close();
                }
            } catch (IOException failure) {
                // Nothing that was written counts as saved.
            }
        }
    }

    static void syncNotes(Disk disk) throws IOException {
        FILE.sync(disk);
    }

    boolean isReachedBy(List<StoredSegment> live) {
        if (live.isEmpty()) {
            return equals(START);
        }
        StoredSegment last = live.get(live.size() - 1);
        return segment < last.number() || (segment == last.number() && length <= last.length());
    }
}
