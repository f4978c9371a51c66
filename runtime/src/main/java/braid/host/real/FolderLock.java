package braid.host.real;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import braid.model.BraidException;
import braid.model.ErrorCode;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The sole use of a folder. The system releases it when the process ends, however it ends. */
public final class FolderLock implements Closeable {
    public static final String FILE = ".lock";

    /** POSIX drops a process's lock when it closes any descriptor of the file, so a second must never be opened. */
    private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

    private final Path folder;
    private final FileChannel channel;

    private FolderLock(Path folder, FileChannel channel) {
        this.folder = folder;
        this.channel = channel;
    }

    /** Locks an existing folder, or throws {@code FOLDER_IN_USE}. */
    public static FolderLock acquire(Path path) throws IOException {
        Path folder = path.toRealPath();
        if (HELD.add(folder)) {
            boolean locked = false;
            try {
                FileChannel channel = FileChannel.open(folder.resolve(FILE), CREATE, WRITE);
                locked = channel.tryLock() != null;
                if (locked) {
                    return new FolderLock(folder, channel);
                }
                channel.close();
            } finally {
                if (!locked) {
                    HELD.remove(folder);
                }
            }
        }
        throw new BraidException(
                ErrorCode.FOLDER_IN_USE,
                "The folder " + folder + " is in use by another Braid process. Stop that, or choose another folder.");
    }

    @Override
    public void close() throws IOException {
        if (channel.isOpen()) {
            channel.close();
            HELD.remove(folder);
        }
    }
}
