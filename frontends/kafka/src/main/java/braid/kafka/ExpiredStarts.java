package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.Numbering;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;

/** A group that may skip expired records is told that it has no offset there, and so follows its {@code auto.offset.reset}. */
final class ExpiredStarts {
    private ExpiredStarts() {}

    /** A tool that lists all of a group's offsets still sees them. Whoever is left with an expired one gets the fetch's error. */
    static CompletableFuture<OffsetFetchResponseTopic> forgetIfAllowed(
            Call<OffsetFetchRequestData> call, OffsetFetchResponseTopic topic) {
        if (call.request().topics() == null) {
            return completedFuture(topic);
        }
        Caller caller = call.caller();
        CompletableFuture<?> checked = caller.topic(topic.name())
                .thenCompose(feed -> caller.resetsOnExpiry(feed, call.request().groupId())
                        .thenCompose(resets -> Futures.all(topic.partitions().stream()
                                .filter(start -> resets && start.committedOffset() >= 0)
                                .map(start -> forgetIfExpired(caller, feed, start))
                                .toList())));
        return KafkaErrors.orElse(checked.thenApply(done -> topic), unknown -> topic);
    }

    private static CompletableFuture<Void> forgetIfExpired(
            Caller caller, Feed feed, OffsetFetchResponsePartition start) {
        int partition = start.partitionIndex();
        return caller.outages
                .either(feed, partition, () -> caller.offset(feed, partition, Goal.EARLIEST, 0), Outages::refusal)
                .thenAccept(first -> {
                    if (Numbering.of(first).positionOf(start.committedOffset()) < first.changes()) {
                        start.setCommittedOffset(StartOffsets.NO_OFFSET);
                    }
                });
    }
}
