package braid.kafka;

import braid.model.Layout;
import braid.model.TableRetention;
import braid.protocol.KafkaProtocol.Brokers;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import org.jspecify.annotations.Nullable;

/** A topic has no settings of its own. One is accepted only if Braid does what it asks anyway, or no client can tell. */
final class TopicSettings {
    private static final String CLEANUP = "cleanup.policy";
    private static final String RETENTION = "retention.ms";
    private static final String IN_SYNC = "min.insync.replicas";

    private static final String SIZE = "retention.bytes";

    /** What Braid does, in Kafka's words. */
    private static final Map<String, String> FIXED = Map.of(
            CLEANUP,
            "delete",
            "max.message.bytes",
            "1048588",
            "message.timestamp.type",
            "CreateTime",
            "unclean.leader.election.enable",
            "false");

    /** How a Kafka broker arranges its files, and how it would compact them. */
    private static final Set<String> WITHOUT_EFFECT = Set.of(
            "compression.type",
            "delete.retention.ms",
            "file.delete.delay.ms",
            "flush.messages",
            "flush.ms",
            "index.interval.bytes",
            "max.compaction.lag.ms",
            "min.cleanable.dirty.ratio",
            "min.compaction.lag.ms",
            "preallocate",
            "segment.bytes",
            "segment.index.bytes",
            "segment.jitter.ms",
            "segment.ms");

    /** MirrorMaker has its own topics compacted, but writes anew what it misses in them, bar its {@link StateInTopics progress}. */
    private static final Pattern MIRROR_MAKERS = Pattern.compile(
            "mm2-(configs|offsets|offset-syncs|status)\\..+\\.internal|.+\\.checkpoints\\.internal|heartbeats");

    /** Kafka Streams has these kept for ever, but needs a record only until it has read it, and is told if it is late. */
    private static final Pattern REPARTITIONS =
            Pattern.compile(".+-repartition|.+-subscription-(registration|response).*-topic", Pattern.CASE_INSENSITIVE);

    private final long retentionMillis;
    private final boolean hasSizeLimit;
    final int copies;
    final int defaultPartitions;

    TopicSettings(Brokers cluster) {
        this.retentionMillis = cluster.retentionMillis() == Long.MAX_VALUE ? -1 : cluster.retentionMillis();
        this.hasSizeLimit = cluster.hasSizeLimit();
        this.copies = PartitionReplicas.factorOf(cluster.copies());
        this.defaultPartitions = Layout.defaultStreams(cluster.copies().size());
    }

    /** Returns the type that Kafka gives to a setting that is reported. */
    static ConfigType typeOf(String name) {
        return switch (name) {
            case CLEANUP -> ConfigType.LIST;
            case RETENTION, SIZE -> ConfigType.LONG;
            case IN_SYNC, "max.message.bytes" -> ConfigType.INT;
            case "unclean.leader.election.enable" -> ConfigType.BOOLEAN;
            default -> ConfigType.STRING;
        };
    }

    /** Returns the settings to report. MirrorMaker would refuse its own topics for their policy, so they have none. */
    SortedMap<String, String> of(String topic) {
        SortedMap<String, String> settings = new TreeMap<>(FIXED);
        settings.put(RETENTION, Long.toString(retentionMillis));
        settings.put(IN_SYNC, Integer.toString(copies / 2 + 1));
        if (!hasSizeLimit) { // Braid's limit is for a node, and no number for a partition would be true.
            settings.put(SIZE, "-1");
        }
        if (MIRROR_MAKERS.matcher(topic).matches()) {
            settings.remove(CLEANUP);
        }
        return settings;
    }

    /** Does the same for a topic that exists, and may have a retention of its own. */
    SortedMap<String, String> of(String topic, TableRetention own) {
        SortedMap<String, String> settings = of(topic);
        settings.put(RETENTION, Long.toString(own.millisUnder(retentionMillis)));
        if (own.limitsSize()) {
            settings.remove(SIZE);
        }
        return settings;
    }

    /** Returns why a new topic cannot have this setting, if it cannot. */
    Optional<String> refusalOf(String topic, String name, @Nullable String value, boolean byMirrorMaker) {
        boolean copiesHeartbeats = byMirrorMaker && name.equals(CLEANUP) && topic.endsWith(".heartbeats");
        if (copiesHeartbeats
                || WITHOUT_EFFECT.contains(name)
                || (value != null && accepts(topic, name, value.strip()))) {
            return Optional.empty();
        }
        String why = switch (name) {
            case CLEANUP -> "Braid cannot compact a topic: every record goes with its retention.";
            case RETENTION ->
                "A new topic has the cluster's retention, " + retentionMillis + " ms. See 'braid table set'.";
            default ->
                of(topic).containsKey(name)
                        ? "Every topic of Braid has " + of(topic).get(name) + "."
                        : "Braid's topics have no such setting.";
        };
        return Optional.of("Topic " + topic + " cannot have " + name + "=" + value + ". " + why);
    }

    private boolean accepts(String topic, String name, String value) {
        return value.equals(of(topic).get(name))
                || switch (name) {
                    case CLEANUP ->
                        (value.equals("compact") || value.equals("delete"))
                                && MIRROR_MAKERS.matcher(topic).matches();
                    case RETENTION ->
                        value.equals("-1") && REPARTITIONS.matcher(topic).matches();
                    case IN_SYNC -> value.equals("1") || value.equals("2");
                    case SIZE -> value.equals("-1");
                    default -> false;
                };
    }
}
