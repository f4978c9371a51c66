package braid.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import braid.host.Disk;
import braid.testing.SimDisk;
import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;

/** Searches a file as someone would who had the disk: in its bytes, and in every zstd frame among them, whatever the file's format. */
public final class StoredText {
    private static final String ZSTD_MAGIC = new String(HexFormat.of().parseHex("28b52ffd"), ISO_8859_1);

    private StoredText() {}

    /** Returns the bytes, followed by what each frame expands to, with one character for each byte. */
    public static String of(byte[] file) {
        String raw = new String(file, ISO_8859_1);
        StringBuilder all = new StringBuilder(raw);
        for (int at = raw.indexOf(ZSTD_MAGIC); at >= 0; at = raw.indexOf(ZSTD_MAGIC, at + 1)) {
            try (InputStream frame = new ZstdInputStream(new ByteArrayInputStream(file, at, file.length - at))) {
                for (int next; (next = frame.read()) >= 0; ) {
                    all.append((char) next);
                }
            } catch (IOException endOfFrame) {
                // What follows the frame is no other one.
            }
        }
        return all.toString();
    }

    /** Returns that for each file of a disk, by name. One that cannot be read is left out. */
    public static Map<String, String> on(SimDisk disk) {
        Map<String, String> files = new TreeMap<>();
        for (String name : disk.list("")) {
            try (Disk.File file = disk.open(name)) {
                byte[] content = new byte[(int) file.size()];
                file.read(0, content, 0, content.length);
                files.put(name, of(content));
            } catch (IOException unreadable) {
                // Nobody else can read it either.
            }
        }
        return files;
    }
}
