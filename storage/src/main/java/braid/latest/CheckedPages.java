package braid.latest;

import braid.host.Disk;
import braid.wire.Bytes;
import java.io.IOException;

/**
 * Reads a file whose content is stored in pages, each followed by a checksum. That also covers the file's name and the page's
 * place, so a file can be checked, copied and mended without knowing what it holds. No file stays open.
 */
public final class CheckedPages {
    static final int STORED_PAGE_BYTES = 16 << 10;
    static final int PAGE_BYTES = STORED_PAGE_BYTES - Integer.BYTES;

    /** Each load opens the file, so it takes a few blocks at once. */
    private static final int LEAST_PAGES_A_LOAD = 4;

    private final Disk disk;
    private final ValueFile file;
    private byte[] buffer = Bytes.EMPTY.array();
    private Bytes loaded = Bytes.EMPTY;
    private long loadedAt;

    CheckedPages(Disk disk, ValueFile file) {
        this.disk = disk;
        this.file = file;
    }

    /** Returns stored pages from an offset at which one begins: so many, or as far as they are there and sound. */
    public static Bytes readSound(Disk disk, ValueFile file, long offset, int pages) {
        return readSound(disk, file, offset, pages, Bytes.EMPTY.array());
    }

    /** Does the same in a buffer, if that is large enough. */
    private static Bytes readSound(Disk disk, ValueFile file, long offset, int pages, byte[] buffer) {
        try (Disk.File open = disk.open(file.name().finished())) {
            long left = Math.min(open.size(), file.bytes()) - offset;
            int length = (int) Math.max(0, Math.min(left, (long) pages * STORED_PAGE_BYTES));
            byte[] stored = buffer.length >= length ? buffer : new byte[length];
            open.read(offset, stored, 0, length);
            return soundPartOf(new Bytes(stored, 0, length), file, offset);
        } catch (IOException unreadable) {
            return pages > 1 ? readSound(disk, file, offset, 1, buffer) : Bytes.EMPTY;
        }
    }

    /** Returns the stored pages that come before the first that does not belong at its place in a file. */
    public static Bytes soundPartOf(Bytes stored, ValueFile file, long offset) {
        int sound = 0;
        while (sound < stored.length()) {
            int content = (int) Math.min(STORED_PAGE_BYTES, file.bytes() - offset - sound) - Integer.BYTES;
            if (content <= 0 || sound + content + Integer.BYTES > stored.length()) {
                break;
            }
            int noted =
                    (int) stored.slice(sound + content, Integer.BYTES).reader().readFixed(Integer.BYTES);
            if (noted != checksum(file.name(), offset + sound, stored.slice(sound, content))) {
                break;
            }
            sound += content + Integer.BYTES;
        }
        return stored.slice(0, sound);
    }

    static long storedBytes(long length) {
        return length + (length + PAGE_BYTES - 1) / PAGE_BYTES * Integer.BYTES;
    }

    static int checksum(ValueFile.Name name, long offset, Bytes content) {
        return content.checksum() ^ name.salt() ^ (int) (offset / STORED_PAGE_BYTES + 1);
    }

    /** Returns a part of the content, which lasts until the next read, or throws {@link DamagedValuesException}. */
    Bytes read(long at, int length) {
        if (length == 0) {
            return Bytes.EMPTY;
        }
        if (at < loadedAt || at + length > loadedAt + loaded.length()) {
            load(at / PAGE_BYTES, (at + length - 1) / PAGE_BYTES + 1);
        }
        return loaded.slice((int) (at - loadedAt), length);
    }

    /** Gives up its buffer if that has grown beyond a size. */
    void shrinkTo(int mostBytes) {
        if (buffer.length > mostBytes) {
            buffer = Bytes.EMPTY.array();
            loaded = Bytes.EMPTY;
        }
    }

    int heldBytes() {
        return buffer.length;
    }

    private void load(long firstPage, long endPage) {
        long offset = firstPage * STORED_PAGE_BYTES;
        loaded = Bytes.EMPTY;
        Bytes stored = readSound(disk, file, offset, (int) Math.max(LEAST_PAGES_A_LOAD, endPage - firstPage), buffer);
        if (offset + stored.length() < Math.min(file.bytes(), endPage * STORED_PAGE_BYTES)) {
            throw new DamagedValuesException(file, offset + stored.length());
        }
        buffer = stored.array();
        int length = 0;
        for (int from = 0; from < stored.length(); from += STORED_PAGE_BYTES) {
            int content = Math.min(STORED_PAGE_BYTES, stored.length() - from) - Integer.BYTES;
            System.arraycopy(stored.array(), from, stored.array(), length, content);
            length += content;
        }
        loaded = stored.slice(0, length);
        loadedAt = firstPage * PAGE_BYTES;
    }
}
