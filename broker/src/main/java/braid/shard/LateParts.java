package braid.shard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.protocol.WriteProtocol.Batch;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.ShardProtocol.BarParts;
import braid.shard.ShardProtocol.BarredParts;
import braid.wire.Records;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Bars the parts that an intake could not deliver in time, so that it may withdraw their batches. A bar is a register, and holds
 * against any copy that a deposed leader of the intake still sends.
 */
public final class LateParts {
    private static final String KEYS = "barred/";

    private record Bar(long through) {}

    private LateParts() {}

    public static boolean isBarred(Shard shard, Batch batch) {
        return Batch.isPermanent(batch.session())
                && batch.number() <= barIn(shard.registers().get(keyOf(batch.session())));
    }

    static CompletableFuture<BarredParts> bar(Shard shard, OwedParts owed, BarParts parts) {
        long session = Batch.permanentSession(parts.intake());
        Register known = shard.registers().get(keyOf(session));
        long saved = shard.sessions().lastNumberOf(session);
        if (barIn(known) < parts.first() && (saved >= parts.last() || owed.renew(shard, session))) {
            return completedFuture(new BarredParts(saved, barIn(known)));
        }
        long through = Math.max(barIn(known), parts.last());
        Put put = new Put(
                keyOf(session),
                known == null ? Put.ABSENT : known.stamp(),
                Records.encode(Bar.class, new Bar(through)));
        // An entry that was drafted before the bar is applied by the time that the shard is closed.
        return shard.update(List.of(put), RegisterRoom.Limit.RESERVE)
                .thenCompose(barred -> shard.closeForRecord())
                .thenApply(closed -> new BarredParts(shard.sessions().lastNumberOf(session), through));
    }

    private static long barIn(@Nullable Register register) {
        return register == null ? 0 : Records.decode(Bar.class, requireNonNull(register.value())).through;
    }

    private static String keyOf(long session) {
        return KEYS + (session - Batch.permanentSession(0));
    }
}
