package braid.topic;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.protocol.KafkaChecks.Partitioner;
import braid.protocol.KafkaChecks.PartitionerInUse;
import braid.protocol.KafkaChecks.ProposePartitioner;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.topic.TopicProtocol.NotePartitioner;
import braid.wire.Records;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Remembers by which hash a pinned table's keys are placed, in a register of its first partition's shard. The first hash that
 * a producer shows holds until its last records have passed retention.
 */
final class Partitioners {
    private static final String KEYS = "partitioner/";

    /** Frontends ask again about as often, while their producers write. */
    private static final long RENEW_MILLIS = 10_000;

    private record Stored(Partitioner partitioner) {}

    private Partitioners() {}

    static void serve(NodeContext context, Shards shards) {
        shards.serve(
                NotePartitioner.class,
                (shard, note) -> note(shard, note, context.catalog().retentionMillis()));
        context.dispatcher().serve(ProposePartitioner.class, (link, proposal) -> {
            Feed feed = context.catalog().tables().get(proposal.table());
            if (feed == null) {
                throw new BraidException(
                        ErrorCode.UNAVAILABLE, "This node has not heard of table " + proposal.table() + " yet.");
            }
            int shard = feed.tables().get(0).shardOf(0);
            return context.leaders().call(new NotePartitioner(shard, feed.identity(), proposal.partitioner()));
        });
    }

    private static CompletableFuture<PartitionerInUse> note(Shard shard, NotePartitioner note, long retentionMillis) {
        String key = KEYS + Long.toString(note.table(), 36);
        Register known = shard.registers().get(key);
        if (known != null) {
            long age = Stamps.toMillis(shard.nextStamp()) - Stamps.toMillis(known.stamp());
            boolean isSame = inUse(known).partitioner() == note.partitioner();
            if (isSame ? age < RENEW_MILLIS : age - 2 * RENEW_MILLIS < retentionMillis) {
                return completedFuture(inUse(known));
            }
        }
        Put put = new Put(
                key,
                known == null ? Put.KEEP_FIRST : known.stamp(),
                Records.encode(Stored.class, new Stored(note.partitioner())));
        return shard.update(List.of(put))
                .thenApply(stamp -> inUse(requireNonNull(shard.registers().get(key))));
    }

    private static PartitionerInUse inUse(Register register) {
        return new PartitionerInUse(Records.decode(Stored.class, requireNonNull(register.value())).partitioner);
    }
}
