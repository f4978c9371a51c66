package braid.topic;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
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
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Remembers by which hash a pinned table's keys are placed, in a register of its first partition's shard. The first hash that
 * a producer shows holds until its last records have passed retention. Another is taken beside it only from a producer that
 * was writing before then, with too few keys to show it.
 */
final class Partitioners {
    private static final String KEYS = "partitioner/";

    /** Frontends ask again about as often, while their producers write. */
    private static final long RENEW_MILLIS = 10_000;

    private static final int MOST_STANDING = 64;

    private record Use(Partitioner partitioner, long shownMillis, long renewedMillis) {}

    /** A client whose few keys fitted a hash before any other was shown. */
    private record Standing(long client, Partitioner partitioner, long renewedMillis) {
        boolean made(NotePartitioner note) {
            return client == note.client() && partitioner == note.partitioner();
        }
    }

    private record Stored(List<Use> uses, List<Standing> standing) {}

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
                            shard,
                            feed.identity(),
                            proposal.partitioner(),
                            proposal.standingMillis(),
                            proposal.client()));
        });
    }

    private static CompletableFuture<PartitionerInUse> note(Shard shard, NotePartitioner note, long retentionMillis) {
        String key = KEYS + Long.toString(note.table(), 36);
        Register known = shard.registers().get(key);
        long now = Stamps.toMillis(shard.nextStamp());
        Stored before = storedIn(known);
        Stored after = after(before, note, now, retentionMillis);
        if (after.equals(before)) {
            return completedFuture(answer(before.uses, note));
        }
        Put put = new Put(key, known == null ? Put.ABSENT : known.stamp(), Records.encode(Stored.class, after));
        return shard.update(List.of(put))
                .thenApply(stamp -> answer(after.uses, note))
                .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.CONFLICT)
                        ? Futures.refused(ErrorCode.BUSY, "Another producer's partitioner was noted meanwhile.")
                        : CompletableFuture.failedFuture(failure));
    }

    private static Stored after(Stored before, NotePartitioner note, long now, long retentionMillis) {
        LongPredicate hasEnded = renewed -> now - renewed - 2 * RENEW_MILLIS >= retentionMillis;
        List<Use> uses = new ArrayList<>(before.uses);
        List<Standing> standing = new ArrayList<>(before.standing);
        uses.removeIf(use -> hasEnded.test(use.renewedMillis));
        standing.removeIf(each -> hasEnded.test(each.renewedMillis));
        Use own = find(uses, note.partitioner()).orElse(null);
        Standing stood =
                standing.stream().filter(each -> each.made(note)).findFirst().orElse(null);
        boolean cameFirst = stood != null
                || uses.stream().allMatch(use -> note.standingMillis() > Math.max(0, now - use.shownMillis));
        if (note.standingMillis() > 0) {
            if (stood == null ? cameFirst : now - stood.renewedMillis >= RENEW_MILLIS) {
                standing.remove(stood);
                standing.add(0, new Standing(note.client(), note.partitioner(), now));
            }
        } else if (own == null ? cameFirst : now - own.renewedMillis >= RENEW_MILLIS) {
            uses.remove(own);
            uses.add(new Use(note.partitioner(), own == null ? now : own.shownMillis, now));
        }
        return new Stored(uses, standing.stream().limit(MOST_STANDING).toList());
    }

    private static PartitionerInUse answer(List<Use> uses, NotePartitioner note) {
        return new PartitionerInUse(
                uses.isEmpty() || find(uses, note.partitioner()).isPresent()
                        ? note.partitioner()
                        : uses.get(0).partitioner);
    }

    private static Optional<Use> find(List<Use> uses, Partitioner partitioner) {
        return uses.stream().filter(use -> use.partitioner == partitioner).findFirst();
    }

    private static Stored storedIn(@Nullable Register register) {
        return register == null
                ? new Stored(List.of(), List.of())
                : Records.decode(Stored.class, requireNonNull(register.value()));
    }
}
