package braid.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;

import braid.kafka.KafkaErrors;
import braid.kafka.Outages;
import braid.kafka.connection.Call;
import braid.kafka.group.SkipGuard;
import braid.link.Futures;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.Numbering;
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
public final class Seeks {
    private Seeks() {}

    public static CompletableFuture<ListOffsetsResponseData> listOffsets(Call<ListOffsetsRequestData> call) {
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
        CompletableFuture<ListOffsetsPartitionResponse> answer = time < ListOffsetsRequest.MAX_TIMESTAMP
                ? completedFuture(refusal(Errors.UNSUPPORTED_VERSION))
                : call.caller()
                        .topic(topic, stream)
                        .thenCompose(feed -> call.caller()
                                .outages
                                .either(feed, stream, () -> find(call, feed, stream, time), Outages::refusal));
        return KafkaErrors.orElse(answer, why -> {
                    if (!why.isRetryable()) {
                        call.complain("cannot seek in " + topic + "-" + stream + ": " + why.getMessage());
                    }
                    return refusal(KafkaErrors.ofReading(why));
                })
                .thenApply(found -> found.setPartitionIndex(stream));
    }

    private static CompletableFuture<ListOffsetsPartitionResponse> find(
            Call<?> call, Feed feed, int stream, long time) {
        if (time == ListOffsetsRequest.MAX_TIMESTAMP) {
            return TimeSearch.findGreatest(call, feed, stream);
        }
        return time >= 0 ? TimeSearch.find(call, feed, stream, time) : atEdge(call, feed, stream, time);
    }

    private static CompletableFuture<ListOffsetsPartitionResponse> atEdge(
            Call<?> call, Feed feed, int stream, long which) {
        long reader = which == EARLIEST_TIMESTAMP && SkipGuard.isNeededFor(call) ? SkipGuard.readerOf(call) : 0;
        if (reader != 0) {
            call.context().interruptDeliveries(call.client(), feed, stream);
        }
        return call.caller()
                .offset(feed, stream, which == LATEST_TIMESTAMP ? Goal.LATEST : Goal.EARLIEST, reader)
                .thenCompose(edge -> which == EARLIEST_TIMESTAMP
                                && edge.changes() > 0
                                && !call.context().isCompacting(feed)
                        ? StateInTopics.requireNoneIn(feed, call).thenApply(none -> edge)
                        : completedFuture(edge))
                .thenCompose(edge -> {
                    if (edge.passesOverChanges()) {
                        call.complain("cannot read %s-%d from its beginning: %s"
                                .formatted(feed.name(), stream, edge.whyNoBeginning()));
                        return completedFuture(edge.beginning());
                    }
                    return which == EARLIEST_TIMESTAMP
                                    && edge.changes() == 0
                                    && Numbering.of(edge).offsetAfter(0) > 0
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
                .thenApply(end -> end.changes() == 0 ? 0 : Numbering.of(end).offsetAfter(0));
    }

    private static ListOffsetsPartitionResponse refusal(Errors error) {
        return new ListOffsetsPartitionResponse().setErrorCode(error.code());
    }
}
