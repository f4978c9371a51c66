package braid.index;

import braid.host.Disk;
import braid.wire.Bytes;
import java.io.IOException;

/** A layer's file while it is written or copied. It gets its name only when it is whole and durable. Its calls block. */
final class LayerDraft {
    private static final String PREFIX = "unfinished.";

    /** One sync of a whole large file would hold up the journal's. */
    private static final int BYTES_BETWEEN_SYNCS = 4 << 20;

    private final Disk disk;
    private final String name;
    private long size;
    private long synced;

    /** Takes a number that no other draft of this process has. */
    LayerDraft(Disk disk, int shard, long number) {
        this.disk = disk;
        this.name = prefix(shard) + number;
    }

    static String prefix(int shard) {
        return PREFIX + IndexLayer.prefix(shard);
    }

    /** Adds bytes, and returns the size. If there is no room, it gives back what it had. */
    long append(Bytes bytes, boolean areLast) throws IOException {
        try (Disk.File file = disk.create(name)) {
            file.write(size, bytes);
            size += bytes.length();
            if (areLast || size - synced >= BYTES_BETWEEN_SYNCS) {
                file.sync();
                synced = size;
            }
        } catch (Disk.FullException noRoom) {
            discard();
            throw noRoom;
        }
        return size;
    }

    /** Puts it in the place of any file of a name, and returns its size. */
    long publish(String fileName) throws IOException {
        try {
            disk.rename(name, fileName);
        } catch (Disk.FullException noRoom) {
            discard();
            throw noRoom;
        }
        disk.syncFolder();
        return size;
    }

    boolean discard() throws IOException {
        disk.delete(name);
        return true;
    }
}
