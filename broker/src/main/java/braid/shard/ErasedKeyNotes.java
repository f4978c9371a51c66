package braid.shard;

import braid.link.Futures;
import braid.model.ErasedKey;
import braid.model.ErasedKeys;
import braid.model.ErrorCode;
import braid.wire.Records;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The registers by which a shard's log has its erasures. There is one for each key. Successors need none: they get no erased value. */
public final class ErasedKeyNotes {
    public static final String PREFIX = "erased/";

    private ErasedKeyNotes() {}

    /** Returns the erasures in some registers, which are those of the entry with a stamp. */
    public static ErasedKeys in(Registers registers, long stamp) {
        return new ErasedKeys(
                registers.under(PREFIX).stream()
                        .map(register -> new ErasedKeys.Noted(decode(register), register.stamp()))
                        .toList(),
                stamp);
    }

    /** Logs an erasure, unless one that reaches as far is there, and returns the stamp of the entry that has it. */
    public static CompletableFuture<Long> note(Shard shard, ErasedKey key) {
        Registers.Register present = shard.registers().get(keyOf(key));
        if (present != null && decode(present).through() >= key.through()) {
            return CompletableFuture.completedFuture(present.stamp());
        }
        return shard.update(List.of(new Registers.Put(
                        keyOf(key),
                        present == null ? Registers.Put.ABSENT : present.stamp(),
                        Records.encode(ErasedKey.class, key))))
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CONFLICT)
                        ? Futures.refused(
                                ErrorCode.BUSY, "Shard " + shard.id() + " is noting another erasure of the key.")
                        : CompletableFuture.failedFuture(error));
    }

    public static Registers.Put toRemove(ErasedKeys.Noted noted) {
        return new Registers.Put(keyOf(noted.key()), noted.stamp(), null);
    }

    private static String keyOf(ErasedKey key) {
        return PREFIX + key.digest().nameIn(key.table());
    }

    private static ErasedKey decode(Registers.Register register) {
        return Records.decode(ErasedKey.class, Objects.requireNonNull(register.value()));
    }
}
