package braid.retention;

import static java.util.Objects.requireNonNull;

import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.wire.Records;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A trimmed shard's record of the size limit, by which any later leader knows which trims say nothing of the present one.
 *
 * @param bytes 0 if none is on record
 * @param trimmedBeforeRaise the stamp through which the shard had been trimmed when the limit was last raised
 */
public record LastSizeLimit(long bytes, long trimmedBeforeRaise) {
    private static final String KEY = "size-limit";

    public static LastSizeLimit of(Shard shard) {
        return in(shard.registers().get(KEY));
    }

    /** On a shard's leader: tries once to bring the record up to date, unless that is under way. */
    static void follow(Shard shard, long bytes) {
        LastSizeLimit last = of(shard);
        long trimmed = shard.logs().history().trims().highest();
        if (trimmed == 0
                || last.bytes == bytes
                || shard.loggedRegisters(KEY).stream().anyMatch(logged -> in(logged).bytes == bytes)) {
            return;
        }
        LastSizeLimit next =
                new LastSizeLimit(bytes, last.bytes > 0 && bytes > last.bytes ? trimmed : last.trimmedBeforeRaise);
        var unused = shard.update(List.of(new Put(KEY, Put.ANY, Records.encode(LastSizeLimit.class, next))));
    }

    private static LastSizeLimit in(@Nullable Register register) {
        return register == null
                ? new LastSizeLimit(0, 0)
                : Records.decode(LastSizeLimit.class, requireNonNull(register.value()));
    }
}
