package braid.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.kafka.KafkaErrors;
import braid.kafka.Outages;
import braid.kafka.connection.Call;
import braid.model.Feed;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.KafkaChecks.History;
import braid.protocol.KafkaChecks.PeekHistory;
import braid.protocol.KafkaChecks.StampBarrier;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.jspecify.annotations.Nullable;

/**
 * Checks those offsets of one commit whose shards have no leader. One that nothing vouches for must wait for them. Were it stored, no
 * later check could tell whether its records came before the commit or after.
 */
final class OutageCommit {
    private final Call<OffsetCommitRequestData> call;
    private @Nullable CompletableFuture<StoredGroup> group;

    OutageCommit(Call<OffsetCommitRequestData> call) {
        this.call = call;
    }

    /** Passes an offset that the group, a surviving replica or the client's own fetches have reached. */
    CompletableFuture<Long> requireReached(Feed feed, int partition, long offset) {
        if (offset < 0) {
            return Outages.refusal();
        }
        return stored(feed, partition)
                .thenCompose(end -> offset <= end ? completedFuture(end) : survivorsEnd(feed, partition))
                .thenCompose(end -> offset <= end
                        ? completedFuture(end)
                        : call.delivered(feed, partition).thenApply(sent -> Math.max(sent.to(), sent.witnessed())))
                .thenCompose(end -> offset <= end ? completedFuture(offset) : Outages.refusal());
    }

    private CompletableFuture<Long> stored(Feed feed, int partition) {
        if (group == null) {
            group = call.broker()
                    .coordinator
                    .find(call.broker(), call.caller(), call.request().groupId());
        }
        return group.thenApply(stored -> stored.offsetIn(new TopicPartition(feed.name(), partition))
                .filter(last -> last.identity() == feed.identity() && last.wasReached())
                .map(KafkaOffset::offset)
                .orElse(0L));
    }

    private CompletableFuture<Long> survivorsEnd(Feed feed, int partition) {
        return KafkaErrors.orElse(
                call.caller()
                        .client
                        .call(new PeekHistory(feed.id(), partition, StampBarrier.NONE))
                        .thenApply(History::endOffset),
                silence -> 0L);
    }
}
