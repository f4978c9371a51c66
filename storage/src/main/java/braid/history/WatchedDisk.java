package braid.history;

import braid.host.Disk;
import braid.wire.Bytes;
import java.io.IOException;
import java.util.List;

/** Reports each call, on the caller's thread. */
record WatchedDisk(Disk disk, Runnable onCall) implements Disk {
    @Override
    public File open(String name) throws IOException {
        onCall.run();
        return new WatchedFile(disk.open(name), onCall);
    }

    @Override
    public File create(String name) throws IOException {
        onCall.run();
        return new WatchedFile(disk.create(name), onCall);
    }

    @Override
    public List<String> list(String prefix) throws IOException {
        onCall.run();
        return disk.list(prefix);
    }

    @Override
    public Identity identityOf(String name) throws IOException {
        onCall.run();
        return disk.identityOf(name);
    }

    @Override
    public void rename(String from, String to) throws IOException {
        onCall.run();
        disk.rename(from, to);
    }

    @Override
    public void delete(String name) throws IOException {
        onCall.run();
        disk.delete(name);
    }

    @Override
    public void syncFolder() throws IOException {
        onCall.run();
        disk.syncFolder();
    }

    @Override
    public long freeBytes() throws IOException {
        onCall.run();
        return disk.freeBytes();
    }

    private record WatchedFile(File file, Runnable onCall) implements File {
        @Override
        public long size() throws IOException {
            onCall.run();
            return file.size();
        }

        @Override
        public void read(long position, byte[] into, int offset, int length) throws IOException {
            onCall.run();
            file.read(position, into, offset, length);
        }

        @Override
        public void write(long position, Bytes bytes) throws IOException {
            onCall.run();
            file.write(position, bytes);
        }

        @Override
        public void write(long position, List<Bytes> parts) throws IOException {
            onCall.run();
            file.write(position, parts);
        }

        @Override
        public void truncate(long size) throws IOException {
            onCall.run();
            file.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            onCall.run();
            file.sync();
        }

        @Override
        public void close() throws IOException {
            onCall.run();
            file.close();
        }
    }
}
