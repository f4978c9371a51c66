package braid.shard;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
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

    private final NavigableMap<String, Register> byKey = new TreeMap<>();
    private long bytes;

    Registers(List<Register> saved) {
        saved.forEach(register -> set(withOwnValue(register.key, register.stamp, register.value)));
    }

    public @Nullable Register get(String key) {
        return byKey.get(key);
    }

    /** Returns the registers whose keys start with a prefix, in order of key. */
    public List<Register> under(String prefix) {
        return byKey.tailMap(prefix).values().stream()
                .takeWhile(register -> register.key.startsWith(prefix))
                .toList();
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
        if (growth > 0 && bytes + growth > MAX_BYTES) {
            return new BraidException(
                    ErrorCode.TOO_LARGE,
                    "A shard keeps at most " + (MAX_BYTES >> 20)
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
        bytes += sizeOf(register.key, register.value) - (old == null ? 0 : sizeOf(old.key, old.value));
    }

    private static int sizeOf(String key, @Nullable Bytes value) {
        return value == null ? 0 : key.length() + value.length() + 16;
    }
}
