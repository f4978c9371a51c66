package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.Admin;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Limits;
import braid.model.Partitioner;
import braid.model.Right.Level;
import braid.model.TopicPolicy;
import braid.protocol.CompactedProtocol.ReadPolicy;
import braid.server.FrontendContext;
import braid.server.Settings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.jspecify.annotations.Nullable;

/** What {@code kafka-topics} and Kafka Connect need. Creating a topic creates a pinned table. */
final class TopicAdmin {
    private static final int COPIES = 3;

    private TopicAdmin() {}

    static CompletableFuture<CreateTopicsResponseData> create(Call<CreateTopicsRequestData> call) {
        call.requireFew(call.request().topics());
        return TopicSettings.of(call)
                .thenCompose(settings -> Futures.all(call.request().topics().stream()
                        .map(topic -> create(call, topic, settings))
                        .toList()))
                .thenApply(results -> {
                    CreateTopicsResponseData reply = new CreateTopicsResponseData();
                    reply.topics().addAll(results);
                    return reply;
                });
    }

    static boolean createsWhenNamed(FrontendContext node) {
        return node.configuration().get(Settings.CREATE_TOPICS).orElse(false);
    }

    /** Creates a topic with the default settings, or finds the one that another client has just created. */
    static CompletableFuture<Feed> createNamed(Call<?> call, String name) {
        Caller caller = call.caller();
        return caller.client
                .admin()
                .onlyIf(call::awaited)
                .createPinnedTable(name, Admin.DEFAULT_STREAMS, partitionerFor(call, name))
                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.ALREADY_EXISTS)
                                || Futures.isRefusal(error, ErrorCode.CONFLICT)
                        ? caller.freshTopic(name)
                        : CompletableFuture.failedFuture(error));
    }

    static CompletableFuture<DescribeConfigsResponseData> describeConfigs(Call<DescribeConfigsRequestData> call) {
        call.requireFew(call.request().resources());
        return TopicSettings.of(call)
                .thenCompose(settings -> Futures.all(call.request().resources().stream()
                        .map(resource -> describe(call, resource, settings))
                        .toList()))
                .thenApply(new DescribeConfigsResponseData()::setResults);
    }

    /** MirrorMaker asks for these again and again, and takes this answer quietly. */
    static CompletableFuture<DescribeAclsResponseData> describeAcls(Call<DescribeAclsRequestData> call) {
        return completedFuture(new DescribeAclsResponseData()
                .setErrorCode(Errors.SECURITY_DISABLED.code())
                .setErrorMessage("Braid has no ACLs. Rights belong to tokens; see 'braid token list'."));
    }

    private static CompletableFuture<CreatableTopicResult> create(
            Call<CreateTopicsRequestData> call, CreatableTopic topic, TopicSettings settings) {
        CreatableTopicResult result = new CreatableTopicResult()
                .setName(topic.name())
                .setErrorMessage(null)
                .setConfigs(List.of());
        try {
            Feed.checkName(topic.name());
        } catch (BraidException why) {
            return completedFuture(refusal(result, why));
        }
        if (!topic.assignments().isEmpty()) {
            return completedFuture(result.setErrorCode(Errors.INVALID_REPLICA_ASSIGNMENT.code())
                    .setErrorMessage("Braid places replicas itself. Give a number of partitions instead."));
        }
        if (topic.replicationFactor() > COPIES || topic.replicationFactor() == 0 || topic.replicationFactor() < -1) {
            return completedFuture(result.setErrorCode(Errors.INVALID_REPLICATION_FACTOR.code())
                    .setErrorMessage("Braid keeps " + COPIES + " copies. Ask for at most so many, or -1."));
        }

        if ((topic.numPartitions() < 1 && topic.numPartitions() != -1) || topic.numPartitions() > Limits.STREAMS) {
            return completedFuture(result.setErrorCode(Errors.INVALID_PARTITIONS.code())
                    .setErrorMessage("A topic has 1 to " + Limits.STREAMS + " partitions."));
        }
        int partitions = topic.numPartitions() == -1 ? settings.defaultPartitions : topic.numPartitions();
        Map<String, @Nullable String> given = new TreeMap<>();
        topic.configs().forEach(setting -> given.put(setting.name(), setting.value()));
        TopicPolicy policy;
        try {
            policy = settings.changed(topic.name(), partitions, TopicPolicy.DEFAULT, given);
        } catch (BraidException why) {
            return completedFuture(
                    result.setErrorCode(Errors.INVALID_CONFIG.code()).setErrorMessage(ReplyText.of(why)));
        }
        CompletableFuture<CreatableTopicResult> created = call.request().validateOnly()
                ? checkCreatable(call, result)
                        .thenApply(checked -> checked.errorCode() == Errors.NONE.code()
                                ? accepted(checked, partitions, settings, policy)
                                : checked)
                : call.caller()
                        .client
                        .admin()
                        .onlyIf(call::awaited)
                        .keeping(policy)
                        .createPinnedTable(topic.name(), partitions, partitionerFor(call, topic.name()))
                        .thenApply(feed -> accepted(
                                result.setTopicId(TopicIds.of(feed)), Topics.partitionsOf(feed), settings, policy));
        return KafkaErrors.orElse(created, why -> refusal(result, why));
    }

    /** A copy keeps the partitions of its source, whatever chose them, and a changelog of Kafka Streams those of its tasks. */
    private static Partitioner partitionerFor(Call<?> call, String topic) {
        return call.isFromMirrorMaker() || topic.endsWith("-changelog") ? Partitioner.ANY : Partitioner.AUTO;
    }

    private static CreatableTopicResult accepted(
            CreatableTopicResult result, int partitions, TopicSettings settings, TopicPolicy policy) {
        return result.setNumPartitions(partitions)
                .setReplicationFactor((short) settings.copies)
                .setConfigs(settings.of(policy, partitions).entrySet().stream()
                        .map(setting -> new CreatableTopicConfigs()
                                .setName(setting.getKey())
                                .setValue(setting.getValue())
                                .setConfigSource(sourceOf(setting.getKey(), policy)))
                        .toList());
    }

    private static CreatableTopicResult refusal(CreatableTopicResult result, BraidException why) {
        return result.setErrorCode(KafkaErrors.ofTopic(why).code()).setErrorMessage(ReplyText.of(why));
    }

    private static CompletableFuture<CreatableTopicResult> checkCreatable(Call<?> call, CreatableTopicResult result) {
        return AuthorizedOperations.of(call, true)
                .thenCompose(allowed -> allowed.token().may(Level.ADMIN, result.name())
                        ? checkAbsent(call.caller(), result)
                        : Futures.refused(
                                ErrorCode.FORBIDDEN,
                                "Creating '" + result.name() + "' needs a token with --admin on that name."));
    }

    private static CompletableFuture<CreatableTopicResult> checkAbsent(Caller caller, CreatableTopicResult result) {
        return KafkaErrors.orElse(
                caller.client
                        .describe(result.name())
                        .thenApply(feed -> result.setErrorCode(Errors.TOPIC_ALREADY_EXISTS.code())),
                why -> why.code() == ErrorCode.NOT_FOUND ? result : refusal(result, why));
    }

    private static CompletableFuture<DescribeConfigsResult> describe(
            Call<?> call, DescribeConfigsResource resource, TopicSettings settings) {
        Caller caller = call.caller();
        DescribeConfigsResult result = new DescribeConfigsResult()
                .setErrorMessage(null)
                .setResourceType(resource.resourceType())
                .setResourceName(resource.resourceName());
        if (resource.resourceType() == ConfigResource.Type.BROKER.id()) {
            return completedFuture(BrokerSettings.describe(call.broker().context, resource, settings, result));
        }
        if (resource.resourceType() != ConfigResource.Type.TOPIC.id()) {
            return completedFuture(result);
        }
        return KafkaErrors.orElse(
                caller.topic(resource.resourceName())
                        .thenCompose(feed -> caller.client
                                .call(new ReadPolicy(feed.id()))
                                .thenApply(own -> result.setConfigs(entriesOf(
                                        resource,
                                        settings.of(own.policy(), Topics.partitionsOf(feed)),
                                        own.policy())))),
                why -> result.setErrorCode(KafkaErrors.ofTopic(why).code()).setErrorMessage(ReplyText.of(why)));
    }

    /** Only what a client has given counts as the topic's own, so that MirrorMaker imposes nothing else on its copy. */
    private static byte sourceOf(String setting, TopicPolicy policy) {
        return (policy.valueOf(setting).isPresent() ? ConfigSource.TOPIC_CONFIG : ConfigSource.DEFAULT_CONFIG).id();
    }

    private static List<DescribeConfigsResourceResult> entriesOf(
            DescribeConfigsResource topic, Map<String, String> settings, TopicPolicy policy) {
        if (StateInTopics.isOfAnEarlierMirror(topic.resourceName(), policy)) {
            settings.remove(TopicSettings.CLEANUP);
        }
        List<String> asked = topic.configurationKeys();
        return settings.entrySet().stream()
                .filter(setting -> asked == null || asked.isEmpty() || asked.contains(setting.getKey()))
                .map(setting -> new DescribeConfigsResourceResult()
                        .setConfigType(TopicSettings.typeOf(setting.getKey()).id())
                        .setDocumentation(null)
                        .setName(setting.getKey())
                        .setValue(setting.getValue())
                        .setConfigSource(sourceOf(setting.getKey(), policy)))
                .toList();
    }
}
