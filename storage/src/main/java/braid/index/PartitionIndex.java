package braid.index;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.host.Host;
import braid.host.Worker;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where each partition of a shard ended at the last flush, and at the start of each history file. It lies on the disk, so an idle
 * partition takes no heap. It belongs to the loop.
 *
 * <p>The log decides when there is a flush, so all replicas have the same versions. Each merges the layers in its own time.
 */
public final class PartitionIndex implements IndexReader.Source {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionIndex.class);
    private static final long RETRY_MICROS = 250_000;

    /** A layer is merged with those above it unless it is this many times their size. */
    private static final int GROWTH = 4;

    /** A checkpoint must be able to carry the unsaved layers, and one more window's. */
    private static final int MOST_UNSAVED_ENDS = 131_072;

    private final Host host;
    private final int shard;
    private final IndexFolder folder;
    private final BranchCache branches;
    private final LongPredicate isFileStart;
    private final LayerTree tree = new LayerTree();

    /** The versions from the last checkpoint's to the present one. A restart may come back to any of them. */
    private final ArrayDeque<IndexVersion> recent = new ArrayDeque<>(List.of(IndexVersion.EMPTY));

    /** About how many ends each has. */
    private final Map<UnsavedLayer, Integer> unsaved = new LinkedHashMap<>();

    private IndexVersion awaited = IndexVersion.EMPTY;
    private @Nullable CompletableFuture<Void> listed;
    private boolean suspect;
    private int keepingAll;
    private long bytes;

    /** A version is kept as long as a history file starts at its stamp. */
    public PartitionIndex(Host host, int shard, Worker writer, BranchCache branches, LongPredicate isFileStart) {
        this.host = host;
        this.shard = shard;
        this.folder = new IndexFolder(host, shard, writer);
        this.branches = branches;
        this.isFileStart = isFileStart;
    }

    /** Goes on from a checkpoint. */
    public void restore(IndexVersion version, List<UnsavedLayer> carried) {
        expect(version, carried);
        advanceTo(version);
        while (recent.size() > 1) {
            release(recent.remove());
        }
        expect(IndexVersion.EMPTY, List.of());
    }

    /** Keeps the version of a checkpoint that is being fetched. */
    public void expect(IndexVersion version, List<UnsavedLayer> carried) {
        tree.hold(version);
        carried.forEach(layer -> add(layer, layer.content().length() / Long.BYTES));
        release(awaited);
        awaited = version;
    }

    /** Makes the next version from the ends that have moved, by rising partition. It can be read at once, and is saved in the background. */
    public void flush(IndexLayer layer, int count, Supplier<Stream<PartitionEnd>> moved) {
        advanceTo(layer.to());
        add(new UnsavedLayer(layer, () -> LayerEncoder.encode(layer, moved.get())), count);
    }

    /** Returns what a checkpoint of a version must carry. */
    public List<UnsavedLayer> unsavedThrough(IndexVersion version) {
        return unsaved.keySet().stream()
                .filter(each -> each.layer().to().stamp() <= version.stamp())
                .toList();
    }

    /** Returns whether so much waits for the disk that no more changes should be applied. */
    public boolean isBackedUp() {
        return !unsaved.isEmpty()
                && unsaved.values().stream().mapToLong(count -> count).sum() > MOST_UNSAVED_ENDS;
    }

    public void onCheckpointed(IndexVersion version) {
        while (!recent.element().equals(version) && recent.contains(version)) {
            release(recent.remove());
        }
    }

    /** Deletes what was kept for the starts of history files up to a stamp, if those have gone. */
    public void sweepThrough(long stamp) {
        tree.between(0, stamp).forEach(this::dropIfUnused);
    }

    /** Deletes nothing until a job is done. The job begins once the folder has been listed. */
    public <T> CompletableFuture<T> keepingAll(Supplier<CompletableFuture<T>> job) {
        keepingAll++;
        return listed().thenCompose(done -> job.get()).whenComplete((result, error) -> {
            keepingAll--;
            sweepThrough(Long.MAX_VALUE);
            mergeIfDue();
        });
    }

    /** Has a worker answer from the present version. */
    public <T> CompletableFuture<T> ask(Worker worker, Function<IndexReader, T> question) {
        IndexVersion version = present();
        return reading(
                version,
                () -> worker.submit(() -> {
                    try (IndexReader reader = open(version)) {
                        return question.apply(reader);
                    }
                }));
    }

    /** Keeps a version during a job. Damage that the job meets is noted for repair, and becomes a refusal that asks for a retry. */
    public <T> CompletableFuture<T> reading(IndexVersion version, Supplier<CompletableFuture<T>> job) {
        if (version.isEmpty()) {
            return job.get();
        }
        tree.hold(version);
        return listed().thenCompose(done -> job.get())
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        Futures.cause(error) instanceof IndexDamageException damage ? note(damage) : error))
                .whenComplete((result, error) -> release(version));
    }

    @Override
    public IndexReader open(IndexVersion version) {
        while (true) {
            List<LayerFile> layers = tree.layersOf(version);
            try {
                return new IndexReader(host.disk(), layers, branches);
            } catch (IndexDamageException damage) {
                if (layers.equals(tree.layersOf(version))) { // Or else a merge has just replaced them.
                    throw damage;
                }
            }
        }
    }

    public List<IndexVersion> versionsSinceCheckpoint() {
        return List.copyOf(recent);
    }

    public boolean isSound(IndexVersion version) {
        return tree.isSound(version);
    }

    public boolean hasSoundVersionAt(long stamp) {
        return tree.between(stamp, stamp).stream().anyMatch(tree::isSound);
    }

    /** Returns whether a version that is needed may be damaged or missing. */
    public boolean needsRepair() {
        return suspect;
    }

    public void setNeedsRepair(boolean needed) {
        suspect = needed && !folder.isDeleted();
    }

    /** Returns the layers that another replica can copy. */
    public List<IndexLayer> soundLayers() {
        return tree.all().stream()
                .map(file -> file.layer)
                .filter(layer -> tree.isSound(layer.to()))
                .toList();
    }

    public CompletableFuture<IndexFolder.Chunk> read(IndexLayer layer, long offset) {
        LayerFile file = tree.get(layer.to());
        return file == null || !file.layer.equals(layer) || offset < 0
                ? Futures.refused(ErrorCode.UNAVAILABLE, "That part of shard " + shard + "'s index has been replaced.")
                : reading(layer.to(), () -> folder.read(file, offset));
    }

    /** Copies another replica's layer, and checks it. */
    public CompletableFuture<?> copy(IndexLayer layer, IndexFolder.Remote remote) {
        return folder.copy(layer, remote).thenCompose(size -> {
            onWritten(layer, size);
            return verify(layer);
        });
    }

    /** Saves a layer that has been worked out anew. */
    public CompletableFuture<Void> save(IndexLayer layer, List<PartitionEnd> ends) {
        return folder.save(new UnsavedLayer(
                        layer, () -> LayerEncoder.encode(layer, ends.stream().sorted(PartitionEnd.BY_PARTITION))))
                .thenAccept(size -> onWritten(layer, size));
    }

    /** Reads all of a layer, if it is still here, so that any damage is noted. */
    public CompletableFuture<Void> verify(IndexLayer layer) {
        LayerFile file = tree.get(layer.to());
        return file == null
                ? completedFuture(null)
                : reading(layer.to(), () -> folder.verify(file).thenAccept(read -> {}));
    }

    /** Returns the size of the files. */
    public long bytes() {
        return bytes;
    }

    public void delete() {
        folder.deleteAll();
        tree.all().forEach(file -> tree.remove(file.layer.to()));
        unsaved.clear();
        suspect = false;
        bytes = 0;
    }

    private IndexVersion present() {
        return recent.getLast();
    }

    private void advanceTo(IndexVersion version) {
        tree.hold(version);
        recent.add(version);
    }

    private void release(IndexVersion version) {
        tree.release(version);
        dropIfUnused(version);
    }

    /** A shard with few partitions never has an index, and never looks for one. */
    private CompletableFuture<Void> listed() {
        if (listed == null) {
            listed = folder.list().thenAccept(found -> {
                if (!folder.isDeleted()) {
                    tree.addFound(found, layer -> put(new LayerFile(shard, layer, null)))
                            .forEach(folder::delete);
                    measure(tree.all().stream()
                            .filter(file -> file.unsaved() == null)
                            .toList());
                }
            });
            Futures.whenDone(host.loop(), listed, done -> {}, host.loop()::fail);
        }
        return listed;
    }

    private void measure(List<LayerFile> files) {
        Futures.whenDone(
                host.loop(),
                folder.measure(files),
                sizes -> {
                    for (int i = 0; i < sizes.length; i++) {
                        if (isInUse(files.get(i))) {
                            onSaved(files.get(i), sizes[i]);
                        }
                    }
                    mergeIfDue();
                },
                host.loop()::fail);
    }

    private void add(UnsavedLayer layer, int count) {
        var unused = listed();
        if (!tree.isSound(layer.layer().to())) {
            LayerFile file = new LayerFile(shard, layer.layer(), layer::content);
            put(file);
            unsaved.put(layer, count);
            save(layer, file);
        }
    }

    private void save(UnsavedLayer layer, LayerFile file) {
        if (!isInUse(file)) {
            return;
        }
        Futures.whenDone(
                host.loop(),
                folder.save(layer),
                size -> {
                    if (isInUse(file)) {
                        unsaved.remove(layer);
                        onSaved(file, size);
                        mergeIfDue();
                    } else {
                        deleteUnlessInUse(file.layer);
                    }
                },
                noRoom -> host.loop().schedule(RETRY_MICROS, () -> save(layer, file)));
    }

    private void onWritten(IndexLayer layer, long size) {
        if (!folder.isDeleted()) {
            LayerFile file = new LayerFile(shard, layer, null);
            put(file);
            onSaved(file, size);
            dropIfUnused(layer.to());
        }
    }

    private void onSaved(LayerFile file, long size) {
        bytes += size - file.bytes;
        file.onSaved(size);
    }

    private void put(LayerFile file) {
        LayerFile replaced = tree.put(file);
        if (replaced != null) {
            forget(replaced);
            dropIfUnused(replaced.layer.from());
        }
    }

    private void dropIfUnused(IndexVersion version) {
        if (keepingAll > 0 || listed == null || !listed.isDone()) {
            return; // A file that is not listed yet may build on it.
        }
        IndexVersion at = version;
        while (!tree.isHeld(at) && (at.stamp() == 0 || !isFileStart.test(at.stamp()))) {
            LayerFile file = tree.remove(at);
            if (file == null) {
                return;
            }
            forget(file);
            at = file.layer.from();
        }
    }

    private void forget(LayerFile file) {
        bytes -= file.bytes;
        unsaved.keySet().removeIf(each -> each.layer().equals(file.layer));
        deleteUnlessInUse(file.layer);
    }

    private void deleteUnlessInUse(IndexLayer layer) {
        if (!tree.has(layer) && !folder.isDeleted()) {
            folder.delete(layer);
        }
    }

    private boolean isInUse(LayerFile file) {
        return tree.get(file.layer.to()) == file;
    }

    /** Keeps the present version to a few layers, since a look-up may read a page of each. */
    private void mergeIfDue() {
        if (!tree.isSound(present())) {
            return;
        }
        List<LayerFile> due = new ArrayList<>();
        long above = 0;
        for (LayerFile file : tree.layersOf(present())) {
            if (file.merging || (!due.isEmpty() && (file.bytes == 0 || file.bytes > GROWTH * above))) {
                break;
            } else if (file.bytes > 0) {
                due.add(file);
                above += file.bytes;
            }
        }
        if (due.size() > 1) {
            merge(
                    due,
                    new IndexLayer(
                            due.get(due.size() - 1).layer.from(),
                            due.get(0).layer.to()));
        }
    }

    private void merge(List<LayerFile> files, IndexLayer into) {
        files.forEach(file -> file.merging = true);
        tree.hold(into.from());
        Runnable end = () -> {
            files.forEach(file -> file.merging = false);
            release(into.from());
        };
        Futures.whenDone(
                host.loop(),
                reading(
                        into.to(),
                        () -> folder.merge(files, into).thenAccept(size -> {
                            if (isInUse(files.get(0))) {
                                onWritten(into, size);
                            } else {
                                deleteUnlessInUse(into); // A repair has brought other layers meanwhile.
                            }
                        })),
                merged -> {
                    end.run();
                    mergeIfDue();
                },
                refusal -> end.run());
    }

    private BraidException note(IndexDamageException damage) {
        LayerFile file = damage.file();
        if (file == null) {
            setNeedsRepair(true);
        } else if (isInUse(file)) {
            if (!file.damaged) {
                LOG.warn("The index of shard {} needs repair: {}", shard, damage.getMessage());
            }
            file.damaged = true;
            setNeedsRepair(true);
        }
        return new BraidException(
                ErrorCode.UNAVAILABLE,
                "This node's index of shard %d is damaged, and is being repaired (%s)."
                        .formatted(shard, damage.getMessage()));
    }
}
