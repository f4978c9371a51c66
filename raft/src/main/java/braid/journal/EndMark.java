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
 * @param onlyCopy whether the journal had what no other disk has
 * @param exact whether nobody has relied on a later record. Releases up to 0.7.0 let the mark trail, so it is not exact while one
 *     of them may still start on the folder.
 */
record EndMark(long segment, long length, boolean onlyCopy, boolean exact) {
    /** Stands for a mark that is missing. */
    static final EndMark START = new EndMark(0, 0, false, false);

    /** Stands for a mark that was not reached, until the first commit. A torn one could otherwise pass that mark. */
    static final EndMark UNREACHED = new EndMark(Long.MAX_VALUE, 0, false, false);

    private static final NumbersFile FILE = new NumbersFile("journal.end", 2);

    /** Returns null if there is no mark, or a damaged one. */
    static @Nullable EndMark load(Disk disk) {
        long[] numbers = FILE.read(disk);
        if (numbers == null) {
            return null;
        }
        long segment = numbers[0];
        long length = numbers[1];
        return new EndMark(Math.max(segment, ~segment), Math.max(length, ~length), length >= 0, segment < 0);
    }

    static void delete(Disk disk) throws IOException {
        FILE.delete(disk);
    }

    /** Makes the file if need be. Returns false if there was no room, and may then be called again. */
    boolean save(Disk disk) throws IOException {
        return FILE.write(disk, true, numbers());
    }

    EndMark movedTo(StoredSegment last) {
        return new EndMark(last.number(), last.length(), onlyCopy, exact);
    }

    private long[] numbers() {
        return new long[] {exact ? ~segment : segment, onlyCopy ? length : ~length};
    }

    /** Saves the mark of each commit. It keeps the file open, since opening it costs far more than a write. */
    static final class Writer {
        private Disk.@Nullable File file;

        /** Returns false if there was no room, and may then be called again. */
        boolean save(Disk disk, EndMark mark) throws IOException {
            Disk.File open = file;
            try {
                open = open != null ? open : disk.open(FILE.name());
                FILE.overwrite(open, mark.numbers());
            } catch (IOException failure) {
                file = null;
                if (open != null) {
                    open.close();
                }
                return mark.save(disk);
            }
            file = open;
            open.sync();
            return true;
        }
    }

    boolean isReachedBy(List<StoredSegment> live) {
        if (live.isEmpty()) {
            return equals(START);
        }
        StoredSegment last = live.get(live.size() - 1);
        return segment < last.number() || (segment == last.number() && length <= last.length());
    }
}
