package braid.host;

import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A file of a few numbers, eight bytes each, and their checksum. It is written over in place, which takes no room and
 * which a crash cannot tear, since it fits one sector. Its calls block.
 */
public record NumbersFile(String name, int count) {
    /** Returns null if the file is missing, damaged or unreadable. */
    public long @Nullable [] read(Disk disk) {
        byte[] content = new byte[count * Long.BYTES + Integer.BYTES];
        try (Disk.File file = disk.open(name)) {
            file.read(0, content, 0, content.length);
        } catch (IOException lost) {
            return null;
        }
        ByteReader in = Bytes.of(content).reader();
        long[] numbers = new long[count];
        for (int i = 0; i < count; i++) {
            numbers[i] = in.readFixed(Long.BYTES);
        }
        return encode(numbers).equals(Bytes.of(content)) ? numbers : null;
    }

    /** Makes the numbers durable, and with {@code isFirst} the file's name too. Returns false if there was no room. */
    public boolean write(Disk disk, boolean isFirst, long... numbers) throws IOException {
        if (isFirst && read(disk) == null) {
            disk.delete(name); // An unreadable page cannot be written over in part.
        }
        Disk.File file;
        try {
            file = disk.create(name);
        } catch (Disk.FullException noRoom) {
            return false;
        }
        try (file) {
            try {
                file.write(0, encode(numbers));
            } catch (Disk.FullException noRoom) {
                return false;
            }
            file.sync();
        }
        if (isFirst) {
            disk.syncFolder();
        }
        return true;
    }

    /** Writes over the file, which the caller has opened, without a sync. So a power cut may leave the numbers from before. */
    public void overwrite(Disk.File file, long... numbers) throws IOException {
        file.write(0, encode(numbers));
    }

    /** Makes durable what {@link #overwrite} has written, if the file can be opened. */
    public void sync(Disk disk) throws IOException {
        Disk.File file;
        try {
            file = disk.open(name);
        } catch (IOException missing) {
            return;
        }
        try (file) {
            file.sync();
        }
    }

    public void delete(Disk disk) throws IOException {
        disk.delete(name);
        disk.syncFolder();
    }

    private static Bytes encode(long[] numbers) {
        ByteWriter out = new ByteWriter(numbers.length * Long.BYTES + Integer.BYTES);
        for (long number : numbers) {
            out.writeFixed(number, Long.BYTES);
        }
        out.writeFixed(out.view().checksum(), Integer.BYTES);
        return out.view();
    }
}
