package braid.host.faults;

import braid.host.Disk;
import java.io.IOException;
import java.util.List;

/** A disk that can be told to report no free space. Its writes still succeed. */
final class FillableDisk implements Disk {
    private final Disk disk;
    private volatile boolean full;

    FillableDisk(Disk disk) {
        this.disk = disk;
    }

    void setFull(boolean value) {
        full = value;
    }

    @Override
    public File open(String name) throws IOException {
        return disk.open(name);
    }

    @Override
    public File create(String name) throws IOException {
        return disk.create(name);
    }

    @Override
    public List<String> list(String prefix) throws IOException {
        return disk.list(prefix);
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
}
