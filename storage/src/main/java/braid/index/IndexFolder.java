package braid.index;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.host.Disk;
import braid.host.Host;
import braid.host.Worker;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Writes, merges, checks and deletes one shard's index files on workers. Names appear and go on one worker, so in order. */
public final class IndexFolder {
    /** Takes the next bytes of another replica's file from an offset. */
    public interface Remote {
        CompletableFuture<Chunk> read(IndexLayer layer, long offset);
    }

    public record Chunk(Bytes bytes, boolean last) {}

    private static final int CHUNK_BYTES = 256 << 10;

    /** Larger merges have a worker of their own, so that small layers do not pile up behind them. */
    private static final long SMALL_MERGE_BYTES = 4 << 20;

    private final Host host;
    private final Disk disk;
    private final int shard;
    private final Worker writer;
    private volatile boolean deleted;

    IndexFolder(Host host, int shard, Worker writer) {
        this.host = host;
        this.disk = host.disk();
        this.shard = shard;
        this.writer = writer;
    }

    /** Lists the layers, and makes their names durable, which an earlier process may not have done. */
    CompletableFuture<List<IndexLayer>> list() {
        return writer.submit(() -> {
            deleteAll(LayerDraft.prefix(shard));
            disk.syncFolder();
            return IndexLayer.allOn(disk, shard);
        });
    }

    /** Returns the sizes of some files, and 0 for one that cannot be opened. */
    CompletableFuture<long[]> measure(List<LayerFile> files) {
        return longJobs()
                .submit(() -> files.stream()
                        .mapToLong(file -> {
                            try (Disk.File open = disk.open(file.name)) {
                                return open.size();
                            } catch (IOException missing) {
                                return 0;
                            }
                        })
                        .toArray());
    }

    /** Returns the file's size once it is durable, as do {@link #merge} and {@link #copy}. */
    CompletableFuture<Long> save(UnsavedLayer layer) {
        LayerDraft draft = newDraft();
        return run(writer, () -> {
            draft.append(layer.content(), true);
            return publish(draft, layer.layer());
        });
    }

    CompletableFuture<Long> merge(List<LayerFile> files, IndexLayer into) {
        LayerDraft draft = newDraft();
        boolean isSmall = files.stream().mapToLong(file -> file.bytes).sum() <= SMALL_MERGE_BYTES;
        return finish(draft, into, run(isSmall ? host.worker("index-merge") : longJobs(), () -> {
            LayerEncoder encoder = new LayerEncoder(into);
            try (IndexReader reader = uncached(files)) {
                for (var ends = reader.changedAfter(0, PartitionSet.ALL).iterator(); ends.hasNext(); ) {
                    encoder.add(ends.next());
                    if (encoder.bufferedBytes() >= CHUNK_BYTES) {
                        draft.append(encoder.take(), false);
                    }
                }
            }
            return draft.append(encoder.finish(), true);
        }));
    }

    CompletableFuture<Long> copy(IndexLayer layer, Remote remote) {
        LayerDraft draft = newDraft();
        return finish(draft, layer, copyFrom(0, layer, remote, draft));
    }

    /** Reads for another replica. The file is checked before its first bytes go, so that damage is noticed where it lies. */
    CompletableFuture<Chunk> read(LayerFile file, long offset) {
        return longJobs().submit(() -> {
            Supplier<Bytes> unsaved = file.unsaved();
            if (unsaved != null) {
                Bytes all = unsaved.get();
                int from = (int) Math.min(offset, all.length());
                return new Chunk(all.slice(from, all.length() - from), true);
            }
            if (offset == 0) {
                readThrough(file);
            }
            try (Disk.File open = disk.open(file.name)) {
                byte[] bytes = new byte[(int) Math.max(0, Math.min(CHUNK_BYTES, open.size() - offset))];
                open.read(offset, bytes, 0, bytes.length);
                return new Chunk(Bytes.of(bytes), offset + bytes.length >= open.size());
            } catch (IOException failure) {
                throw new IndexDamageException(file, failure);
            }
        });
    }

    CompletableFuture<?> verify(LayerFile file) {
        return longJobs().submit(() -> readThrough(file));
    }

    /** A deletion that a crash undoes is repeated at the next start. */
    void delete(IndexLayer layer) {
        inBackground(() -> {
            disk.delete(layer.fileName(shard));
            return true;
        });
    }

    void deleteAll() {
        deleted = true;
        inBackground(() -> {
            int files = deleteAll(IndexLayer.prefix(shard)) + deleteAll(LayerDraft.prefix(shard));
            if (files > 0) {
                disk.syncFolder();
            }
            return true;
        });
    }

    boolean isDeleted() {
        return deleted;
    }

    private CompletableFuture<Long> copyFrom(long offset, IndexLayer layer, Remote remote, LayerDraft draft) {
        return remote.read(layer, offset)
                .thenCompose(chunk -> run(writer, () -> draft.append(chunk.bytes, chunk.last))
                        .thenCompose(
                                size -> chunk.last ? completedFuture(size) : copyFrom(size, layer, remote, draft)));
    }

    private CompletableFuture<Long> finish(LayerDraft draft, IndexLayer layer, CompletableFuture<Long> written) {
        return written.thenCompose(size -> run(writer, () -> publish(draft, layer)))
                .exceptionallyCompose(error ->
                        writer.submit(draft::discard).thenCompose(discarded -> CompletableFuture.failedFuture(error)));
    }

    private long publish(LayerDraft draft, IndexLayer layer) throws IOException {
        if (deleted) {
            draft.discard();
            throw new BraidException(ErrorCode.UNAVAILABLE, "Shard " + shard + " has left this node.");
        }
        return draft.publish(layer.fileName(shard));
    }

    private long readThrough(LayerFile file) {
        try (IndexReader reader = uncached(List.of(file))) {
            return reader.changedAfter(0, PartitionSet.ALL).count();
        }
    }

    private IndexReader uncached(List<LayerFile> files) {
        return new IndexReader(disk, files, new BranchCache(0));
    }

    private int deleteAll(String prefix) throws IOException {
        List<String> names = disk.list(prefix);
        for (String name : names) {
            disk.delete(name);
        }
        return names.size();
    }

    private <T> CompletableFuture<T> run(Worker worker, Callable<T> job) {
        return worker.submit(job)
                .exceptionallyCompose(error -> Futures.cause(error) instanceof Disk.FullException
                        ? Futures.refused(ErrorCode.DISK_FULL, "There is no room for the index of shard " + shard + ".")
                        : CompletableFuture.failedFuture(error));
    }

    private void inBackground(Callable<Boolean> job) {
        Futures.whenDone(host.loop(), writer.submit(job), done -> {}, host.loop()::fail);
    }

    private LayerDraft newDraft() {
        return new LayerDraft(disk, shard, host.loop().random().nextLong() >>> 1);
    }

    private Worker longJobs() {
        return host.worker("index-upkeep");
    }
}
