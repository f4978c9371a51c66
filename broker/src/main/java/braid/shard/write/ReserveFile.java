package braid.shard.write;

import braid.host.Disk;
import braid.wire.Bytes;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.SplittableRandom;

/** A file that only holds room, so that no other program can take that either. Its content means nothing. It blocks. */
final class ReserveFile {
    static final String NAME = "reserve";

    private static final int BYTES_A_WRITE = 256 << 10;

    /** So much at a time holds up no sync of the journal for long. */
    private static final int BYTES_A_STEP = 4 << 20;

    private final Disk disk;
    private long size = -1;

    ReserveFile(Disk disk) {
        this.disk = disk;
    }

    long size() throws IOException {
        if (size < 0) {
            try (Disk.File file = disk.open(NAME)) {
                size = file.size();
            } catch (NoSuchFileException none) {
                size = 0;
            }
        }
        return size;
    }

    /** Moves toward a size, with at most so much new room. It shrinks only once it is twice too large. */
    void approach(long wanted, long room) throws IOException {
        long held = size();
        long goal = held > 2 * wanted ? wanted : Math.max(held, Math.min(wanted, held + Math.min(room, BYTES_A_STEP)));
        if (goal == held) {
            return;
        }
        size = -1;
        if (goal == 0) {
            disk.delete(NAME);
            return;
        }
        try (Disk.File file = disk.create(NAME)) {
            if (goal < held) {
                file.truncate(goal);
                return;
            }
            byte[] noise = new byte[(int) Math.min(BYTES_A_WRITE, goal - held)];
            for (long at = held; at < goal; at += noise.length) {
                new SplittableRandom(at).nextBytes(noise); // Some file systems keep no room for zeros.
                file.write(at, new Bytes(noise, 0, (int) Math.min(noise.length, goal - at)));
            }
        }
    }
}
