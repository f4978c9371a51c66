package braid.journal;

import braid.host.Disk;
import braid.host.NumbersFile;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far the journal is durable, as a file of its own says. By itself a journal cannot tell the loss of its end from a
 * write that a crash has torn. The mark is saved after the records that it covers, and before their sync completes, so a
 * journal that ends before its mark has lost what was synced. Its calls block.
 *
 * @param length where the last record ends in that segment
 */
record EndMark(long segment, long length) {
    private static final NumbersFile FILE = new NumbersFile("journal.end", 2);

    /** Returns null if there is no mark, or a damaged one. */
    static @Nullable EndMark load(Disk disk) {
        long[] numbers = FILE.read(disk);
        return numbers == null ? null : new EndMark(numbers[0], numbers[1]);
    }

    static void delete(Disk disk) throws IOException {
        FILE.delete(disk);
    }

    /** Returns false if there was no room, and may then be called again. */
    boolean save(Disk disk, boolean isFirst) throws IOException {
        return FILE.write(disk, isFirst, segment, length);
    }

    /** Returns whether a run of segments has all that the disk's mark covers, if there is one. */
    static boolean isReachedBy(List<StoredSegment> live, Disk disk) {
        EndMark mark = load(disk);
        return mark == null || (!live.isEmpty() && !mark.isBeyond(live.get(live.size() - 1)));
    }

    private boolean isBeyond(StoredSegment last) {
        return segment > last.number() || (segment == last.number() && length > last.length());
    }
}
