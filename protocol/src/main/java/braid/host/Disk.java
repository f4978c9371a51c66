package braid.host;

import braid.wire.Bytes;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/**
 * A node's folder of files, with no subfolders. Calls block, so after start-up they belong on a {@link Worker}. A crash
 * may undo, in whole or in part, whatever has not been synced.
 */
public interface Disk {
    /** An open file. */
    interface File extends Closeable {
        long size() throws IOException;

        /** Fills part of an array, or throws {@link java.io.EOFException}. */
        void read(long position, byte[] into, int offset, int length) throws IOException;

        void write(long position, Bytes bytes) throws IOException;

        /** Writes parts one after the other. */
        default void write(long position, List<Bytes> parts) throws IOException {
            write(position, Bytes.join(parts));
        }

        void truncate(long size) throws IOException;

        /** Makes the content and size durable: {@code fdatasync}. */
        void sync() throws IOException;
    }

    /** A write found no room. Unlike other failures of a write, this one can be tried again. */
    final class FullException extends IOException {
        public FullException(String message) {
            super(message);
        }
    }

    /** Opens a file, or throws {@link java.nio.file.NoSuchFileException}. */
    File open(String name) throws IOException;

    /** Opens a file, making an empty one if there is none. */
    File create(String name) throws IOException;

    /** Returns the names that start with a prefix, sorted. */
    List<String> list(String prefix) throws IOException;

    /** Renames a file in one step, replacing any of the new name. */
    void rename(String from, String to) throws IOException;

    /** Deletes a file if it exists. Those who have it open can still read it. */
    void delete(String name) throws IOException;

    /** Makes creations, renames and deletions durable. */
    void syncFolder() throws IOException;

    long freeBytes() throws IOException;
}
