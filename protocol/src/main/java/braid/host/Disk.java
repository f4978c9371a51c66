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

    /**
     * What a copy of a file does not share with it.
     *
     * @param number the file system's, which it may give out again
     * @param born when the file was made, or 0 if that is not known
     * @param changed when its content, owner or rights last changed
     */
    record Identity(long number, long born, long changed) {
        /** Is false, too, for a file that has been changed and whose birth is not known. */
        public boolean isSameFileAs(Identity other) {
            return number == other.number && (changed == other.changed || (born != 0 && born == other.born));
        }
    }

    /** Opens a file, or throws {@link java.nio.file.NoSuchFileException}. */
    File open(String name) throws IOException;

    /** Opens a file, making an empty one if there is none. */
    File create(String name) throws IOException;

    /** Returns the names that start with a prefix, sorted. */
    List<String> list(String prefix) throws IOException;

    /** Returns a file's identity, or throws {@link java.nio.file.NoSuchFileException}. */
    Identity identityOf(String name) throws IOException;

    /** Renames a file in one step, replacing any of the new name. */
    void rename(String from, String to) throws IOException;

    /** Deletes a file if it exists. Those who have it open can still read it. */
    void delete(String name) throws IOException;

    /** Makes creations, renames and deletions durable. */
    void syncFolder() throws IOException;

    long freeBytes() throws IOException;
}
