package braid.shard;

import braid.host.Disk;
import braid.host.Host;
import braid.host.NumbersFile;
import braid.link.Futures;
import braid.replication.Replicas;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whether a data folder is the one that its node left, or a copy and so perhaps a backup. The folder has an empty
 * file, and a record of that file's {@linkplain Disk.Identity identity}, which no copy can bring along.
 *
 * <p>The empty file is replaced as the logs grow, since a restore may leave alone the files that are as in the backup.
 */
final class Anchor {
    private static final Logger LOG = LoggerFactory.getLogger(Anchor.class);

    /** The empty file's number, and its identity. */
    private static final NumbersFile RECORD = new NumbersFile("anchor", 4);

    private static final String PREFIX = "anchor.";

    /** The file by which an operator says that the disk has gone back in a way that leaves no trace. */
    private static final String RESTORED = "restored";

    /** The file by which an operator says that the node has not run since this copy was made. */
    private static final String MOVED = "moved";

    private static final long RENEWAL_MICROS = 10_000_000;

    private final Host host;
    private final Disk disk;
    private final boolean isCopy;
    private long number;
    private long logsAtRenewal = -1;

    /** Looks at the folder. Blocks. */
    Anchor(Host host) throws IOException {
        this.host = host;
        this.disk = host.disk();
        long[] record = RECORD.read(disk);
        this.number = record == null ? 0 : record[0];
        this.isCopy = exists(RESTORED) || (record != null && !holds(record) && !isSaidToHaveMoved());
    }

    /** Has the next look at a folder take it for a restored one. Blocks. */
    static void markRestored(Disk disk) throws IOException {
        disk.create(RESTORED).close();
        disk.syncFolder();
    }

    /** Tells replicas that have just been opened what was found. The signs of a copy stay until they have saved that. */
    void start(Replicas replicas) {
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
                    host.loop().schedule(RENEWAL_MICROS, () -> renewIfGrown(replicas));
                },
                host.loop()::fail);
    }

    /** A crash at any point leaves a record that fits its file. Returns false if there was no room. Blocks. */
    private boolean renew(boolean isFirst) throws IOException {
        String next = PREFIX + (number + 1);
        disk.delete(next);
        try (Disk.File file = disk.create(next)) {
            file.sync();
        } catch (Disk.FullException noRoom) {
            return false;
        }
        disk.syncFolder();
        Disk.Identity identity = disk.identityOf(next);
        if (!RECORD.write(disk, isFirst, number + 1, identity.number(), identity.born(), identity.changed())) {
            return false;
        }
        number++;
        for (String name : disk.list(PREFIX)) {
            if (!name.equals(next)) {
                disk.delete(name);
            }
        }
        // One that is made while the node runs is meant for its next start.
        for (String word : isFirst ? List.of(RESTORED, MOVED) : List.<String>of()) {
            if (exists(word)) {
                disk.delete(word);
                disk.syncFolder();
            }
        }
        return true;
    }

    private boolean holds(long[] record) throws IOException {
        try {
            return disk.identityOf(PREFIX + record[0])
                    .isSameFileAs(new Disk.Identity(record[1], record[2], record[3], 0));
        } catch (NoSuchFileException leftOut) {
            return false;
        }
    }

    /** A file that came with the copy was meant for the folder that was copied. */
    private boolean isSaidToHaveMoved() throws IOException {
        return exists(MOVED) && !disk.identityOf(MOVED).isOlderThanItself();
    }

    private boolean exists(String name) throws IOException {
        return disk.list(name).contains(name);
    }
}
