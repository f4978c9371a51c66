package braid.compaction;

import braid.host.Disk;
import braid.host.Loop;
import braid.host.Worker;
import braid.latest.DamagedValuesException;
import braid.latest.ValueFile;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.partition.Storage;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.MalformedException;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Knows which files of latest values this node has, and which of them are damaged. */
final class ValueFolder {
    private static final Logger LOG = LoggerFactory.getLogger(ValueFolder.class);

    /** A table in a shard. */
    record Owner(int shard, int table) {
        static Owner of(ValueFile.Name name) {
            return new Owner(name.shard(), name.table());
        }

        static Owner of(TableValues values) {
            return new Owner(values.shard().id(), values.table());
        }

        /** Returns the name of the file in which the {@link ListingFallback} has its note. */
        String noteName() {
            return ValueFile.Name.PREFIX + shard + "." + table + ".listing";
        }
    }

    private final Loop loop;
    private final Storage storage;
    private final Disk disk;
    private final Map<Owner, Set<ValueFile.Name>> files = new LinkedHashMap<>();
    private final Set<ValueFile.Name> damaged = new HashSet<>();

    /** Those whose files may not be the ones that their registers list. */
    private final Set<Owner> unsettled = new LinkedHashSet<>();

    /** Blocks. */
    ValueFolder(Loop loop, Storage storage) throws IOException {
        this.loop = loop;
        this.storage = storage;
        this.disk = storage.watchedDisk();
        for (String unfinished : disk.list(ValueFile.Name.UNFINISHED_PREFIX)) {
            disk.delete(unfinished);
        }
        disk.list(ValueFile.Name.PREFIX).stream()
                .map(ValueFile.Name::parse)
                .filter(Objects::nonNull)
                .forEach(this::onFinished);
        if (!files.isEmpty()) {
            disk.syncFolder(); // The last process may have ended between naming a file and this.
        }
    }

    /** Returns the worker that copies, checks and deletes files. */
    Worker worker() {
        return worker("copy");
    }

    Worker worker(String job) {
        return storage.watchedWorker("latest-" + job);
    }

    /** Returns the disk that the workers must use. */
    Disk disk() {
        return disk;
    }

    Set<Owner> owners() {
        return files.keySet();
    }

    List<ValueFile.Name> filesOf(Owner owner) {
        return List.copyOf(files.getOrDefault(owner, Set.of()));
    }

    Set<Owner> unsettled() {
        return unsettled;
    }

    boolean hasSound(ValueFile.Name name) {
        return has(name) && !damaged.contains(name);
    }

    boolean isDamaged(ValueFile.Name name) {
        return damaged.contains(name);
    }

    void onDamaged(ValueFile.Name name, String evidence) {
        if (has(name) && damaged.add(name)) {
            LOG.warn("The latest values of shard {} need repair from another replica: {}", name.shard(), evidence);
            unsettled.add(Owner.of(name));
        }
    }

    /**
     * Notes how the making of a file on a worker ends, and removes what is left if it fails. A full disk and damage become
     * refusals that ask for a retry.
     */
    <T> CompletableFuture<T> track(
            ValueFile.Name name, Worker worker, CompletableFuture<T> making, Predicate<T> isMade) {
        return making.thenApply(result -> {
                    if (isMade.test(result)) {
                        onFinished(name);
                    }
                    return result;
                })
                .exceptionallyCompose(error -> worker.submit(() -> {
                            disk.delete(name.unfinished());
                            return error;
                        })
                        .thenCompose(this::refusalFor));
    }

    <T> CompletableFuture<T> refusalFor(Throwable error) {
        if (Futures.cause(error) instanceof DamagedValuesException damage) {
            onDamaged(damage.file().name(), String.valueOf(damage.getMessage()));
            return Futures.refused(
                    ErrorCode.UNAVAILABLE,
                    "The leader of shard %d is copying latest values from another replica, since %s."
                            .formatted(damage.file().name().shard(), damage.getMessage()));
        }
        return Futures.cause(error) instanceof Disk.FullException
                ? Futures.refused(ErrorCode.DISK_FULL, "A node has no room for a file of latest values.")
                : CompletableFuture.failedFuture(error);
    }

    /** Makes a note durable unless it is there already. A full disk goes without, since deleting files must not wait for room. */
    void saveNote(Owner owner, Bytes note) {

        String unfinished = ValueFile.Name.UNFINISHED_PREFIX + "listing";
        CompletableFuture<Boolean> saved = worker().submit(() -> {
            if (noteOn(disk, owner).equals(Optional.of(note))) {
                return true;
            }
            ByteWriter out = new ByteWriter();
            out.writeFixed(note.checksum(), Integer.BYTES);
            out.writeRaw(note);
            disk.delete(unfinished);
            try (Disk.File file = disk.create(unfinished)) {
                file.write(0, out.view());
                file.sync();
                disk.rename(unfinished, owner.noteName());
            } catch (Disk.FullException full) {
                return false;
            }
            disk.syncFolder();
            return true;
        });
        Futures.whenDone(loop, saved, done -> {}, loop::fail);
    }

    CompletableFuture<Optional<Bytes>> readNote(Owner owner) {
        return worker().submit(() -> noteOn(disk, owner));
    }

    static Optional<Bytes> noteOn(Disk disk, Owner owner) {
        try (Disk.File file = disk.open(owner.noteName())) {
            byte[] all = new byte[(int) file.size()];
            file.read(0, all, 0, all.length);
            ByteReader in = Bytes.of(all).reader();
            int checksum = (int) in.readFixed(Integer.BYTES);
            return Optional.of(in.readRaw(in.remaining()))
                    .filter(note -> note.length() > 0 && note.checksum() == checksum);
        } catch (IOException | MalformedException missing) {
            return Optional.empty();
        }
    }

    void delete(ValueFile.Name name) {
        files.computeIfPresent(Owner.of(name), (owner, names) -> names.remove(name) && names.isEmpty() ? null : names);
        boolean wasLast = !files.containsKey(Owner.of(name));
        damaged.remove(name);
        CompletableFuture<Boolean> deleted = worker().submit(() -> {
            if (wasLast) {
                disk.delete(Owner.of(name).noteName());
            }
            disk.delete(name.finished());
            disk.syncFolder();
            return true;
        });
        Futures.whenDone(loop, deleted, done -> {}, loop::fail);
    }

    boolean has(ValueFile.Name name) {
        return files.getOrDefault(Owner.of(name), Set.of()).contains(name);
    }

    private void onFinished(ValueFile.Name name) {
        files.computeIfAbsent(Owner.of(name), owner -> new LinkedHashSet<>()).add(name);
        damaged.remove(name);
        unsettled.add(Owner.of(name));
    }
}
