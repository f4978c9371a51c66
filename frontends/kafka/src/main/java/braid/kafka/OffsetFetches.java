package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Answers the versions of OffsetFetch that name several groups, and topics by their ids, by way of the one that {@link Commits} knows. */
final class OffsetFetches {
    private OffsetFetches() {}

    static CompletableFuture<OffsetFetchResponseData> start(Call<OffsetFetchRequestData> call) {
        if (call.version() < 8) {
            return Commits.fetch(call);
        }
        List<OffsetFetchRequestGroup> groups = call.request().groups();
        call.requireFew(groups);
        call.requireFew(
                groups.stream().flatMap(group -> topicsOf(group).stream()).toList(),
                OffsetFetchRequestTopics::partitionIndexes);
        return Futures.all(groups.stream().map(group -> fetch(call, group)).toList())
                .thenApply(new OffsetFetchResponseData()::setGroups);
    }

    private static CompletableFuture<OffsetFetchResponseGroup> fetch(Call<?> call, OffsetFetchRequestGroup group) {
        Map<String, Uuid> ids = new HashMap<>();
        return Futures.all(topicsOf(group).stream()
                        .map(topic -> (hasIds(call)
                                        ? TopicIds.nameOf(call.caller(), topic.topicId())
                                        : completedFuture(topic.name()))
                                .thenApply(name -> {
                                    ids.put(name, topic.topicId());
                                    return new OffsetFetchRequestTopic()
                                            .setName(name)
                                            .setPartitionIndexes(topic.partitionIndexes());
                                }))
                        .toList())
                .thenCompose(named -> Commits.fetch(call.with(new OffsetFetchRequestData()
                        .setGroupId(group.groupId())
                        .setTopics(group.topics() == null ? null : named))))
                .thenCompose(reply -> Futures.all(reply.topics().stream()
                                .map(topic -> convert(call, topic, ids.get(topic.name())))
                                .toList())
                        .thenApply(topics -> new OffsetFetchResponseGroup()
                                .setGroupId(group.groupId())
                                .setErrorCode(reply.errorCode())
                                .setTopics(topics.stream()
                                        .flatMap(Optional::stream)
                                        .toList())));
    }

    /** An answer by ids leaves out the offsets of dropped topics, unless it was asked for them. */
    private static CompletableFuture<Optional<OffsetFetchResponseTopics>> convert(
            Call<?> call, OffsetFetchResponseTopic old, @Nullable Uuid askedId) {
        OffsetFetchResponseTopics topic = new OffsetFetchResponseTopics().setName(old.name());
        boolean isUnknown = hasIds(call) && TopicIds.idIn(old.name()) != null;
        old.partitions()
                .forEach(partition -> topic.partitions()
                        .add(new OffsetFetchResponsePartitions()
                                .setPartitionIndex(partition.partitionIndex())
                                .setCommittedOffset(partition.committedOffset())
                                .setMetadata(partition.metadata())
                                .setErrorCode(
                                        isUnknown && partition.errorCode() == Errors.NONE.code()
                                                ? Errors.UNKNOWN_TOPIC_ID.code()
                                                : partition.errorCode())));
        if (!hasIds(call) || askedId != null) {
            return completedFuture(Optional.of(askedId == null ? topic : topic.setTopicId(askedId)));
        }
        return KafkaErrors.orElse(
                call.caller().topic(old.name()).thenApply(feed -> Optional.of(topic.setTopicId(TopicIds.of(feed)))),
                why -> {
                    if (why.isRetryable()) {
                        throw why;
                    }
                    return Optional.empty();
                });
    }

    private static boolean hasIds(Call<?> call) {
        return call.version() >= 10;
    }

    private static List<OffsetFetchRequestTopics> topicsOf(OffsetFetchRequestGroup group) {
        return Objects.requireNonNullElse(group.topics(), List.of());
    }
}
