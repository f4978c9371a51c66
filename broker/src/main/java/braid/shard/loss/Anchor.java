package braid.shard.loss;

import braid.catalog.HistoryName;
import braid.host.Disk;
import braid.host.Host;
import braid.host.NumbersFile;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.replication.Replicas;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether a data folder is the one that its node left, or a copy and so perhaps a backup. The folder has an empty
 * file, and a record of that file's {@linkplain Disk.Identity identity}, which no copy can bring along.
 *
 * <p>The empty file is replaced as the logs grow, since a restore may leave alone the files that are as in the backup.
 */
public final class Anchor {
    public static final String FILE = "anchor";

    private static final Logger LOG = LoggerFactory.getLogger(Anchor.class);

    /** The empty file's number, and its identity. */
    private static final NumbersFile RECORD = new NumbersFile(FILE, 4);

    private static final String PREFIX = "anchor.";

    /** The record again, as the name of an empty file. A full disk has room for that, and a bad sector spares it. */
    private static final Pattern SPARE_RECORD = Pattern.compile(FILE + "\\.(-?\\d+)".repeat(RECORD.count()));

    /** Makes the next start count as one from a copy, since a disk can go back in a way that leaves no trace. */
    private static final String RESTORED = "restored";

    /** An operator's word that the folder is its node's latest, which holds for one start. */
    private static final String LATEST = "latest";

    private static final long RENEWAL_MICROS = 10_000_000;

    private final Host host;
    private final Disk disk;
    private final boolean isCopy;
    private long number;
    private long logsAtRenewal = -1;

    /** Looks at the folder. Blocks. */
    public Anchor(Host host) throws IOException {
        this.host = host;
        this.disk = host.disk();
        long[] record = readRecord(disk);
        this.number = record == null ? 0 : record[0];
        this.isCopy = isSaidToBeRestored(disk) || (record != null && !holds(record));
        if (isCopy) {
            takeWordThatItIsLatest(disk); // It was given for another folder.
        }
    }

    /** Has the next look at a folder take it for a restored one. Blocks. */
    public static void markRestored(Disk disk) throws IOException {
        disk.create(RESTORED).close();
        disk.syncFolder();
    }

    /** Takes an operator's word that a folder has gone back to a backup, from which a new history begins. Blocks. */
    public static void nameRestore(Disk disk, String history) throws IOException {
        nameRestore(disk, history, false);
    }

    /** Does the same, and says whether the folder may be newer than the other nodes' backups. Blocks. */
    public static void nameRestore(Disk disk, String history, boolean keepsNewer) throws IOException {
        HistoryName.requireNew(disk, history);
        requireNoNewerFiles(disk);
        try {
            markRestored(disk);
            HistoryName.keepNewer(disk, keepsNewer);
        } catch (Disk.FullException full) {
            throw noRoom();
        }
        if (!HistoryName.write(disk, history)) {
            throw noRoom();
        }
    }

