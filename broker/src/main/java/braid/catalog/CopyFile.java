package braid.catalog;

import braid.host.Disk;
import braid.host.Host;
import braid.host.Loop;
import braid.host.NumbersFile;
import braid.host.UnreadablePages;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Records;
import braid.wire.StoredVersion;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file that holds a node's copy: a mark, a format version, the content and a checksum. It is replaced whole. */
final class CopyFile {
    static final String NAME = "catalog";

    private static final Logger LOG = LoggerFactory.getLogger(CopyFile.class);
    private static final String NEXT_NAME = "catalog.next";
    private static final int MARK = 0x42_43_41_54; // BCAT
    private static final int HEADER_BYTES = 6;
    private static final int CHECKSUM_BYTES = 4;

    /** Keeps a burst of changes, as when a thousand nodes join, from rewriting the file for each. */
    private static final long PAUSE_MICROS = 200_000;

    /** Outlasts a copy that is damaged or deleted, so that the folder's logs join no other cluster. */
    private static final NumbersFile CLUSTER = new NumbersFile("cluster", 1);

    private record Content(int node, List<Fact> facts) {}

    private final Host host;
    private final int node;
    private final Supplier<List<Fact>> facts;
    private final Supplier<String> historyName;
    private @Nullable CompletableFuture<Void> wanted;
    private volatile long savedCluster;
    private volatile String savedName;
    private Loop.@Nullable Timer pause;
    private boolean busy;
    private boolean isUrgent;

    CopyFile(Host host, int node, Supplier<List<Fact>> facts, Supplier<String> historyName) {
        this.host = host;
        this.node = node;
        this.facts = facts;
        this.historyName = historyName;
        this.savedCluster = clusterOn(host.disk());
        this.savedName = HistoryName.read(host.disk());
    }

    static long clusterOn(Disk disk) {
        long[] saved = CLUSTER.read(disk);
        return saved == null ? 0 : saved[0];
    }

    static boolean wasDeleted(Disk disk) throws IOException {
        return CLUSTER.read(disk) != null && !disk.list(NAME).contains(NAME);
    }

    /** Returns the cluster of the last copy that was saved here, or 0. */
    long savedCluster() {
        return savedCluster;
    }

    String savedName() {
        return savedName;
    }

    /** Returns what was saved, or nothing if that is missing or damaged: any other node can give it again. Blocks. */
    List<Fact> load() throws IOException {
        Content content = read(host.disk());
        if (content != null && content.node != node) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "This data folder belongs to node %d, not to node %d. Correct the id, or give an empty folder."
                            .formatted(content.node, node));
        }
        return content == null ? List.of() : content.facts;
    }

    /** Does the same for the folder of any node. */
    static List<Fact> factsOn(Disk disk) throws IOException {
        Content content = read(disk);
        return content == null ? List.of() : content.facts;
    }

    private static @Nullable Content read(Disk disk) throws IOException {
        Bytes bytes;
        try (Disk.File file = disk.open(NAME)) {
            bytes = Bytes.of(new byte[Math.toIntExact(file.size())]);
            UnreadablePages.read(file, 0, bytes.array());
        } catch (NoSuchFileException neverSaved) {
            return null;
        }
        int end = bytes.length() - CHECKSUM_BYTES;
        ByteReader in = bytes.reader();
        if (end < HEADER_BYTES
                || in.readFixed(4) != MARK
                || bytes.slice(0, end).checksum()
                        != (int) bytes.slice(end, CHECKSUM_BYTES).reader().readFixed(CHECKSUM_BYTES)) {
            LOG.warn("The copy of the catalog on this disk is damaged, and will be fetched again");
            return null;
        }
        long format = in.readFixed(2);
        if (format > StoredVersion.CURRENT) {
            throw new BraidException(
                    ErrorCode.UNSUPPORTED_VERSION,
                    "The catalog on this disk has format %d, and this release reads up to %d. Run a newer release."
                            .formatted(format, StoredVersion.CURRENT));
        }
        return Records.read(in, Content.class);
    }

    /** Completes once the facts as they are now, or later ones, are durable. */
    CompletableFuture<Void> save() {
        if (wanted == null) {
            wanted = new CompletableFuture<>();
        }
        CompletableFuture<Void> saved = wanted;
        if (!busy) {
            saveWanted();
        }
        return saved;
    }

    /** Does the same without the pause after the last save. */
    CompletableFuture<Void> saveAtOnce() {
        CompletableFuture<Void> saved = save();
        isUrgent = wanted != null;
        if (pause != null) {
            pause.cancel();
            saveWanted();
        }
        return saved;
    }

    private void saveWanted() {
        pause = null;
        isUrgent = false;
        CompletableFuture<Void> saved = wanted;
        wanted = null;
        busy = saved != null;
        if (saved == null) {
            return;
        }
        Content content = new Content(node, facts.get());
        String name = historyName.get();
        Futures.whenDone(
                host.loop(),
                host.worker("catalog").submit(() -> write(content, name)),
                written -> {
                    pause = host.loop().schedule(isUrgent ? 0 : PAUSE_MICROS, this::saveWanted);
                    if (written) {
                        saved.complete(null);
                    } else {
                        Futures.whenDone(host.loop(), save(), saved::complete, saved::completeExceptionally);
                    }
                },
                host.loop()::fail);
    }

    /** Returns false if there is no room, which leaves the older copy in place. */
    private boolean write(Content content, String name) throws IOException {
        // A crash must leave no copy that passes for another history's, as one does until its restore is recorded.
        if (!name.equals(CatalogCopy.branchIn(content.facts).name()) && !writeName(name)) {
            return false;
        }
        ByteWriter out = new ByteWriter();
        out.writeFixed(MARK, 4);
        out.writeFixed(StoredVersion.CURRENT, 2);
        Records.write(out, Content.class, content);
        out.writeFixed(out.view().checksum(), CHECKSUM_BYTES);
        Disk disk = host.disk();
        try {
            try (Disk.File file = disk.create(NEXT_NAME)) {
                file.write(0, out.view());
                file.truncate(out.size());
                file.sync();
            }
            disk.rename(NEXT_NAME, NAME);
        } catch (Disk.FullException full) {
            return false;
        }
        disk.syncFolder();
        long id = CatalogCopy.charterIn(content.facts, Schema.Charter.NONE).cluster();
        if (id != savedCluster && CLUSTER.write(disk, true, id)) {
            savedCluster = id;
        }
        writeName(name);
        return true;
    }

    private boolean writeName(String name) throws IOException {
        if (!name.equals(savedName) && HistoryName.write(host.disk(), name)) {
            savedName = name;
        }
        return name.equals(savedName);
    }
}
