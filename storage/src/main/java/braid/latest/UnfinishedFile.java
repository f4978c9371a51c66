package braid.latest;

import braid.host.Disk;
import braid.wire.Bytes;
import java.io.IOException;

/** A file of latest values that is being made or copied. It gets its name only when it is whole and durable. */
public final class UnfinishedFile {
    /** One sync of a whole large file would hold up the journal's. */
    private static final int BYTES_BETWEEN_SYNCS = 4 << 20;

    private final Disk disk;
    private final ValueFile.Name name;
    private long size;
    private long synced;

    public UnfinishedFile(Disk disk, ValueFile.Name name) {
        this.disk = disk;
        this.name = name;
    }

    /** Adds stored pages, and returns the file's size. */
    public long append(Bytes pages) throws IOException {
        try (Disk.File file = disk.create(name.unfinished())) {
            file.write(size, pages);
            size += pages.length();
            if (size - synced >= BYTES_BETWEEN_SYNCS) {
                file.sync();
                synced = size;
            }
        }
        return size;
    }

    /** Puts it in the place of any file of its name. */
    public void finish() throws IOException {
        try (Disk.File file = disk.open(name.unfinished())) {
            file.sync();
        }
        disk.rename(name.unfinished(), name.finished());
        disk.syncFolder();
    }
}
