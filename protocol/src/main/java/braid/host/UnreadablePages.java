package braid.host;

import braid.wire.Bytes;
import java.io.EOFException;
import java.io.IOException;
import java.util.Arrays;

/**
 * Turns the pages of a file that cannot be read, as after a bad sector or a failed checksum of the file system, into
 * zeros. Whoever reads the file then finds that as it finds any other damage. Its calls block.
 */
public final class UnreadablePages {
    private static final int PAGE_BYTES = 4096;
    private static final int STEP_BYTES = 1 << 20;

    private UnreadablePages() {}

    /** Fills an array from a position, with zeros for what cannot be read. Returns whether all could. */
    public static boolean read(Disk.File file, long position, byte[] into) throws EOFException {
        if (readOrClear(file, position, into, 0, into.length)) {
            return true;
        }
        boolean whole = true;
        for (int at = 0; at < into.length; at += PAGE_BYTES) {
            whole &= readOrClear(file, position + at, into, at, Math.min(PAGE_BYTES, into.length - at));
        }
        return whole;
    }

    /**
     * Replaces a file that has such pages by a copy, and returns whether it had any. They cannot be written over in
     * part, since the kernel would have to read them first.
     *
     * @param scratch a name for the copy until it is whole
     */
    public static boolean replace(Disk disk, String name, String scratch) throws IOException {
        try {
            boolean whole = copy(disk, name, scratch);
            if (!whole) {
                disk.rename(scratch, name);
                disk.syncFolder();
            }
            return !whole;
        } finally {
            disk.delete(scratch);
        }
    }

    /** Copies a file and syncs the copy, with zeros for what cannot be read. Returns whether all could. */
    public static boolean copy(Disk disk, String from, String to) throws IOException {
        boolean whole = true;
        try (Disk.File damaged = disk.open(from);
                Disk.File copy = disk.create(to)) {
            copy.truncate(0);
            for (long at = 0; at < damaged.size(); at += STEP_BYTES) {
                byte[] step = new byte[(int) Math.min(STEP_BYTES, damaged.size() - at)];
                whole &= read(damaged, at, step);
                copy.write(at, Bytes.of(step));
            }
            copy.sync();
        }
        return whole;
    }

    private static boolean readOrClear(Disk.File file, long position, byte[] into, int offset, int length)
            throws EOFException {
        try {
            file.read(position, into, offset, length);
            return true;
        } catch (EOFException tooShort) {
            throw tooShort;
        } catch (IOException unreadable) {
            Arrays.fill(into, offset, offset + length, (byte) 0);
            return false;
        }
    }
}
