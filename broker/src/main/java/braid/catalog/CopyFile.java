package braid.catalog;

import braid.host.Disk;
import braid.host.Host;
import braid.host.NumbersFile;
import braid.host.UnreadablePages;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Records;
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
 * The file that holds a node's copy. It has <em>parts</em>, each with a mark, a format version, a length, some facts and a checksum. The
 * first has all facts, and later ones have what changed. Nobody waits for those, so losing them is like a crash before they were written.
 */
final class CopyFile {
    static final String NAME = "catalog";

    private static final Logger LOG = LoggerFactory.getLogger(CopyFile.class);
    private static final String NEXT_NAME = "catalog.next";
    private static final int MARK = 0x42_43_41_54; // BCAT
    /** Earlier formats have one part and no length. 2 has no record of eras and a small epoch, and no feed in 1 has horizons. */
    private static final int FORMAT = 4;

    private static final int HEADER_BYTES = 10;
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
    private boolean busy;
    private List<Fact> unsaved = new ArrayList<>();

    /** Whether the file lacks only the unsaved facts, and ends with a sound part. */
    private boolean mayAppend;

    // The worker's.
    private long mostFileBytes;
    private long fileBytes;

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
        ByteReader in = bytes.reader();
        Content first = readPart(bytes, in);
        if (first == null) {
            LOG.warn("The copy of the catalog on this disk is damaged, and will be fetched again");
            return null;
        }
        Map<String, Fact> all = new TreeMap<>();
        for (Content part = first; part != null; part = readPart(bytes, in)) {
            part.facts.forEach(fact -> all.put(fact.key(), fact));
        }
        return new Content(first.node, List.copyOf(all.values()));
    }

    /** Returns null unless a sound part comes next. */
    private static @Nullable Content readPart(Bytes file, ByteReader in) {
        int start = in.position();
        if (in.remaining() < HEADER_BYTES || in.readFixed(4) != MARK) {
            return null;
        }
        long format = in.readFixed(2);
        long length = format < 4 ? in.remaining() - CHECKSUM_BYTES : in.readFixed(4);
        if (length < 0 || length > in.remaining() - CHECKSUM_BYTES) {
            return null;
        }
        Bytes content = file.slice(in.position(), (int) length);
        in.skip((int) length);
        if (file.slice(start, in.position() - start).checksum() != (int) in.readFixed(CHECKSUM_BYTES)) {
            return null;
        }
        if (format > FORMAT) {
            throw new BraidException(
                    ErrorCode.UNSUPPORTED_VERSION,
                    "The catalog on this disk has format %d, and this release reads up to %d. Run a newer release."
                            .formatted(format, FORMAT));
        }
        return Records.read(content.reader(), Content.class);
    }

    private static Bytes partOf(Content content) {
        ByteWriter facts = new ByteWriter();
        Records.write(facts, Content.class, content);
        ByteWriter out = new ByteWriter(HEADER_BYTES + facts.size() + CHECKSUM_BYTES);
        out.writeFixed(MARK, 4);
        out.writeFixed(FORMAT, 2);
        out.writeFixed(facts.size(), 4);
        out.writeRaw(facts.view());
        out.writeFixed(out.view().checksum(), CHECKSUM_BYTES);
        return out.view();
    }

    /** Has the next save replace the file, since facts have gone or the history has changed. */
    void outdate() {
        mayAppend = false;
    }

    /** Soon saves facts that have changed. */
    void append(List<Fact> news) {
        unsaved.addAll(news);
        if (!busy) {
            saveWanted();
        }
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

    private void saveWanted() {
        CompletableFuture<Void> saved = wanted;
        wanted = null;
        List<Fact> news = unsaved;
        unsaved = new ArrayList<>();
        busy = saved != null || !news.isEmpty();
        if (!busy) {
            return;
        }
        String name = historyName.get();
        boolean appends = saved == null && mayAppend && name.equals(savedName);
        Content content = new Content(node, appends ? news : facts.get());
        mayAppend = true;
        Futures.whenDone(
                host.loop(),
                host.worker("catalog").submit(() -> appends ? writeMore(content) : write(content, name)),
                written -> {
                    host.loop().schedule(PAUSE_MICROS, this::saveWanted);
                    CompletableFuture<Void> durable = written ? CompletableFuture.completedFuture(null) : save();
                    if (saved != null) {
                        Futures.whenDone(host.loop(), durable, saved::complete, saved::completeExceptionally);
                    }
                },
                host.loop()::fail);
    }

    /** Returns false if the file must be replaced instead: there is no room, or it would have doubled. */
    private boolean writeMore(Content news) throws IOException {
        Bytes part = partOf(news);
        if (fileBytes + part.length() > mostFileBytes) {
            return false;
        }
        try (Disk.File file = host.disk().open(NAME)) {
            if (file.size() != fileBytes) {
                return false;
            }
            file.write(fileBytes, part);
            file.sync();
        } catch (Disk.FullException | NoSuchFileException unusable) {
            return false;
        }
        fileBytes += part.length();
        return true;
    }

    /** Returns false if there is no room, which leaves the older copy in place. */
    private boolean write(Content content, String name) throws IOException {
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
        writeName(name);
        fileBytes = part.length();
        mostFileBytes = id == savedCluster ? 2 * fileBytes : 0;
        return true;
    }

    private boolean writeName(String name) throws IOException {
        if (!name.equals(savedName) && HistoryName.write(host.disk(), name)) {
            savedName = name;
        }
        return name.equals(savedName);
    }
}
