package braid.model;

import braid.wire.ByteReader;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A shard's erasures at one moment, and what they make of changes. It never changes, so any thread may use it. */
public final class ErasedKeys {
    public static final ErasedKeys NONE = new ErasedKeys(List.of(), Stamps.NONE);

    /** An erasure, and the stamp of the entry that logged it. */
    public record Noted(ErasedKey key, long stamp) {}

    private record Name(int table, KeyDigest digest) {}

    private final List<Noted> all;
    private final long asOf;
    private final Map<Name, Long> throughByName = new HashMap<>();
    private final PartitionSet partitions;
    private final long through;

    public ErasedKeys(List<Noted> all, long asOf) {
        this.all = all;
        this.asOf = asOf;
        all.forEach(noted -> throughByName.put(new Name(noted.key.table(), noted.key.digest()), noted.key.through()));
        this.partitions = PartitionSet.union(
                all.stream().map(noted -> noted.key.partitions()).toList());
        this.through = all.stream().mapToLong(noted -> noted.key.through()).reduce(Stamps.NONE, Math::max);
    }

    public List<Noted> all() {
        return all;
    }

    /** Returns a stamp up to which the log has no other erasures. */
    public long asOf() {
        return asOf;
    }

    /** Returns the partitions that may have an erased change. */
    public PartitionSet partitions() {
        return partitions;
    }

    /** Returns a stamp above which no change is erased. */
    public long through() {
        return through;
    }

    /** Returns the stamp of the entry that logged a table's last erasure, or 0. */
    public long lastNotedIn(int table) {
        return all.stream()
                .filter(noted -> noted.key.table() == table)
                .mapToLong(Noted::stamp)
                .reduce(Stamps.NONE, Math::max);
    }

    public ErasedKeys notedAfter(long stamp) {
        return new ErasedKeys(all.stream().filter(noted -> noted.stamp > stamp).toList(), asOf);
    }

    public boolean mayCover(long partition, long stamp) {
        return stamp <= through && partitions.contains(partition);
    }

    public boolean mayCoverSomeOf(Piece piece) {
        return piece.stamp() <= through && piece.hasAny(run -> mayCover(run.partition(), run.stamp()));
    }

    public boolean covers(long partition, long stamp, Bytes key) {
        Long erasedThrough = throughByName.get(new Name(PartitionIds.table(partition), KeyDigest.of(key)));
        return erasedThrough != null && stamp <= erasedThrough;
    }

    /** Returns a run's changes as the erasures leave them, or null if that is as they are. */
    public @Nullable Bytes eraseIn(long partition, long stamp, Bytes changes) {
        if (!mayCover(partition, stamp)) {
            return null;
        }
        ByteWriter out = new ByteWriter(changes.length());
        ChangeFormat change = new ChangeFormat();
        for (ByteReader in = changes.reader(); in.hasRemaining(); ) {
            change.read(in);
            if (change.hasKey() && covers(partition, stamp, change.key())) {
                change.writeErased(out);
            } else {
                out.writeRaw(change.encoded());
            }
        }
        return out.view().equals(changes) ? null : out.view();
    }

    /** Does the same for a piece, which keeps its runs and their numbers. */
    public @Nullable Piece eraseIn(Piece piece) {
        if (!mayCoverSomeOf(piece)) {
            return null;
        }
        Piece.Builder index = new Piece.Builder(piece.index().length());
        ByteWriter body = new ByteWriter(piece.rawBytes());
        boolean isChanged = false;
        for (Run run : Piece.runsOf(List.of(piece))) {
            Bytes erased = eraseIn(run.partition(), run.stamp(), run.changes());
            Bytes changes = erased == null ? run.changes() : erased;
            isChanged |= erased != null;
            index.add(run.stamp(), run.partition(), run.firstSequence(), run.count(), changes.length());
            body.writeRaw(changes);
        }
        if (!isChanged) {
            return null;
        }
        Piece plain = index.buildInPlaceOf(piece, body.view());
        return piece.isCompressed() ? plain.compressed() : plain;
    }

    /** Returns pieces as the erasures leave them. It takes those up to a stamp to be so already. */
    public List<Piece> applyTo(List<Piece> pieces, long erasedThrough) {
        return all.isEmpty()
                ? pieces
                : pieces.stream()
                        .map(piece -> piece.stamp() <= erasedThrough
                                ? piece
                                : Objects.requireNonNullElse(eraseIn(piece), piece))
                        .toList();
    }
}
