package braid.shard;

import braid.link.Versions;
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

    private final NavigableMap<String, Register> byKey = new TreeMap<>();
    private final RegisterRoom room = new RegisterRoom();
    private int version = Versions.FIRST;

    public Registers(List<Register> saved) {
        saved.forEach(register -> set(
                staysInCheckpoint(register) ? register : withOwnValue(register.key, register.stamp, register.value)));
    }

    /** A replica holds its last checkpoint anyway, and a large state is not worth a second copy. */
    static boolean staysInCheckpoint(Register register) {
        return register.value != null
                && register.value.length() > RegisterHeap.SMALL_STATE_BYTES
                && RegisterRoom.Kind.of(register.key) == RegisterRoom.Kind.WRITER_STATES;
    }

    /** Takes the values that have not changed since from a new checkpoint, so that the last one can go. */
    void moveInto(List<Register> checkpointed) {
        checkpointed.forEach(
                saved -> byKey.computeIfPresent(saved.key, (key, now) -> now.stamp == saved.stamp ? saved : now));
    }

    public @Nullable Register get(String key) {
        return byKey.get(key);
    }

    /** Returns the registers whose keys start with a prefix, in order of key. */
    public List<Register> under(String prefix) {
        List<Register> found = new ArrayList<>();
        // A stream would first count the whole tail.
        for (Register register : byKey.tailMap(prefix).values()) {
            if (!register.key.startsWith(prefix)) {
                break;
            }
            found.add(register);
        }
        return found;
    }

    /** Returns the cluster version that the log has adopted. It changes at one entry on all replicas, so what they must do alike goes by it. */
    public int version() {
        return version;
    }

    /** Returns why puts cannot be applied within their quotas, or null if they can. */
    public @Nullable BraidException refusalOf(List<Put> puts) {
        return refusalOf(new Command.Update(puts, RegisterRoom.Limit.QUOTA));
    }

    /** Returns why an update cannot be applied, or null if it can. */
    public @Nullable BraidException refusalOf(Command.Update update) {
        RegisterRoom growth = new RegisterRoom();
        for (Put put : update.puts()) {
            Register now = byKey.get(put.key);
            if (put.expected >= Put.ABSENT && put.expected != (now == null ? Put.ABSENT : now.stamp)) {
                return new BraidException(ErrorCode.CONFLICT, "Register " + put.key + " has changed.");
            }
            growth.replace(put.key, now == null ? null : now.value, put.value);
        }
        return room.refusalOf(growth, update.limit());
    }

    /** Applies puts, and returns what changed. */
    public List<Register> apply(long stamp, List<Put> puts) {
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
        room.replace(register.key, old == null ? null : old.value, register.value);
        if (register.key.startsWith(LogVersion.PREFIX)) {
            version = LogVersion.highestIn(under(LogVersion.PREFIX));
        }
    }

    long weightOf(RegisterRoom.Kind kind) {
        return room.weightOf(kind);
    }

    public int ofProducers() {
        return room.ofProducers();
    }
}
