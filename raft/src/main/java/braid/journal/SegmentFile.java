package braid.journal;

import braid.host.Disk;
import braid.host.UnreadablePages;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * An open file that holds one segment after another, or a single kept one. Its calls block.
 *
 * @param keptId 0 for a file that is reused
 */
record SegmentFile(String name, Disk.File file, int keptId) {
    static final String PREFIX = "journal-";
    static final String KEPT_PREFIX = PREFIX + "kept-";
    private static final Bytes ZEROS = Bytes.of(new byte[256 << 10]);

    /** Returns the names of the journal's files, and none that an operator has left beside them. */
    static List<String> namesOn(Disk disk) throws IOException {
        return disk.list(PREFIX).stream()
                .filter(name -> name.equals(PREFIX + 0) || idIn(name, PREFIX) > 0 || idIn(name, KEPT_PREFIX) > 0)
                .toList();
    }

    static SegmentFile open(Disk disk, String name) throws IOException {
        return new SegmentFile(name, disk.create(name), idIn(name, KEPT_PREFIX));
    }

    /** Returns the number that follows a prefix in a name, or 0. */
    static int idIn(String name, String prefix) {
        return name.matches(Pattern.quote(prefix) + "[1-9][0-9]{0,8}")
                ? Integer.parseInt(name.substring(prefix.length()))
                : 0;
    }

    boolean isKept() {
        return keptId > 0;
    }

    Bytes readAll() throws IOException {
        return readAll(damaged -> {});
    }

    /** Gives zeros for the pages that cannot be read, and then names the file. */
    Bytes readAll(Consumer<String> onUnreadable) throws IOException {
        byte[] content = new byte[Math.toIntExact(file.size())];
        if (!UnreadablePages.read(file, 0, content)) {
            onUnreadable.accept(name);
        }
        return Bytes.of(content);
    }

    /** Gives the file this size, all of it written, so that later syncs have no metadata to save. */
    void resize(long size) throws IOException {
        if (file.size() > size) {
            file.truncate(size);
        } else if (file.size() < size) {
            erase(file.size(), size);
        }
    }

    /** Writes zeros, and makes the whole file durable. */
    void erase(long from, long to) throws IOException {
        for (long at = from; at < to; at += ZEROS.length()) {
            file.write(at, ZEROS.slice(0, (int) Math.min(ZEROS.length(), to - at)));
        }
        file.sync();
    }
}
