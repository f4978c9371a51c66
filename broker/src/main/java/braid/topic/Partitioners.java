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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Remembers by which hash a pinned table's keys are placed, in a register of its first partition's shard. The first hash that
 * a producer shows holds until its last records have passed retention. Another is taken beside it only from a producer that
 * was writing before then, with too few keys to show it.
 */
final class Partitioners {
    private static final String KEYS = "partitioner/";

    /** Frontends ask again about as often, while their producers write. */
    private static final long RENEW_MILLIS = 10_000;

    private record Use(Partitioner partitioner, long shownMillis, long renewedMillis) {}

    private record Stored(List<Use> uses) {}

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
            return context.leaders()
                    .call(new NotePartitioner(
                            shard, feed.identity(), proposal.partitioner(), proposal.standingMillis()));
        });
    }

    private static CompletableFuture<PartitionerInUse> note(Shard shard, NotePartitioner note, long retentionMillis) {
        String key = KEYS + Long.toString(note.table(), 36);
        Register known = shard.registers().get(key);
        long now = Stamps.toMillis(shard.nextStamp());
        List<Use> uses = new ArrayList<>(known == null ? List.of() : usesIn(known));
        uses.removeIf(use -> now - use.renewedMillis - 2 * RENEW_MILLIS >= retentionMillis);
        Use own = find(uses, note.partitioner()).orElse(null);
        boolean cameFirst = uses.stream().allMatch(use -> note.standingMillis() > Math.max(0, now - use.shownMillis));
        if (own == null ? !cameFirst : now - own.renewedMillis < RENEW_MILLIS) {
            return completedFuture(answer(uses, note));
        }
        uses.remove(own);
        uses.add(new Use(note.partitioner(), own == null ? now : own.shownMillis, now));
        Put put = new Put(
                key, known == null ? Put.KEEP_FIRST : known.stamp(), Records.encode(Stored.class, new Stored(uses)));
        return shard.update(List.of(put))
                .thenApply(
                        stamp -> answer(usesIn(requireNonNull(shard.registers().get(key))), note));
    }

    private static PartitionerInUse answer(List<Use> uses, NotePartitioner note) {
        return new PartitionerInUse(find(uses, note.partitioner()).orElse(uses.get(0)).partitioner);
    }

    private static Optional<Use> find(List<Use> uses, Partitioner partitioner) {
        return uses.stream().filter(use -> use.partitioner == partitioner).findFirst();
    }

    private static List<Use> usesIn(Register register) {
        return Records.decode(Stored.class, requireNonNull(register.value())).uses;
    }
}
