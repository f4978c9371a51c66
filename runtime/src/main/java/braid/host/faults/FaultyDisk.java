package braid.host.faults;

import braid.host.Disk;
import braid.host.faults.FaultProtocol.SlowDisk;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A disk that can be told to be slow, or to report no free space. Its writes still succeed. */
final class FaultyDisk implements Disk {
    private final Disk disk;
    private volatile boolean full;
    private volatile @Nullable SlowDisk slow;

    /** When the writes so far have passed the cap, by {@link System#nanoTime}. */
    private final AtomicLong busyUntil = new AtomicLong(System.nanoTime());

    FaultyDisk(Disk disk) {
        this.disk = disk;
    }

    void setFull(boolean value) {
        full = value;
    }

    void setSlow(@Nullable SlowDisk value) {
        slow = value;
    }

    @Override
    public File open(String name) throws IOException {
        return new SlowFile(disk.open(name));
    }

    @Override
    public File create(String name) throws IOException {
        return new SlowFile(disk.create(name));
    }

    @Override
    public List<String> list(String prefix) throws IOException {
        return disk.list(prefix);
    }

    @Override
    public Identity identityOf(String name) throws IOException {
        return disk.identityOf(name);
    }

    @Override
    public void rename(String from, String to) throws IOException {
        disk.rename(from, to);
    }

    @Override
    public void delete(String name) throws IOException {
        disk.delete(name);
    }

    @Override
    public void syncFolder() throws IOException {
        disk.syncFolder();
    }

    @Override
    public long freeBytes() throws IOException {
        return full ? 0 : disk.freeBytes();
    }

    private void onWrite(long bytes) {
        SlowDisk now = slow;
        if (now != null && now.bytesPerSecond() > 0) {
            long nanos = bytes * 1_000_000_000 / now.bytesPerSecond();
            sleepUntil(busyUntil.updateAndGet(until -> Math.max(until, System.nanoTime()) + nanos));
        }
    }

    private static void sleepUntil(long nanoTime) {
        while (nanoTime - System.nanoTime() > 0) {
            LockSupport.parkNanos(nanoTime - System.nanoTime());
        }
    }

    private final class SlowFile implements File {
        private final File file;

        SlowFile(File file) {
            this.file = file;
        }

        @Override
        public long size() throws IOException {
            return file.size();
        }

        @Override
        public void read(long position, byte[] into, int offset, int length) throws IOException {
            file.read(position, into, offset, length);
        }

        @Override
        public void write(long position, Bytes bytes) throws IOException {
            onWrite(bytes.length());
            file.write(position, bytes);
        }

        @Override
        public void write(long position, List<Bytes> parts) throws IOException {
            onWrite(Bytes.lengthOf(parts));
            file.write(position, parts);
        }

        @Override
        public void truncate(long size) throws IOException {
            file.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            SlowDisk now = slow;
            if (now != null) {
                sleepUntil(System.nanoTime() + now.syncMicros() * 1000);
            }
            file.sync();
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }
}
