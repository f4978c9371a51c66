package braid.kafka;

import braid.host.real.Address;
import braid.link.Futures;
import braid.model.Feed;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.Brokers;
import braid.protocol.KafkaProtocol.FindBrokers;
import braid.protocol.KafkaProtocol.ShardCopies;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;

/** Says which topics there are, and who serves their partitions. */
final class Topics {
    private Topics() {}

    static boolean isTopic(Feed feed) {
        return feed.prefixes().isEmpty();
    }

    static int partitionsOf(Feed feed) {
        return feed.topicLayout().streams();
    }

    /**
     * If the node cannot say, the connection is closed, so that the client asks another. But librdkafka gives a request up after a few of those,
     * and its consumer then waits for minutes before it joins its group. So it is told to ask again.
     */
    static CompletableFuture<MetadataResponseData> metadata(Call<MetadataRequestData> call) {
        List<MetadataRequestTopic> asked = call.request().topics();
        if (!call.isFromLibrdkafka() || asked == null || asked.isEmpty()) {
            return describeCluster(call);
        }
        return KafkaErrors.orElse(describeCluster(call), why -> {
            if (!why.isRetryable()) {
                throw why;
            }
            MetadataResponseData reply = new MetadataResponseData();
            asked.forEach(topic -> reply.topics()
                    .add(new MetadataResponseTopic()
                            .setName(topic.name())
                            .setTopicId(topic.topicId())
                            .setErrorCode(Errors.LEADER_NOT_AVAILABLE.code())));
            return reply;
        });
    }

    private static CompletableFuture<MetadataResponseData> describeCluster(Call<MetadataRequestData> call) {
        return call.caller().client.call(new FindBrokers(call.client())).thenCompose(brokers -> {
            MetadataResponseData reply = new MetadataResponseData()
                    .setClusterId(ClusterInfo.idOf(brokers.cluster()))
                    .setControllerId(brokers.bySection().get(0).node());
            for (KafkaProtocol.Broker broker : ClusterInfo.servingIn(brokers)) {
                Address address = Address.parse(broker.address());
                reply.brokers()
                        .add(new MetadataResponseBroker()
                                .setNodeId(broker.node())
                                .setHost(address.host())
                                .setPort(address.port()));
            }
            return addTopicsAndOperations(call, brokers, reply);
        });
    }

    private static CompletableFuture<MetadataResponseData> addTopicsAndOperations(
            Call<MetadataRequestData> call, Brokers brokers, MetadataResponseData reply) {
        boolean onCluster = call.request().includeClusterAuthorizedOperations();
        boolean onTopics = call.request().includeTopicAuthorizedOperations();
        return AuthorizedOperations.of(call, onCluster || onTopics).thenCompose(allowed -> {
            Function<Feed, MetadataResponseTopic> describe = feed -> onTopics
                    ? describe(feed, brokers).setTopicAuthorizedOperations(allowed.onTopic(feed))
                    : describe(feed, brokers);
            return topics(call, describe).thenApply(topics -> {
                reply.topics().addAll(topics);
                return onCluster ? reply.setClusterAuthorizedOperations(allowed.onCluster()) : reply;
            });
        });
    }

    /** Asking for a topic never creates it: consumers with a misspelt name ask too. */
    private static CompletableFuture<List<MetadataResponseTopic>> topics(
            Call<MetadataRequestData> call, Function<Feed, MetadataResponseTopic> describe) {
        List<MetadataRequestTopic> asked = call.request().topics();
        if (asked == null || (asked.isEmpty() && call.version() == 0)) {
            return call.caller()
                    .client
                    .admin()
                    .list()
                    .thenApply(feeds ->
                            feeds.stream().filter(Topics::isTopic).map(describe).toList());
        }
        call.requireFew(asked);
        return Futures.all(asked.stream()
                .map(topic -> topic.topicId().equals(Uuid.ZERO_UUID) && topic.name() != null
                        ? topic.name()
                        : TopicIds.aliasOf(topic.topicId()))
                .distinct()
                .map(name -> topic(call, name, describe))
                .toList());
    }

    private static CompletableFuture<MetadataResponseTopic> topic(
            Call<?> call, String name, Function<Feed, MetadataResponseTopic> describe) {
        return KafkaErrors.orElse(call.caller().currentTopic(name).thenApply(describe), why -> {
            Uuid id = TopicIds.idIn(name);
            short error = (id == null && !Topic.isValid(name)
                            ? Errors.INVALID_TOPIC_EXCEPTION
                            : KafkaErrors.ofTopic(why))
                    .code();
            return id == null || call.version() < 12
                    ? new MetadataResponseTopic().setName(name).setErrorCode(error)
                    : new MetadataResponseTopic().setName(null).setTopicId(id).setErrorCode(TopicIds.errorOf(error));
        });
    }

    /** No leader epoch is given: offsets are never taken back, so clients have no truncation to look for. */
    private static MetadataResponseTopic describe(Feed feed, Brokers brokers) {
        MetadataResponseTopic topic =
                new MetadataResponseTopic().setName(feed.name()).setTopicId(TopicIds.of(feed));
        Set<Integer> serving =
                brokers.serving().stream().map(KafkaProtocol.Broker::node).collect(Collectors.toSet());
        List<ShardCopies> replicas = PartitionReplicas.of(feed, brokers.copies());
        for (int partition = 0; partition < replicas.size(); partition++) {
            ShardCopies copies = replicas.get(partition);
            topic.partitions()
                    .add(new MetadataResponsePartition()
                            .setPartitionIndex(partition)
                            .setLeaderId(brokers.leader().node())
                            .setReplicaNodes(copies.nodes())
                            .setIsrNodes(copies.inSync())
                            .setOfflineReplicas(copies.nodes().stream()
                                    .filter(node -> !serving.contains(node)
                                            && !copies.inSync().contains(node))
                                    .toList()));
        }
        return topic;
    }
}
