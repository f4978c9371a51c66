package braid.catalog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import braid.host.Disk;
import braid.host.NumbersFile;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The file that names the history which a data folder is of. An operator gives each restore a new name, so a restored
 * folder differs from every folder of the future that the restore gave up. All calls block.
 */
public final class HistoryName {
    /** The name of the history with which a cluster is founded. */
    public static final String FIRST = "first";

    /** Stands for the name of an empty folder, which takes that of the first node that it meets. */
    public static final String NONE = "";

    private static final int MAX_LENGTH = 64;
    private static final Pattern VALID = Pattern.compile("[A-Za-z0-9_.:+-]{1," + MAX_LENGTH + "}");
    private static final NumbersFile FILE = new NumbersFile("restore-name", MAX_LENGTH / Long.BYTES);

    /** An empty file. It counts only until the restore is recorded, and each naming decides anew. */
    private static final String KEEPS_NEWER = "restore-keeps-newer";

    private HistoryName() {}

    /** Takes an operator's word on whether the folder may be newer than its restore's other backups. */
    public static void keepNewer(Disk disk, boolean keeps) throws IOException {
        disk.delete(KEEPS_NEWER);
        if (keeps) {
            disk.create(KEEPS_NEWER).close();
        }
        disk.syncFolder();
    }

    static boolean keepsNewer(Disk disk) throws IOException {
        return disk.list(KEEPS_NEWER).contains(KEEPS_NEWER);
    }

    /** Throws unless a folder has a cluster's data, and has never been of a history with this name. */
    public static void requireNew(Disk disk, String name) throws IOException {
        if (!VALID.matcher(name).matches()) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A history's name has 1 to %d letters, digits and signs of _.:+-, as in 2027-01-08T14:30. '%s' has not."
                            .formatted(MAX_LENGTH, name));
        }
        List<Fact> facts = CopyFile.factsOn(disk);
        if (facts.isEmpty() && CopyFile.clusterOn(disk) == 0) {
            throw new BraidException(
                    ErrorCode.NOT_FOUND,
                    "The folder has no data of a cluster. Put the backup in place first. An empty folder needs no command.");
        }
        if (CatalogCopy.branchIn(facts).names().contains(name)) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "This folder has been of a history named '%s' already. Give each restore a new name."
                            .formatted(name));
        }
    }

    /** Words another history for a message that has named this one. */
    public static String contrast(String other, String own) {
        return other.equals(own) ? "another restore of that name" : "'" + other + "'";
    }

    /** Returns false if there was no room. */
    public static boolean write(Disk disk, String name) throws IOException {
        long[] words = new long[FILE.count()];
        ByteBuffer.wrap(Arrays.copyOf(name.getBytes(US_ASCII), MAX_LENGTH))
                .asLongBuffer()
                .get(words);
        return FILE.write(disk, true, words);
    }

    /** Returns {@link #NONE} if the file is missing or damaged. */
    static String read(Disk disk) {
        long[] words = FILE.read(disk);
        if (words == null) {
            return NONE;
        }
        byte[] text = new byte[MAX_LENGTH];
        ByteBuffer.wrap(text).asLongBuffer().put(words);
        return new String(text, US_ASCII).trim();
    }
}
