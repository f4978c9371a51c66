package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.Admin;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.Errors;

/** What {@code kafka-topics} and Kafka Connect need. Creating a topic creates a table. */
final class TopicAdmin {
    /** The table's own partitions, which Kafka clients never see. Idle ones cost nothing. */
    private static final int TABLE_PARTITIONS = 4096;

    private TopicAdmin() {}

    static CompletableFuture<CreateTopicsResponseData> create(Call<CreateTopicsRequestData> call) {
        call.requireFew(call.request().topics());
        return Futures.all(call.request().topics().stream()
                        .map(topic -> create(call, topic))
                        .toList())
                .thenApply(results -> {
                    CreateTopicsResponseData reply = new CreateTopicsResponseData();
                    reply.topics().addAll(results);
                    return reply;
                });
    }

    /** A topic has no settings of its own. */
    static CompletableFuture<DescribeConfigsResponseData> describeConfigs(Call<DescribeConfigsRequestData> call) {
        call.requireFew(call.request().resources());
        return Futures.all(call.request().resources().stream()
                        .map(resource -> describe(call.caller(), resource))
                        .toList())
                .thenApply(new DescribeConfigsResponseData()::setResults);
    }

    private static CompletableFuture<CreatableTopicResult> create(
            Call<CreateTopicsRequestData> call, CreatableTopic topic) {
        CreatableTopicResult result = new CreatableTopicResult()
                .setName(topic.name())
                .setErrorMessage(null)
                .setConfigs(List.of());
        if (!topic.configs().isEmpty() || !topic.assignments().isEmpty()) {
            return completedFuture(result.setErrorCode(Errors.INVALID_CONFIG.code())
                    .setErrorMessage("Braid places replicas itself, and its topics have no settings. Leave them out."));
        }
        if ((topic.numPartitions() < 1 && topic.numPartitions() != -1) || topic.numPartitions() > Limits.STREAMS) {
            return completedFuture(result.setErrorCode(Errors.INVALID_PARTITIONS.code())
                    .setErrorMessage("A topic has 1 to " + Limits.STREAMS + " partitions."));
        }
        int streams = topic.numPartitions() == -1 ? Admin.DEFAULT_STREAMS : topic.numPartitions();
        CompletableFuture<CreatableTopicResult> created = call.request().validateOnly()
                ? completedFuture(topic.name())
                        .thenAccept(Feed::checkName)
                        .thenCompose(valid -> checkAbsent(call.caller(), result))
                : call.caller()
                        .client
                        .admin()
                        .createTable(topic.name(), TABLE_PARTITIONS, "", streams)
                        .thenApply(feed -> result.setNumPartitions(Topics.partitionsOf(feed))
                                .setReplicationFactor((short) 1));
        return Refusals.orElse(
                created,
                why -> result.setErrorCode(Refusals.ofTopic(why).code()).setErrorMessage(why.getMessage()));
    }

    private static CompletableFuture<CreatableTopicResult> checkAbsent(Caller caller, CreatableTopicResult result) {
        return Refusals.orElse(
                caller.client
                        .describe(result.name())
                        .thenApply(feed -> result.setErrorCode(Errors.TOPIC_ALREADY_EXISTS.code())),
                why -> why.code() == ErrorCode.NOT_FOUND
                        ? result
                        : result.setErrorCode(Refusals.ofTopic(why).code()));
    }

    private static CompletableFuture<DescribeConfigsResult> describe(Caller caller, DescribeConfigsResource resource) {
        DescribeConfigsResult result = new DescribeConfigsResult()
                .setResourceType(resource.resourceType())
                .setResourceName(resource.resourceName());
        if (resource.resourceType() != ConfigResource.Type.TOPIC.id()) {
            return completedFuture(result);
        }
        return Refusals.orElse(
                caller.topic(resource.resourceName()).thenApply(feed -> result),
                why -> result.setErrorCode(Refusals.ofTopic(why).code()).setErrorMessage(why.getMessage()));
    }
}
