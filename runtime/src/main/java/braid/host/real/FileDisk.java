package braid.host.real;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import braid.host.Background;
import braid.host.Disk;
import braid.wire.Bytes;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** A folder of real files, which only one node can use at a time. Safe on any thread. */
public final class FileDisk implements Disk, Closeable {
    /** The JDK copies each transfer through a direct buffer of its size, which the thread then keeps. */
    private static final int TRANSFER_BYTES = 1 << 20;

    /** Where a thread joins the parts of a write, in place of that buffer. */
    private static final ThreadLocal<ByteBuffer> JOINED =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(TRANSFER_BYTES));

    private final Path folder;
    private final FileStore store;
    private final Closeable lock;
    private final OpenOption[] access;
    private final Set<OpenFile> open = ConcurrentHashMap.newKeySet();

    /** Makes the folder if need be, for its owner alone, and locks it, or throws {@code FOLDER_IN_USE}. */
    public FileDisk(Path folder) throws IOException {
        this.folder = folder.toAbsolutePath();
        createDurably(this.folder, ownerOnly(this.folder));
        this.store = Files.getFileStore(folder);
        this.lock = FolderLock.acquire(folder);
        this.access = new OpenOption[] {READ, WRITE};
    }

    private FileDisk(Path folder, FileStore store) {
        this.folder = folder;
        this.store = store;
        this.lock = () -> {};
        this.access = new OpenOption[] {READ};
    }

    /** Returns a folder in which to read files that never change. It takes no lock, so a node may be running there. */
    public static Disk readOnly(Path folder) throws IOException {
        return new FileDisk(folder.toAbsolutePath(), Files.getFileStore(folder));
    }

    @Override
    public File open(String name) throws IOException {
        return new OpenFile(name, access);
    }

    @Override
    public File create(String name) throws IOException {
        try {
            return new OpenFile(name, READ, WRITE, CREATE);
        } catch (IOException e) {
            throw explained(e);
        }
    }

    @Override
    public List<String> list(String prefix) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.startsWith(prefix) && !name.equals(FolderLock.FILE))
                    .sorted()
                    .toList();
        }
    }

    @Override
    public Identity identityOf(String name) throws IOException {
        Map<String, Object> file = Files.readAttributes(folder.resolve(name), "unix:ino,creationTime,ctime");
        return new Identity(
                (Long) requireNonNull(file.get("ino")),
                knowsBirths() ? nanosOf(file, "creationTime") : 0,
                nanosOf(file, "ctime"));
    }

    @Override
    public void rename(String from, String to) throws IOException {
        try {
            Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw explained(e);
        }
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(folder.resolve(name));
    }

    @Override
    public void syncFolder() throws IOException {
        sync(folder);
    }

    @Override
    public long freeBytes() throws IOException {
        return store.getUsableSpace();
    }

    /** Closes every file that is still open, and gives the folder up. */
    @Override
    public void close() throws IOException {
        try (lock) {
            for (OpenFile file : open) {
                file.close();
            }
        }
    }

    /** Where Java cannot learn a birth it gives the time of the last write, which a copy can keep. */
    private boolean knowsBirths() throws IOException {
        BasicFileAttributes times = Files.readAttributes(folder, BasicFileAttributes.class);
        return !times.creationTime().equals(times.lastModifiedTime());
    }

    private static long nanosOf(Map<String, Object> attributes, String time) {
        return ((FileTime) requireNonNull(attributes.get(time))).to(TimeUnit.NANOSECONDS);
    }

    /** Java reports ENOSPC only as text, in the machine's language, so the free space is asked as well. */
    private IOException explained(IOException failure) throws IOException {
        String message = String.valueOf(failure.getMessage());
        boolean full = message.contains("No space left") || message.contains("quota exceeded") || freeBytes() == 0;
        return full ? new FullException("The disk of " + folder + " is full") : failure;
    }

    /** The files hold every change, which the machine's other users must not read. */
    private static FileAttribute<?>[] ownerOnly(Path path) {
        return path.getFileSystem().supportedFileAttributeViews().contains("posix")
                ? new FileAttribute<?>[] {
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"))
                }
                : new FileAttribute<?>[0];
    }

    /** A folder's name is in its parent, so without this a power cut could take all the synced files with it. */
    private static void createDurably(Path path, FileAttribute<?>... attributes) throws IOException {
        Path parent = path.getParent();
        if (parent != null && !Files.isDirectory(path)) {
            createDurably(parent);
            Files.createDirectories(path, attributes);
            sync(parent);
        }
    }

    private static void sync(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
    }

    private final class OpenFile implements File {
        private final String name;
        private final FileChannel channel;

        OpenFile(String name, OpenOption... options) throws IOException {
            this.name = name;
            this.channel = FileChannel.open(folder.resolve(name), options);
            open.add(this);
        }

        @Override
        public long size() throws IOException {
            return channel.size();
        }

        @Override
        public void read(long position, byte[] into, int offset, int length) throws IOException {
            for (int done = 0; done < length; ) {
                Background.giveWay();
                int count = channel.read(part(into, offset + done, length - done), position + done);
                if (count < 0) {
                    throw new EOFException(name + " ends before byte " + (position + length));
                }
                done += count;
            }
        }

        @Override
        public void write(long position, Bytes bytes) throws IOException {
            for (int done = 0; done < bytes.length(); ) {
                done += writeFully(position + done, part(bytes.array(), bytes.offset() + done, bytes.length() - done));
            }
        }

        @Override
        public void write(long position, List<Bytes> parts) throws IOException {
            ByteBuffer joined = JOINED.get().clear();
            long at = position;
            for (Bytes part : parts) {
                for (int done = 0; done < part.length(); ) {
                    if (!joined.hasRemaining()) {
                        at += writeFully(at, joined.flip());
                        joined.clear();
                    }
                    int count = Math.min(joined.remaining(), part.length() - done);
                    joined.put(part.array(), part.offset() + done, count);
                    done += count;
                }
            }
            writeFully(at, joined.flip());
        }

        @Override
        public void truncate(long size) throws IOException {
            channel.truncate(size);
        }

        /** Never reports a full disk, because after any failed sync the kernel may have dropped the data. */
        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            open.remove(this);
            channel.close();
        }

        private int writeFully(long position, ByteBuffer bytes) throws IOException {
            int done = 0;
            try {
                while (bytes.hasRemaining()) {
                    done += channel.write(bytes, position + done);
                }
            } catch (IOException e) {
                throw explained(e);
            }
            return done;
        }

        private static ByteBuffer part(byte[] array, int offset, int length) {
            return ByteBuffer.wrap(array, offset, Math.min(length, TRANSFER_BYTES));
        }
    }
}
