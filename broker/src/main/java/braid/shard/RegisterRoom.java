package braid.shard;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.shard.session.WriterMarks;
import braid.wire.Bytes;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Counts a shard's registers in stored bytes. Each kind has a quota, so that none can take the room of another. */
public final class RegisterRoom {
    /** How far an update may fill the registers. It is in the log, since every replica and every replay must judge alike. */
    public enum Limit {
        /** That of logs up to release 0.6.0, and so the first: 6 MiB for all kinds together, with keys counted in characters. */
        SHARED,
        QUOTA,
        /** Half as much again. */
        RESERVE,
        /** Nearly all that a checkpoint can hold, since the catalog's has nothing else. */
        CATALOG
    }

    enum Kind {
        GROUPS(6, 0, "records about groups. Drop some that are not needed"),
        /** Above what the intakes' own limits on marks and rounds come to. */
        PRODUCERS(16, 0, "records about Kafka producers"),
        TRIM_NOTES(6, 16, "notes about trimmed feeds. Drop feeds that are not needed"),
        WRITER_STATES(16, 16, "named writers' states. Drop some that are not needed"),
        /** Above what the limit on names comes to. */
        WRITERS(4, 0, "records about named writers"),
        ERASURES(4, 16, "erasures. Each is kept until retention has passed it"),
        /** The catalog, or in other shards fences and small notes. */
        CLUSTER(8, 0, "records about feeds and nodes. Drop feeds that are not needed");

        final long mebibytes;

        /** What {@link RegisterHeap} divides the heap by, or 0. */
        final int partOfHeap;

        final String description;

        Kind(long mebibytes, int partOfHeap, String description) {
            this.partOfHeap = partOfHeap;
            this.mebibytes = mebibytes;
            this.description = description;
        }

        static Kind of(String key) {
            if (key.startsWith("group/")) {
                return GROUPS;
            } else if (key.startsWith("intake/") || key.startsWith("pinned/") || key.startsWith("offsets/")) {
                return PRODUCERS;
            } else if (key.startsWith(ErasedKeyNotes.PREFIX)) {
                return ERASURES;
            } else if (key.startsWith(WriterMarks.PREFIX)) {
                return key.startsWith(WriterMarks.CHECKPOINTS) ? WRITER_STATES : WRITERS;
            }
            return key.startsWith("trimmed/") ? TRIM_NOTES : CLUSTER;
        }
    }

    private static final long SHARED_BYTES = 6 << 20;
    private static final long CATALOG_BYTES = 15 << 20;

    /** For a register's stamp and lengths. */
    public static final int OVERHEAD_BYTES = 16;

    private final Map<Kind, Integer> counts = new EnumMap<>(Kind.class);
    private final Map<Kind, Long> bytes = new EnumMap<>(Kind.class);
    private long sharedBytes;

    /** Returns how many registers are about Kafka producers. */
    int ofProducers() {
        return counts.getOrDefault(Kind.PRODUCERS, 0);
    }

    /** Returns about what one copy of a kind's registers takes in the heap. */
    long weightOf(Kind kind) {
        return bytes.getOrDefault(kind, 0L) + (long) counts.getOrDefault(kind, 0) * RegisterHeap.BYTES_OF_EACH;
    }

    static long weightOf(String key, @Nullable Bytes value) {
        return value == null ? 0 : key.length() + sizeOf(value) + RegisterHeap.BYTES_OF_EACH;
    }

    /** Returns how many bytes of groups a shard takes. */
    public static long quotaOfGroups() {
        return Kind.GROUPS.mebibytes << 20;
    }

    /** Counts a change of one register. Null stands for none. */
    void replace(String key, @Nullable Bytes before, @Nullable Bytes after) {
        int keys = (after == null ? 0 : 1) - (before == null ? 0 : 1);
        long values = sizeOf(after) - sizeOf(before);
        sharedBytes += values + (long) keys * key.length();
        Kind kind = Kind.of(key);
        if (keys != 0) {
            counts.merge(kind, keys, Integer::sum);
        }
        bytes.merge(
                kind,
                keys == 0 ? values : values + (long) keys * Bytes.utf8(key).length(),
                Long::sum);
    }

    /** Returns why this much more does not fit, or null if it does. */
    @Nullable
    BraidException refusalOf(RegisterRoom growth, Limit limit) {
        if (limit == Limit.SHARED) {
            return growth.sharedBytes > 0 && sharedBytes + growth.sharedBytes > SHARED_BYTES ? full(Kind.GROUPS) : null;
        }
        for (Map.Entry<Kind, Long> more : growth.bytes.entrySet()) {
            Kind kind = more.getKey();
            long most = limit == Limit.CATALOG
                    ? CATALOG_BYTES
                    : (kind.mebibytes << 20) * (limit == Limit.RESERVE ? 3 : 2) / 2;
            if (more.getValue() > 0 && bytes.getOrDefault(kind, 0L) + more.getValue() > most) {
                return full(kind);
            }
        }
        return null;
    }

    private static BraidException full(Kind kind) {
        return new BraidException(
                ErrorCode.TOO_LARGE, "A shard keeps at most %d MiB of %s.".formatted(kind.mebibytes, kind.description));
    }

    private static long sizeOf(@Nullable Bytes value) {
        return value == null ? 0 : value.length() + OVERHEAD_BYTES;
    }
}
