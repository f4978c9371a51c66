package braid.testing;

import braid.host.Disk;
import braid.wire.Bytes;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A simulated folder that keeps only what {@link Disk} promises, and can be made to go wrong. */
public final class SimDisk implements Disk {
    private static final long ROOMY = 1L << 40;
    private static final int NEVER = -1;

    /** A copy of a folder, as a backup would take it. */
    public static final class Image {
        private final Map<String, SimFile> files = new TreeMap<>();
        private long births;

        private Image() {}
    }

    /** The failure of a sync that {@link #failNextSync()} asked for. */
    public static final class SyncFailure extends IOException {
        private SyncFailure() {
            super("Input/output error (simulated)");
        }
    }

    /** Unwinds the job during which the power went. */
    static final class PowerCut extends Error {
        private PowerCut() {
            super("The power went", null, false, false);
        }
    }

    private final RandomGenerator random;
    private final Map<String, SimFile> files = new TreeMap<>();
    private final Map<String, SimFile> syncedFiles = new TreeMap<>();
    private final List<Consumer<Map<String, SimFile>>> unsyncedChanges = new ArrayList<>();
    private long capacity = ROOMY;
    private long maxSyncMicros = 1_000;
    private int operationsLeft = NEVER;
    private @Nullable String stalledWorkers;
    private boolean copiesOnWrite;
    private boolean emptyFilesAreFree;
    private int slowness = 1;
    private long slowJobsEndMicros;
    private boolean syncFails;
    private long busyMicros;
    private long bytesRead;
    private long bytesWritten;
    private long syncs;
    private int openFiles;
    private long births;

    SimDisk(RandomGenerator random) {
        this.random = random;
    }

    @Override
    public File open(String name) throws IOException {
        SimFile file = existing(name);
        if (file.foreign) {
            throw new AccessDeniedException(name);
        }
        return new Handle(file);
    }

    @Override
    public File create(String name) throws IOException {
        if (!files.containsKey(name)) {
            if (freeBytes() == 0 && !emptyFilesAreFree) {
                throw new FullException("No room for " + name);
            }
            SimFile file = new SimFile();
            file.birth = ++births;
            changeFolder(folder -> folder.put(name, file));
        }
        return open(name);
    }

    @Override
    public List<String> list(String prefix) {
        return files.keySet().stream().filter(name -> name.startsWith(prefix)).toList();
    }

    @Override
    public Identity identityOf(String name) throws IOException {
        SimFile file = existing(name);
        return new Identity(0, file.birth, file.birth);
    }

    @Override
    public void rename(String from, String to) throws IOException {
        SimFile file = existing(from);
        changeFolder(folder -> {
            folder.remove(from);
            folder.put(to, file);
        });
    }

    @Override
    public void delete(String name) {
        changeFolder(folder -> folder.remove(name));
    }

    @Override
    public void syncFolder() throws IOException {
        beforeSync();
        settleFolder();
    }

    @Override
    public long freeBytes() {
        return Math.max(0, capacity - usedBytes());
    }

    public long usedBytes() {
        return files.values().stream().mapToLong(SimFile::size).sum();
    }

    /** Leaves only this much room, as if others took the rest. Writing over a file's content needs none. */
    public void fill(long freeBytes) {
        capacity = usedBytes() + freeBytes;
    }

    /** Makes writing over a file's content need as much free room as adding to it, as on btrfs. */
    public void copyOnWrite() {
        copiesOnWrite = true;
    }

    /** Lets a full disk still make empty files, as one with spare inodes does. */
    public void spareInodes() {
        emptyFilesAreFree = true;
    }

    public void makeRoom() {
        capacity = ROOMY;
    }

    /** Makes each sync take so many times as long. */
    public void setSlowness(int times) {
        slowness = times;
    }

    /** Returns whether a job that began while the disk was slow still runs. With many syncs, it far outlasts that time. */
    public boolean isInSlowJob(long nowMicros) {
        return nowMicros < slowJobsEndMicros;
    }

    /** While stalled, no worker of this machine begins a job. */
    public void setStalled(boolean value) {
        stalledWorkers = value ? "" : null;
    }

    /** Stalls only the workers whose names start so, as a stuck region of the disk would. */
    public void stallWorkers(String prefix) {
        stalledWorkers = prefix;
    }

    /** Makes each sync take up to this long. */
    public void setSyncTime(Duration longest) {
        maxSyncMicros = World.micros(longest);
    }

    /** What that sync should have saved stays readable until the power goes, and no later sync saves it. */
    public void failNextSync() {
        syncFails = true;
    }

    public Image copy() {
        Image image = new Image();
        files.forEach((name, file) -> image.files.put(name, file.copy()));
        image.births = births;
        return image;
    }

    /** Puts copies in place of all files, as {@code cp} would. The machine should be down. */
    public void copyIn(Image image) {
        restore(image);
        files.values().forEach(file -> file.birth = ++births);
    }

    /** Takes all blocks back to an image, as a snapshot would, which leaves no trace. The machine should be down. */
    public void restore(Image image) {
        births = Math.max(births, image.births);
        files.clear();
        image.files.forEach((name, file) -> files.put(name, file.copy()));
        settleFolder();
    }

