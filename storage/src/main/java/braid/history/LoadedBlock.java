package braid.history;

import braid.history.WindowDirectory.Block;
import braid.history.WindowDirectory.Entry;
import braid.journal.RecordAddress;
import braid.model.ErasedKeys;
import braid.model.Piece;
import braid.readiness.Visits;
import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import braid.wire.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A block of a window, read and checked.
 *
 * @param pieces those that it lists, if it is such a block
 * @param bodies one for each of those
 */
record LoadedBlock(Block block, Bytes stored, List<StoredPiece> pieces, List<Bytes> bodies) {
    /** Returns the block without the erased values, or null if it has none. Its window follows the stamp {@code after}. */
    @Nullable
    LoadedBlock without(ErasedKeys erased, long after) {
        if (!mayHold(block, erased)) {
            return null;
        }
        return block.codec() == null ? piecesWithout(erased) : runsWithout(block.codec(), erased, after);
    }

    static boolean mayHold(Block block, ErasedKeys erased) {
        return !block.entriesOf(erased.partitions(), new Visits()).isEmpty();
    }

    private @Nullable LoadedBlock piecesWithout(ErasedKeys erased) {
        List<StoredPiece> listed = new ArrayList<>(pieces);
        List<Bytes> kept = new ArrayList<>(bodies);
        boolean isChanged = false;
        for (int i = 0; i < listed.size(); i++) {
            Piece piece = erased.eraseIn(listed.get(i).head().withBody(kept.get(i)));
            if (piece != null) {
                Bytes body = piece.body();
                listed.set(
                        i,
                        new StoredPiece(
                                piece.withBody(Bytes.EMPTY),
                                body.length(),
                                body.checksum(),
                                RecordAddress.NOT_KEPT,
                                0));
                kept.set(i, body);
                isChanged = true;
            }
        }
        if (!isChanged) {
            return null;
        }
        ByteWriter list = new ByteWriter(stored.length());
        listed.forEach(piece -> piece.atHome().writeTo(list));
        return new LoadedBlock(
                new Block(
                        list.size(),
                        list.view().checksum(),
                        null,
                        Bytes.lengthOf(kept),
                        block.highestTime(),
                        block.entries()),
                list.view(),
                listed,
                kept);
    }

    private @Nullable LoadedBlock runsWithout(Codec codec, ErasedKeys erased, long after) {
        byte[] raw = new byte[block.entries().stream().mapToInt(Entry::rawBytes).sum()];
        codec.expand(stored, raw, 0, raw.length);
        ByteReader in = Bytes.of(raw).reader();
        ByteWriter out = new ByteWriter(raw.length);
        List<Entry> entries = new ArrayList<>();
        for (Entry entry : block.entries()) {
            int start = out.size();
            long stamp = after;
            for (ByteReader log = in.readRaw(entry.rawBytes()).reader(); log.hasRemaining(); ) {
                long step = log.readVarint();
                stamp += step;
                out.writeVarint(step);
                out.writeVarint(log.readVarint());
                Bytes changes = log.readSized();
                out.writeSized(Objects.requireNonNullElse(erased.eraseIn(entry.partition(), stamp, changes), changes));
            }
            entries.add(new Entry(
                    entry.partition(), entry.lastStamp(), entry.lastSequence(), entry.changes(), out.size() - start));
        }
        if (out.view().equals(Bytes.of(raw))) {
            return null;
        }
        Codec.Compressed small = Codec.ZSTD.compress(out.view());
        Bytes bytes = small.bytes();
        return new LoadedBlock(
                new Block(bytes.length(), bytes.checksum(), small.codec(), 0, block.highestTime(), entries),
                bytes,
                List.of(),
                List.of());
    }
}
