package braid.topic;

import static java.util.Objects.requireNonNull;

import braid.model.Partitioner;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.topic.broker.TopicProtocol.PartitionersInUse;
import braid.topic.broker.TopicProtocol.ReadPartitioners;
import braid.wire.Records;
import java.util.List;

/** Reads the hashes of a pinned table where releases up to 0.6.1 kept them: in a register of its first partition's shard. */
final class Partitioners {
    /** A use could go on for so long after its last renewal. */
    private static final long UNRENEWED_MILLIS = 20_000;

    private record Use(Partitioner partitioner, long shownMillis, long renewedMillis) {}

    private record Standing(long client, Partitioner partitioner, long renewedMillis) {}

    private record Stored(List<Use> uses, List<Standing> standing) {}

    private Partitioners() {}

    static void serve(NodeContext context, Shards shards) {
        shards.serve(
                ReadPartitioners.class,
                (shard, read) -> shard.closeForRecord()
                        .thenApply(stamp -> inUse(
                                shard,
                                read.table(),
                                Stamps.toMillis(stamp) - context.catalog().retentionMillis())));
    }

    private static PartitionersInUse inUse(Shard shard, long table, long keptSinceMillis) {
        Register register = shard.registers().get("partitioner/" + Long.toString(table, 36));
        List<Use> uses =
                register == null ? List.of() : Records.decode(Stored.class, requireNonNull(register.value())).uses;
        return new PartitionersInUse(uses.stream()
                .filter(use -> use.renewedMillis + UNRENEWED_MILLIS > keptSinceMillis)
                .map(Use::partitioner)
                .toList());
    }
}
