package braid.recovery.salvage;

import braid.host.Disk;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.PartitionIds;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Records;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The file in which a node keeps what the cluster lacks of a replica that it discards. It needs no other file, and is never changed
 * or deleted. It is a series of frames: the {@link Contents}, each {@link TermPiece}, and an empty one. A frame is a length, a
 * checksum and a record.
 */
public record LostFile(Disk disk, String name, Contents contents) implements LostChanges {
    /** A file gets its name only once it is whole. */
    private static final String UNFINISHED = "unfinished.lost";

    private static final int FRAME_HEADER_BYTES = 2 * Integer.BYTES;
    private static final int BUFFER_BYTES = 1 << 20;

    public static LostFile open(Disk disk, String name) throws IOException {
        try (Disk.File file = disk.open(name)) {
            return new LostFile(disk, name, Records.decode(Contents.class, frameAt(file, name, 0)));
        }
    }

    @Override
    public void readPieces(Predicate<TablePart> wanted, BiConsumer<TablePart, TermPiece> use) throws IOException {
        Map<Integer, TablePart> tables =
                contents.tables().stream().filter(wanted).collect(Collectors.toMap(TablePart::id, table -> table));
        try (Disk.File file = disk.open(name)) {
            long at = (long) FRAME_HEADER_BYTES + frameAt(file, name, 0).length();
            for (Bytes frame = frameAt(file, name, at); frame.length() > 0; frame = frameAt(file, name, at)) {
                TermPiece each = Records.decode(TermPiece.class, frame);
                TablePart table = tables.get(PartitionIds.table(each.piece().partition()));
                if (table != null) {
                    use.accept(table, each);
                }
                at += FRAME_HEADER_BYTES + frame.length();
            }
        }
    }

    /**
     * Writes a file, unless there is nothing to keep. Its name is durable only once the folder has been synced. A disk that lacks
     * the room is not filled first, since the node's other shards need it.
     */
    static void write(Disk disk, String name, LostChanges source) throws IOException {
        long[] bytes = {0};
        source.readPieces(any -> true, (table, each) -> bytes[0] += each.piece().storedBytes());
        if (bytes[0] == 0 && source.contents().records().isEmpty()) {
            return;
        }
        disk.delete(UNFINISHED);
        if (disk.freeBytes() <= bytes[0]) {
            throw new Disk.FullException("No room for " + name);
        }
        try (Disk.File file = disk.create(UNFINISHED)) {
            ByteWriter out = new ByteWriter();
            append(file, out, Records.encode(Contents.class, source.contents()));
            source.readPieces(any -> true, (table, each) -> append(file, out, Records.encode(TermPiece.class, each)));
            append(file, out, Bytes.EMPTY);
            file.sync();
            disk.rename(UNFINISHED, name);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } finally {
            disk.delete(UNFINISHED);
        }
    }

    /** Writes the buffer once it is full, and after the last frame. */
    private static void append(Disk.File file, ByteWriter out, Bytes record) {
        out.writeFixed(record.length(), Integer.BYTES);
        out.writeFixed(checksumOf(record), Integer.BYTES);
        out.writeRaw(record);
        if (out.size() >= BUFFER_BYTES || record.length() == 0) {
            try {
                file.write(file.size(), out.view());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            out.clear();
        }
    }

    private static Bytes frameAt(Disk.File file, String name, long at) throws IOException {
        long left = file.size() - at - FRAME_HEADER_BYTES;
        if (left >= 0) {
            ByteReader header = read(file, at, FRAME_HEADER_BYTES).reader();
            int length = (int) header.readFixed(Integer.BYTES);
            if (length >= 0 && length <= left) {
                Bytes record = read(file, at + FRAME_HEADER_BYTES, length);
                if (checksumOf(record) == (int) header.readFixed(Integer.BYTES)) {
                    return record;
                }
            }
        }
        throw new BraidException(
                ErrorCode.CONFLICT,
                "The file %s is damaged at byte %d, or is no lost file. Take its shard from another node."
                        .formatted(name, at));
    }

    /** It is inverted, so that a sector of zeros does not pass for the last frame. */
    private static int checksumOf(Bytes record) {
        return ~record.checksum();
    }

    private static Bytes read(Disk.File file, long at, int length) throws IOException {
        byte[] bytes = new byte[length];
        file.read(at, bytes, 0, length);
        return Bytes.of(bytes);
    }
}
