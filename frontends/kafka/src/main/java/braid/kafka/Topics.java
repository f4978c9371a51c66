package braid.kafka;

import braid.host.real.Address;
import braid.link.Futures;
import braid.model.Feed;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.FindBrokers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;

/** Says which topics there are, and who serves their partitions. */
final class Topics {
    private Topics() {}

    static boolean isTopic(Feed feed) {
        return feed.prefixes().isEmpty();
    }

    static int partitionsOf(Feed feed) {
        return feed.layouts().get(0).streams();
    }

    static CompletableFuture<MetadataResponseData> metadata(Call<MetadataRequestData> call) {
        return call.caller().client.call(new FindBrokers(call.client())).thenCompose(brokers -> {
            MetadataResponseData reply = new MetadataResponseData()
                    .setClusterId(Long.toHexString(brokers.cluster()))
                    .setControllerId(brokers.bySection().get(0).node());
            for (KafkaProtocol.Broker broker : Stream.concat(brokers.bySection().stream(), Stream.of(brokers.leader()))
                    .distinct()
                    .toList()) {
                Address address = Address.parse(broker.address());
                reply.brokers()
                        .add(new MetadataResponseBroker()
                                .setNodeId(broker.node())
                                .setHost(address.host())
                                .setPort(address.port()));
            }
            return topics(call, brokers.leader().node()).thenApply(topics -> {
                reply.topics().addAll(topics);
                return reply;
            });
        });
    }

    /** Asking for a topic never creates it: a table is for good, and consumers with a misspelt name ask too. */
    private static CompletableFuture<List<MetadataResponseTopic>> topics(Call<MetadataRequestData> call, int leader) {
        List<MetadataRequestTopic> asked = call.request().topics();
        if (asked == null || (asked.isEmpty() && call.version() == 0)) {
            return call.caller()
                    .client
                    .admin()
                    .list()
                    .thenApply(feeds -> feeds.stream()
                            .filter(Topics::isTopic)
                            .map(feed -> describe(feed, leader))
                            .toList());
        }
        call.requireFew(asked);
        return Futures.all(asked.stream()
                .map(MetadataRequestTopic::name)
                .distinct()
                .map(name -> topic(call.caller(), name, leader))
                .toList());
    }

    private static CompletableFuture<MetadataResponseTopic> topic(Caller caller, String name, int leader) {
        return Refusals.orElse(
                caller.currentTopic(name).thenApply(feed -> describe(feed, leader)),
                why -> new MetadataResponseTopic()
                        .setName(name)
                        .setErrorCode(Refusals.ofTopic(why).code()));
    }

    /** No leader epoch is given: offsets are never taken back, so clients have no truncation to look for. */
    private static MetadataResponseTopic describe(Feed feed, int leader) {
        MetadataResponseTopic topic = new MetadataResponseTopic().setName(feed.name());
        for (int partition = 0; partition < partitionsOf(feed); partition++) {
            topic.partitions()
                    .add(new MetadataResponsePartition()
                            .setPartitionIndex(partition)
                            .setLeaderId(leader)
                            .setReplicaNodes(List.of(leader))
                            .setIsrNodes(List.of(leader)));
        }
        return topic;
    }
}