    /**
     * Makes a copy count as the folder that its node left. Unlike a file that said so, this does not pass to a copy of the
     * copy. Blocks.
     */
    public static void acceptMove(Disk disk) throws IOException {
        if (isSaidToBeRestored(disk)) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "The folder has the file '" + RESTORED + "', so it counts as a backup wherever it is.");
        }
        long[] record = readRecord(disk);
        if (!replace(disk, record == null ? 1 : record[0] + 1, true)) {
            throw noRoom();
        }
        try {
            disk.create(LATEST).close();
            disk.syncFolder();
        } catch (Disk.FullException full) {
            throw noRoom();
        }
    }

    /** Returns whether a move has been accepted since the last start, and forgets that. Blocks. */
    public static boolean takeWordThatItIsLatest(Disk disk) throws IOException {
        if (!disk.list(LATEST).contains(LATEST)) {
            return false;
        }
        disk.delete(LATEST);
        disk.syncFolder();
        return true;
    }

    /** The newest journal files would be replayed, whatever lies beside them. A crash leaves only the next empty file. */
    private static void requireNoNewerFiles(Disk disk) throws IOException {
        long[] record = RECORD.read(disk);
        if (record != null
                && disk.list(PREFIX).stream()
                        .map(name -> name.substring(PREFIX.length()))
                        .anyMatch(number -> number.matches("\\d{1,18}") && Long.parseLong(number) > record[0] + 1)) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "The backup was put over a newer folder, some of whose files are still there. Empty the folder, and put the backup in it again.");
        }
    }

    private static BraidException noRoom() {
        return new BraidException(ErrorCode.DISK_FULL, "The folder's disk is full. Free some room.");
    }

    public boolean isCopy() {
        return isCopy;
    }

    /** Tells replicas that have just been opened what was found. The signs of a copy stay until they have saved that. */
    public void start(Replicas replicas) {
        if (isCopy) {
            LOG.info("This data folder is a copy. If most of a shard's are, the cluster records a restore");
        }
        CompletableFuture<Void> told = isCopy ? replicas.markCopied() : CompletableFuture.completedFuture(null);
        Futures.whenDone(host.loop(), told, saved -> renewIfGrown(replicas), host.loop()::fail);
    }

    private void renewIfGrown(Replicas replicas) {
        long logs = replicas.statuses().stream()
                .mapToLong(replica -> replica.lastIndex())
                .sum();
        boolean isFirst = logsAtRenewal < 0;
        Futures.whenDone(
                host.loop(),
                logs == logsAtRenewal
                        ? CompletableFuture.completedFuture(true)
                        : host.worker("anchor").submit(() -> renew(isFirst)),
                hadRoom -> {
                    logsAtRenewal = hadRoom ? logs : logsAtRenewal;
                    host.loop().scheduleOnGrid(RENEWAL_MICROS, () -> renewIfGrown(replicas));
                },
                host.loop()::fail);
    }

    /** Returns false if there was no room. Blocks. */
    private boolean renew(boolean isFirst) throws IOException {
        if (!replace(disk, number + 1, isFirst)) {
            return false;
        }
        number++;
        // One that is made while the node runs is meant for its next start.
        if (isFirst && isSaidToBeRestored(disk)) {
            disk.delete(RESTORED);
            disk.syncFolder();
        }
        return true;
    }

    /** A crash at any point leaves a record that fits its file. Returns false if there was no room. */
    private static boolean replace(Disk disk, long number, boolean isFirst) throws IOException {
        String next = PREFIX + number;
        for (String spare : ownFiles(disk, next + ".")) {
            disk.delete(spare);
            disk.syncFolder();
        }
        disk.delete(next);
        try (Disk.File file = disk.create(next)) {
            file.sync();
        } catch (Disk.FullException noRoom) {
            return false;
        }
        disk.syncFolder();
        Disk.Identity identity = disk.identityOf(next);
        long[] record = {number, identity.number(), identity.born(), identity.changed()};
        String spare = PREFIX + Arrays.stream(record).mapToObj(Long::toString).collect(Collectors.joining("."));
        try {
            disk.create(spare).close();
            disk.syncFolder();
        } catch (Disk.FullException noRoom) {
            // The record itself may have room.
        }
        if (!RECORD.write(disk, isFirst, record)) {
            return false;
        }
        for (String name : ownFiles(disk, PREFIX)) {
            if (!name.equals(next) && !name.equals(spare)) {
                disk.delete(name);
            }
        }
        return true;
    }

    private static List<String> ownFiles(Disk disk, String prefix) throws IOException {
        return disk.list(prefix).stream()
                .filter(name -> name.matches(FILE + "\\.\\d+")
                        || SPARE_RECORD.matcher(name).matches())
                .toList();
    }

    private static long @Nullable [] readRecord(Disk disk) throws IOException {
        long[] record = RECORD.read(disk);
        return record != null
                ? record
                : disk.list(PREFIX).stream()
                        .map(SPARE_RECORD::matcher)
                        .filter(Matcher::matches)
                        .map(name -> IntStream.rangeClosed(1, RECORD.count())
                                .mapToLong(group -> Long.parseLong(name.group(group)))
                                .toArray())
                        .max(Comparator.comparingLong(numbers -> numbers[0]))
                        .orElse(null);
    }

    private boolean holds(long[] record) throws IOException {
        try {
            return disk.identityOf(PREFIX + record[0]).isSameFileAs(new Disk.Identity(record[1], record[2], record[3]));
        } catch (NoSuchFileException leftOut) {
            return false;
        }
    }

    private static boolean isSaidToBeRestored(Disk disk) throws IOException {
        return disk.list(RESTORED).contains(RESTORED);
    }
}
