package braid.shard;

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

    private final NavigableMap<String, Register> byKey = new TreeMap<>();

    Registers(List<Register> saved) {
        saved.forEach(register -> byKey.put(register.key, register));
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

    /** Returns the key of a register that is not as a put expects, or null if all are. */
    @Nullable
    String conflictOf(List<Put> puts) {
        for (Put put : puts) {
            Register now = byKey.get(put.key);
            if (put.expected >= Put.ABSENT && put.expected != (now == null ? Put.ABSENT : now.stamp)) {
                return put.key;
            }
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
            Register register = new Register(put.key, stamp, put.value == null ? null : Bytes.of(put.value.copy()));
            byKey.compute(put.key, (key, old) -> put.value == null ? null : register);
            changed.add(register);
        }
        return changed;
    }
}
