package braid.shard;

import braid.catalog.Catalog;
import braid.link.Versions;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A shard's small replicated map, for what is not a change: fences, groups, and in one shard the catalog. */
public final class Registers {
    /** A value, and the stamp of the entry that set it. A listener sees a removal as a null value. */
    public record Register(String key, long stamp, @Nullable Bytes value) {}

    /**
     * Sets a register, or with a null value removes it.
     *
     * @param expected the stamp that it must have now, {@link #ABSENT}, {@link #ANY} or {@link #KEEP_FIRST}
     */
    public record Put(String key, long expected, @Nullable Bytes value) {
        public static final long ABSENT = Stamps.NONE;
        public static final long ANY = -1;
        /** Leaves a register that exists as it is, and is no conflict. */
        public static final long KEEP_FIRST = -2;
    }

    /** All registers of a shard together, so that they fit in a checkpoint. */
    private static final long MAX_BYTES = 6 << 20;

    /** The catalog's checkpoint has nothing else. */
    public static final long MAX_CATALOG_BYTES = 15 << 20;

    /** What a register takes besides its key and value. */
    public static final int OVERHEAD_BYTES = 16;

    private final Map<String, Register> byKey = new HashMap<>();

    /** Apart from the values, so that setting a register again, as every Kafka batch does, searches no tree. */
    private final NavigableSet<String> keys = new TreeSet<>();

    private final long maxBytes;
    private long bytes;
    private int version = Versions.FIRST;

    Registers(int shard, List<Register> saved) {
        maxBytes = shard == Catalog.SHARD ? MAX_CATALOG_BYTES : MAX_BYTES;
        saved.forEach(register -> set(withOwnValue(register.key, register.stamp, register.value)));
    }

    public @Nullable Register get(String key) {
        return byKey.get(key);
    }

    /** Returns the registers whose keys start with a prefix, in order of key. */
    public List<Register> under(String prefix) {
        return keys.tailSet(prefix).stream()
                .takeWhile(key -> key.startsWith(prefix))
                .map(byKey::get)
                .toList();
    }

    /** Returns the cluster version that the log has adopted. It changes at one entry on all replicas, so what they must do alike goes by it. */
    public int version() {
        return version;
    }

    /** Returns how much of their room the registers take, from 0 to 1. */
    public double shareTaken() {
        return (double) bytes / maxBytes;
    }

    /** Returns why puts cannot be applied, or null if they can. */
    @Nullable
    BraidException refusalOf(List<Put> puts) {
        long growth = 0;
        for (Put put : puts) {
            Register now = byKey.get(put.key);
            if (put.expected >= Put.ABSENT && put.expected != (now == null ? Put.ABSENT : now.stamp)) {
                return new BraidException(ErrorCode.CONFLICT, "Register " + put.key + " has changed.");
            }
            growth += sizeOf(put.key, put.value) - (now == null ? 0 : sizeOf(now.key, now.value));
        }
        if (growth > 0 && bytes + growth > maxBytes) {
            return new BraidException(
                    ErrorCode.TOO_LARGE,
                    "A shard keeps at most " + (maxBytes >> 20)
                            + " MiB of records about groups and feeds. Drop some that are not needed.");
        }
        return null;
    }

    /** Applies puts, and returns what changed. */
    List<Register> apply(long stamp, List<Put> puts) {
        List<Register> changed = new ArrayList<>();
        for (Put put : puts) {
            if (put.expected == Put.KEEP_FIRST && byKey.containsKey(put.key)) {
                continue;
            }
            Register register = withOwnValue(put.key, stamp, put.value);
            set(register);
            changed.add(register);
        }
        return changed;
    }

    /** A register must not keep alive the rest of the entry or the checkpoint that it came in. */
    private static Register withOwnValue(String key, long stamp, @Nullable Bytes value) {
        return new Register(key, stamp, value == null ? null : value.toKeep());
    }

    private void set(Register register) {
        Register old = register.value == null ? byKey.remove(register.key) : byKey.put(register.key, register);
        if (register.value == null) {
            keys.remove(register.key);
        } else if (old == null) {
            keys.add(register.key);
            version = Math.max(version, LogVersion.adoptedBy(register.key));
        }
        bytes += sizeOf(register.key, register.value) - (old == null ? 0 : sizeOf(old.key, old.value));
    }

    private static int sizeOf(String key, @Nullable Bytes value) {
        return value == null ? 0 : key.length() + value.length() + OVERHEAD_BYTES;
    }
}
