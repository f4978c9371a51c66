package braid.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import braid.host.Disk;
import braid.testing.SimDisk;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;

/** Makes values that do not compress and all begin alike, so that any disk can be searched for them. */
public final class MarkedValues {
    private static final int MARK_BYTES = 12;
    private static final int VALUE_BYTES = 200;

    private final RandomGenerator random;
    private final byte[] mark = new byte[MARK_BYTES];

    public MarkedValues(RandomGenerator random) {
        this.random = random;
        random.nextBytes(mark);
    }

    public Bytes next() {
        byte[] value = new byte[VALUE_BYTES];
        random.nextBytes(value);
        System.arraycopy(mark, 0, value, 0, MARK_BYTES);
        return Bytes.of(value);
    }

    /** Returns the files whose names start with a prefix, and which hold such a value. One that cannot be read holds none. */
    public List<String> filesOn(SimDisk disk, String prefix) {
        return disk.list(prefix).stream().filter(name -> isIn(disk, name)).toList();
    }

    private boolean isIn(SimDisk disk, String name) {
        try (Disk.File file = disk.open(name)) {
            byte[] content = new byte[(int) file.size()];
            file.read(0, content, 0, content.length);
            return new String(content, ISO_8859_1).contains(new String(mark, ISO_8859_1));
        } catch (IOException unreadable) {
            return false;
        }
    }
}
