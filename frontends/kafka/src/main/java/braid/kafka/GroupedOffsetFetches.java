package braid.kafka;

import braid.link.Futures;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;

/** Answers the versions of OffsetFetch that name several groups, by asking {@link OffsetFetches} about each. */
final class GroupedOffsetFetches {
    private static final int FIRST_VERSION = 8;

    private GroupedOffsetFetches() {}

    static CompletableFuture<OffsetFetchResponseData> fetch(Call<OffsetFetchRequestData> call) {
        if (call.version() < FIRST_VERSION) {
            return OffsetFetches.fetch(call);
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
        List<OffsetFetchRequestTopic> topics = topicsOf(group).stream()
                .map(topic -> new OffsetFetchRequestTopic()
                        .setName(topic.name())
                        .setPartitionIndexes(topic.partitionIndexes()))
                .toList();
        OffsetFetchRequestData single = new OffsetFetchRequestData()
                .setGroupId(group.groupId())
                .setTopics(group.topics() == null ? null : topics);
        return OffsetFetches.fetch(call.with(single))
                .thenApply(reply -> new OffsetFetchResponseGroup()
                        .setGroupId(group.groupId())
                        .setErrorCode(reply.errorCode())
                        .setTopics(reply.topics().stream()
                                .map(GroupedOffsetFetches::converted)
                                .toList()));
    }

    private static OffsetFetchResponseTopics converted(OffsetFetchResponseTopic topic) {
        return new OffsetFetchResponseTopics()
                .setName(topic.name())
                .setPartitions(topic.partitions().stream()
                        .map(partition -> new OffsetFetchResponsePartitions()
                                .setPartitionIndex(partition.partitionIndex())
                                .setCommittedOffset(partition.committedOffset())
                                .setMetadata(partition.metadata())
                                .setErrorCode(partition.errorCode()))
                        .toList());
    }

    private static List<OffsetFetchRequestTopics> topicsOf(OffsetFetchRequestGroup group) {
        return Objects.requireNonNullElse(group.topics(), List.of());
    }
}
