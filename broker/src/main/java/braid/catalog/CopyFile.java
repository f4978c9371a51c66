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
import braid.wire.MalformedException;
import braid.wire.Records;
import braid.wire.StoredVersion;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file that holds a node's copy. Each of its <em>parts</em> has a mark, a format version, some facts and a checksum. The first has all facts,
 * and later ones have what changed. Nobody waits for those, so losing them is like a crash before they were written.
 */
final class CopyFile {
    static final String NAME = "catalog";

    private static final Logger LOG = LoggerFactory.getLogger(CopyFile.class);
    private static final String NEXT_NAME = "catalog.next";
    private static final int MARK = 0x42_43_41_54; // BCAT

    private static final int CHECKSUM_BYTES = 4;

    /** Each part begins on a page of its own, so that a torn write harms no earlier one. */
    private static final int PAGE_BYTES = 4096;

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
    private List<Fact> unsaved = new ArrayList<>();

    // The worker's.
    private int fileBytes;
    /** Nothing is appended beyond this size, which is 0 unless this process knows that the file has all earlier facts. */
    private long mostFileBytes;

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
        Map<String, Fact> all = new TreeMap<>();
        Content last = null;
        for (Bytes part = partAt(bytes, 0);
                part != null;
                part = partAt(bytes, nextPage(part.offset() + part.length()))) {
            last = contentOf(part);
            last.facts.forEach(fact -> all.put(fact.key(), fact));
        }
        if (last == null) {
            LOG.warn("The copy of the catalog on this disk is damaged, and will be fetched again");
            return null;
        }
        return new Content(last.node, List.copyOf(all.values()));
    }

    /** Returns null unless a sound part begins there. */
    private static @Nullable Bytes partAt(Bytes file, int start) {
        if (start >= file.length()) {
            return null;
        }
        ByteReader in = file.slice(start, file.length() - start).reader();
        try {
            if (in.readFixed(4) != MARK) {
                return null;
            }
            in.readFixed(2);
            in.skip(in.readLength());
            int length = in.position() - start;
            return file.slice(start, length).checksum() == (int) in.readFixed(CHECKSUM_BYTES)
                    ? file.slice(start, length + CHECKSUM_BYTES)
                    : null;
        } catch (MalformedException torn) {
            return null;
        }
    }

    private static int nextPage(int offset) {
        return (offset + PAGE_BYTES - 1) / PAGE_BYTES * PAGE_BYTES;
    }

    private static Bytes partOf(Content content) {
        ByteWriter out = new ByteWriter();
        out.writeFixed(MARK, 4);
        out.writeFixed(StoredVersion.CURRENT, 2);
        Records.write(out, Content.class, content);
        out.writeFixed(out.view().checksum(), CHECKSUM_BYTES);
        return out.view();
    }

    private static Content contentOf(Bytes part) {
        ByteReader in = part.reader();
        in.readFixed(4);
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

    /** Soon saves the facts of one change, which has set and removed no others. */
    void append(List<Fact> news) {
        unsaved.addAll(news);
        if (!busy) {
            saveWanted();
        }
    }

    /** Does the same as {@link #save} without the pause after the last save. */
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
        List<Fact> news = unsaved;
        unsaved = new ArrayList<>();
        busy = saved != null || !news.isEmpty();
        if (!busy) {
            return;
        }
        String name = historyName.get();
        boolean appends = saved == null && name.equals(savedName);
        Content content = new Content(node, appends ? news : facts.get());
        Futures.whenDone(
                host.loop(),
                host.worker("catalog").submit(() -> appends ? writeMore(content) : write(content, name)),
                written -> {
                    pause = host.loop().schedule(isUrgent ? 0 : PAUSE_MICROS, this::saveWanted);
                    CompletableFuture<Void> durable = written ? CompletableFuture.completedFuture(null) : save();
                    if (saved != null) {
                        Futures.whenDone(host.loop(), durable, saved::complete, saved::completeExceptionally);
                    }
                },
                host.loop()::fail);
    }

    /** Returns false if there is no room, which leaves the older copy in place. */
    private boolean write(Content content, String name) throws IOException {
        mostFileBytes = 0;
        // A crash must leave no copy that passes for another history's, as one does until its restore is recorded.
        if (!name.equals(CatalogCopy.branchIn(content.facts).name()) && !writeName(name)) {
            return false;
        }
        Bytes part = partOf(content);
        Disk disk = host.disk();
        try {
            try (Disk.File file = disk.create(NEXT_NAME)) {
                file.write(0, part);
                file.truncate(part.length());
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
        fileBytes = part.length();
        mostFileBytes = writeName(name) && id == savedCluster ? 2L * fileBytes : 0;
        return true;
    }

    /** Returns false if the file must be replaced instead: it may lack something, it would have doubled, or there is no room. */
    private boolean writeMore(Content news) throws IOException {
        Bytes part = partOf(news);
        long most = mostFileBytes;
        mostFileBytes = 0;
        int start = nextPage(fileBytes);
        if (start + part.length() > most) {
            return false;
        }
        try (Disk.File file = host.disk().open(NAME)) {
            if (file.size() != fileBytes) {
                return false;
            }
            file.write(start, part);
            file.sync();
        } catch (Disk.FullException | NoSuchFileException unusable) {
            return false;
        }
        fileBytes = start + part.length();
        mostFileBytes = most;
        return true;
    }

    private boolean writeName(String name) throws IOException {
        if (!name.equals(savedName) && HistoryName.write(host.disk(), name)) {
            savedName = name;
        }
        return name.equals(savedName);
    }
}