    public void wipe() {
        restore(new Image());
    }

    public void flipBit(String name, long position) throws IOException {
        existing(name).flipBit(position, random.nextInt(8));
    }

    /** Makes the page at a position fail when it is read, or written in part, as a bad sector does. */
    public void makeUnreadable(String name, long position) throws IOException {
        existing(name).makeUnreadable(position);
    }

    /** The file can then be renamed or deleted, but not opened. */
    public void giveToAnotherUser(String name) throws IOException {
        existing(name).foreign = true;
    }

    /** Flips one bit in the written part of some file with this prefix, and returns its name, or null if none has any. */
    public @Nullable String flipRandomBit(String prefix) {
        var candidates = files.entrySet().stream()
                .filter(file ->
                        file.getKey().startsWith(prefix) && file.getValue().filledSize() > 0)
                .toList();
        if (candidates.isEmpty()) {
            return null;
        }
        var victim = candidates.get(random.nextInt(candidates.size()));
        victim.getValue().flipBit(random.nextLong(victim.getValue().filledSize()), random.nextInt(8));
        return victim.getKey();
    }

    public long bytesRead() {
        return bytesRead;
    }

    public long bytesWritten() {
        return bytesWritten;
    }

    /** Returns how often a file or the folder was synced. */
    public long syncs() {
        return syncs;
    }

    public long syncsOf(String name) {
        SimFile file = files.get(name);
        return file == null ? 0 : file.syncs;
    }

    public int openFiles() {
        return openFiles;
    }

    boolean stalls(String worker) {
        return stalledWorkers != null && worker.startsWith(stalledWorkers);
    }

    void onJobUntil(long endMicros) {
        if (slowness > 1) {
            slowJobsEndMicros = Math.max(slowJobsEndMicros, endMicros);
        }
    }

    long busyMicros() {
        return busyMicros;
    }

    void losePowerAfter(int operations) {
        operationsLeft = operations;
    }

    void onProcessEnded() {
        operationsLeft = NEVER;
        syncFails = false;
        openFiles = 0;
    }

    void losePower() {
        onProcessEnded();
        double survival = random.nextInt(3) / 2.0;
        files.clear();
        files.putAll(syncedFiles);
        for (var change : unsyncedChanges) {
            if (random.nextDouble() < survival) {
                change.accept(files);
            }
        }
        settleFolder();
        files.values().forEach(file -> file.losePower(random));
    }

    private SimFile existing(String name) throws NoSuchFileException {
        SimFile file = files.get(name);
        if (file == null) {
            throw new NoSuchFileException(name);
        }
        return file;
    }

    private void changeFolder(Consumer<Map<String, SimFile>> change) {
        beforeChange();
        change.accept(files);
        unsyncedChanges.add(change);
    }

    private void settleFolder() {
        unsyncedChanges.clear();
        syncedFiles.clear();
        syncedFiles.putAll(files);
    }

    private void beforeChange() {
        if (operationsLeft == 0) {
            throw new PowerCut();
        }
        if (operationsLeft > 0) {
            operationsLeft--;
        }
    }

    private void beforeSync() throws SyncFailure {
        beforeChange();
        if (syncFails) {
            syncFails = false;
            throw new SyncFailure();
        }
        syncs++;
        busyMicros += slowness * random.nextLong(maxSyncMicros / 10, maxSyncMicros + 1);
    }

    private final class Handle implements File {
        private @Nullable SimFile file;

        Handle(SimFile file) {
            this.file = file;
            openFiles++;
        }

        @Override
        public long size() throws IOException {
            return file().size();
        }

        @Override
        public void read(long position, byte[] into, int offset, int length) throws IOException {
            if (position + length > size()) {
                throw new EOFException("The file ends at " + size() + ", before " + (position + length));
            }
            if (!file().canRead(position, length)) {
                throw new IOException("Input/output error (simulated)");
            }
            file().read(position, into, offset, length);
            bytesRead += length;
            busyMicros += 20 + length / 1000;
        }

        @Override
        public void write(long position, Bytes bytes) throws IOException {
            beforeChange();
            if (!file().canWrite(position, bytes.length())) {
                throw new IOException("Input/output error (simulated)");
            }
            long room = capacity == ROOMY ? ROOMY : freeBytes() + (copiesOnWrite ? 0 : size() - position);
            int fits = (int) Math.max(0, Math.min(bytes.length(), room));
            if (fits > 0) {
                file().write(position, bytes.slice(0, fits).copy());
            }
            bytesWritten += fits;
            busyMicros += 10 + fits / 1000;
            if (fits < bytes.length()) {
                throw new FullException("No space left on device (simulated)");
            }
        }

        @Override
        public void truncate(long size) throws IOException {
            beforeChange();
            file().truncate(size);
        }

        @Override
        public void sync() throws IOException {
            try {
                beforeSync();
            } catch (SyncFailure failure) {
                file().failSync();
                throw failure;
            }
            file().sync();
            file().syncs++;
        }

        @Override
        public void close() {
            if (file != null) {
                file = null;
                openFiles--;
            }
        }

        private SimFile file() throws ClosedChannelException {
            if (file == null) {
                throw new ClosedChannelException();
            }
            return file;
        }
    }
}
