package braid.group;

import braid.group.GroupRecord.EpochFloor;
import braid.protocol.GroupProtocol.Kind;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps epochs rising across the drop of a group whose epochs a minimum had raised above its shard's stamps. A register holds the next epoch
 * of each such group, for the last {@value #MOST} of a shard.
 */
final class DroppedEpochs {
    private static final String PREFIX = "epochs/";
    private static final int MOST = 256;

    private DroppedEpochs() {}

    /** Returns a group whose next epoch is above all that were granted under its key. A drop and a join can share one write. */
    static GroupRecord raise(GroupRecord group, @Nullable GroupRecord stored, Shard shard, String key) {
        long now = shard.nextStamp() - 1;
        Register dropped = shard.registers().get(PREFIX + key);
        Bytes value = dropped == null ? null : dropped.value();
        long least = Math.max(
                value == null ? 0 : Records.decode(EpochFloor.class, value).epoch(),
                stored == null ? 0 : stored.epochAt(now));
        return group.kind() == Kind.KAFKA ? group : group.withMinEpoch(least, now);
    }

    /** Returns what must be written with a change of a group, which is nothing unless that loses its minimum. */
    static List<Put> toKeep(@Nullable GroupRecord before, @Nullable GroupRecord after, Shard shard, String key) {
        if (before == null || before.epochFloor() == null || (after != null && after.epochFloor() != null)) {
            return List.of();
        }
        long now = shard.nextStamp();
        List<Put> puts = new ArrayList<>();
        puts.add(new Put(
                PREFIX + key, Put.ANY, Records.encode(EpochFloor.class, new EpochFloor(now, before.epochAt(now)))));
        shard.registers().under(PREFIX).stream()
                .filter(other -> !other.key().equals(PREFIX + key))
                .sorted(Comparator.comparingLong(Register::stamp).reversed())
                .skip(MOST - 1)
                .forEach(old -> puts.add(new Put(old.key(), Put.ANY, null)));
        return puts;
    }
}
