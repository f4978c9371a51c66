package braid.kafka;

import braid.model.TopicPolicy;
import braid.server.FrontendContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;

/** The settings of a Kafka broker that have a true value on a node. Clients can change none. */
final class BrokerSettings {
    /** By the name of a topic's setting, that of its default. */
    private static final Map<String, String> DEFAULTS = Map.of(
            TopicSettings.CLEANUP,
            "log.cleanup.policy",
            "delete.retention.ms",
            "log.cleaner.delete.retention.ms",
            "max.message.bytes",
            "message.max.bytes",
            "message.timestamp.type",
            "log.message.timestamp.type",
            "min.insync.replicas",
            "min.insync.replicas",
            "retention.bytes",
            "log.retention.bytes",
            "retention.ms",
            "log.retention.ms",
            "unclean.leader.election.enable",
            "unclean.leader.election.enable");

    private BrokerSettings() {}

    /** The resource without a name stands for what clients have set for all brokers, which is nothing. */
    static DescribeConfigsResult describe(
            FrontendContext node, DescribeConfigsResource asked, TopicSettings topics, DescribeConfigsResult result) {
        if (asked.resourceName().isEmpty()) {
            return result;
        }
        if (!asked.resourceName().equals(Integer.toString(node.nodeId()))) {
            return result.setErrorCode(Errors.INVALID_REQUEST.code())
                    .setErrorMessage("This is node " + node.nodeId() + ". Ask each node for its own settings.");
        }
        List<DescribeConfigsResourceResult> all = new ArrayList<>(List.of(
                entry("auto.create.topics.enable", ConfigType.BOOLEAN, TopicAdmin.createsWhenNamed(node)),
                entry("broker.id", ConfigType.INT, node.nodeId()),
                entry("default.replication.factor", ConfigType.INT, topics.copies),
                entry("delete.topic.enable", ConfigType.BOOLEAN, true),
                entry("group.consumer.assignors", ConfigType.LIST, Assignor.UNIFORM + "," + Assignor.RANGE),
                entry("group.consumer.heartbeat.interval.ms", ConfigType.INT, ConsumerHeartbeat.INTERVAL_MILLIS),
                entry("group.consumer.session.timeout.ms", ConfigType.INT, ConsumerHeartbeat.SESSION_MILLIS),
                entry("group.max.session.timeout.ms", ConfigType.INT, MembershipRequests.MAX_SESSION_MILLIS),
                entry("group.min.session.timeout.ms", ConfigType.INT, MembershipRequests.MIN_SESSION_MILLIS),
                entry("node.id", ConfigType.INT, node.nodeId()),
                entry("num.partitions", ConfigType.INT, topics.defaultPartitions)));
        topics.of(TopicPolicy.DEFAULT, 1).forEach((name, value) -> {
            if (DEFAULTS.containsKey(name)) {
                all.add(entry(DEFAULTS.get(name), TopicSettings.typeOf(name), value));
            }
        });
        List<String> wanted = asked.configurationKeys();
        all.removeIf(each -> wanted != null && !wanted.isEmpty() && !wanted.contains(each.name()));
        return result.setConfigs(all);
    }

    private static DescribeConfigsResourceResult entry(String name, ConfigType type, Object value) {
        return new DescribeConfigsResourceResult()
                .setName(name)
                .setValue(value.toString())
                .setConfigType(type.id())
                .setReadOnly(true)
                .setConfigSource(ConfigSource.DEFAULT_CONFIG.id())
                .setDocumentation(null);
    }
}
