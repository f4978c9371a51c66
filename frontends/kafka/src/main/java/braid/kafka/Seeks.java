package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;

import braid.link.Futures;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.Numbering;
import braid.server.FrontendContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Finds the offset at the beginning of a partition, at its end, or at a time. */
final class Seeks {
    private Seeks() {}

    static CompletableFuture<ListOffsetsResponseData> listOffsets(Call<ListOffsetsRequestData> call) {
        call.requireFew(call.request().topics(), ListOffsetsTopic::partitions);
        List<CompletableFuture<ListOffsetsTopicResponse>> topics = new ArrayList<>();
        for (ListOffsetsTopic topic : call.request().topics()) {
            topics.add(Futures.all(topic.partitions().stream()
                            .map(asked -> seek(call, topic.name(), asked))
                            .toList())
                    .thenApply(new ListOffsetsTopicResponse().setName(topic.name())::setPartitions));
        }
        return Futures.all(topics).thenApply(new ListOffsetsResponseData()::setTopics);
    }

    private static CompletableFuture<ListOffsetsPartitionResponse> seek(
            Call<?> call, String topic, ListOffsetsPartition asked) {
        int stream = asked.partitionIndex();
        long time = asked.timestamp();
        CompletableFuture<ListOffsetsPartitionResponse> answer =
                time < ListOffsetsRequest.EARLIEST_PENDING_UPLOAD_TIMESTAMP
                        ? completedFuture(refusal(Errors.UNSUPPORTED_VERSION))
                        : call.caller()
                                .topic(topic, stream)
                                .thenCompose(feed -> call.caller()
                                        .outages
                                        .either(feed, stream, () -> find(call, feed, stream, time), Outages::refusal));
        return KafkaErrors.orElse(
                        answer,
                        why -> refusal(
                                why.isRetryable()
                                        ? KafkaErrors.ofReading(why)
                                        : call.refuseReading("cannot seek in " + topic + "-" + stream, why)))
                .thenApply(found -> found.setPartitionIndex(stream));
    }

    /** All records are local, so none is in remote storage or on its way there. */
    private static CompletableFuture<ListOffsetsPartitionResponse> find(
            Call<?> call, Feed feed, int stream, long time) {
        if (time >= 0) {
            return call.caller()
                    .resetsOnExpiry(feed, "")
                    .thenCompose(resets ->
                            TimeSearch.find(call, feed, stream, resets ? Goal.KEPT_TIMESTAMP : Goal.TIMESTAMP, time));
        } else if (time == ListOffsetsRequest.MAX_TIMESTAMP) {
            return TimeSearch.findGreatest(call, feed, stream);
        } else if (time < ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP) {
            return completedFuture(new ListOffsetsPartitionResponse());
        }
        return atEdge(call, feed, stream, time == LATEST_TIMESTAMP ? time : EARLIEST_TIMESTAMP);
    }

    private static CompletableFuture<ListOffsetsPartitionResponse> atEdge(
            Call<?> call, Feed feed, int stream, long which) {
        long reader = which == EARLIEST_TIMESTAMP && SkipGuard.isNeededFor(call) ? SkipGuard.readerOf(call) : 0;
        return call.caller()
                .offset(feed, stream, which == LATEST_TIMESTAMP ? Goal.LATEST : Goal.EARLIEST, reader)
                .thenCompose(edge -> {
                    FrontendContext context = call.broker().context;
                    if (which == EARLIEST_TIMESTAMP
                            && edge.changes() > 0
                            && context.keepsValues(feed)
                            && !context.isCompacted(feed)) {
                        call.complain(
                                ("begins %s without the latest values that are older than its history. For those, read from snapshot with the library,"
                                                + " HTTP or 'braid tail', or use a topic with cleanup.policy=compact.")
                                        .formatted(feed.name()));
                    }
                    if (edge.stranded() > 0) {
                        call.complain("cannot read %s-%d from its beginning: %s"
                                .formatted(feed.name(), stream, edge.whyStranded()));
                        return completedFuture(edge.beginning());
                    }
                    return which == EARLIEST_TIMESTAMP
                                    && edge.changes() == edge.origin()
                                    && Numbering.of(edge).offsetAfter(edge.origin()) > 0
                                    && !SkipGuard.isNeededFor(call)
                            ? firstOffset(call, feed, stream)
                            : completedFuture(Numbering.of(edge).offsetAt(edge.changes()));
                })
                .thenApply(new ListOffsetsPartitionResponse()::setOffset);
    }

    /**
     * Offset 0 would do for a feed that begins higher too, but clients subtract the beginning from the end. Those that would
     * take their own offset 0 for an expired one get 0 all the same.
     */
    private static CompletableFuture<Long> firstOffset(Call<?> call, Feed feed, int stream) {
        return call.caller()
                .offset(feed, stream, Goal.RECENT, 0)
                .thenApply(end ->
                        end.changes() == end.origin() ? 0 : Numbering.of(end).offsetAfter(end.origin()));
    }

    private static ListOffsetsPartitionResponse refusal(Errors error) {
        return new ListOffsetsPartitionResponse().setErrorCode(error.code());
    }
}
