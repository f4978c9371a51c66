package braid.replication;

import braid.host.Disk;
import braid.host.Host;
import braid.link.Futures;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Records;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A second copy of the checkpoints that no other node has. Without its checkpoint, all of a shard's history files are useless.
 * The file has a checksum (4 bytes), a length (4) and a {@link Stored.Saved} for each, and is replaced whole.
 */
final class SpareCheckpoints {
    private static final String NAME = "checkpoints";
    private static final String NEXT_NAME = "checkpoints.next";
    private static final int HEAD_BYTES = 8;

    private final Host host;
    private @Nullable List<Stored.Saved> wanted;
    private boolean writing;
    private boolean mayExist;

    /** Blocks. */
    SpareCheckpoints(Host host) throws IOException {
        this.host = host;
        this.mayExist = !host.disk().list(NAME).isEmpty();
    }

    /** Hands over the records that precede any damage. Blocks. */
    static void read(Disk disk, Consumer<Bytes> onRecord) {
        try (Disk.File file = disk.open(NAME)) {
            byte[] head = new byte[HEAD_BYTES];
            for (long at = HEAD_BYTES; at < file.size(); ) {
                file.read(at - HEAD_BYTES, head, 0, HEAD_BYTES);
                var in = Bytes.of(head).reader();
                int checksum = (int) in.readFixed(4);
                byte[] record = new byte[(int) Math.min(in.readFixed(4) & Integer.MAX_VALUE, file.size() - at)];
                file.read(at, record, 0, record.length);
                if (record.length == 0 || Bytes.of(record).checksum() != checksum) {
                    return;
                }
                onRecord.accept(Bytes.of(record));
                at += record.length + HEAD_BYTES;
            }
        } catch (IOException missingOrUnreadable) {
            // The journal's own checkpoints are then all that there is.
        }
    }

    /** Replaces the file in the background. With no checkpoints or no room it goes, since it may have values that are to be erased. */
    void replace(List<Stored.Saved> checkpoints) {
        if (writing) {
            wanted = checkpoints;
        } else if (mayExist || !checkpoints.isEmpty()) {
            writing = true;
            wanted = null;
            Futures.whenDone(
                    host.loop(),
                    host.worker(NAME).submit(() -> write(checkpoints)),
                    this::onWritten,
                    host.loop()::fail);
        }
    }

    boolean isWriting() {
        return writing;
    }

    private void onWritten(boolean exists) {
        writing = false;
        mayExist = exists;
        if (wanted != null) {
            replace(wanted);
        }
    }

    private boolean write(List<Stored.Saved> checkpoints) throws IOException {
        Disk disk = host.disk();
        boolean written = !checkpoints.isEmpty() && tryToWrite(disk, checkpoints);
        if (!written) {
            disk.delete(NEXT_NAME);
            disk.delete(NAME);
        }
        disk.syncFolder();
        return written;
    }

    private static boolean tryToWrite(Disk disk, List<Stored.Saved> checkpoints) throws IOException {
        disk.delete(NEXT_NAME);
        try (Disk.File file = disk.create(NEXT_NAME)) {
            long at = 0;
            for (Stored.Saved checkpoint : checkpoints) {
                Bytes record = Records.encode(Stored.class, checkpoint);
                ByteWriter head = new ByteWriter(HEAD_BYTES);
                head.writeFixed(record.checksum(), 4);
                head.writeFixed(record.length(), 4);
                file.write(at, List.of(head.view(), record));
                at += HEAD_BYTES + record.length();
            }
            file.sync();
            disk.rename(NEXT_NAME, NAME);
            return true;
        } catch (Disk.FullException noRoom) {
            return false;
        }
    }
}
