package braid.kafka.admin;

import static java.util.Map.entry;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import braid.kafka.connection.Call;
import braid.model.BraidException;
import braid.model.ClusterSettings;
import braid.model.CompactionRules;
import braid.model.ErrorCode;
import braid.model.Layout;
import braid.model.TableRetention;
import braid.model.TopicPolicy;
import braid.model.TopicPolicy.Setting;
import braid.protocol.KafkaProtocol.Brokers;
import braid.protocol.KafkaProtocol.FindBrokers;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import org.jspecify.annotations.Nullable;

/**
 * Translates between a Kafka topic's settings and its table's {@link TopicPolicy}. A setting is accepted only if Braid does what it
 * asks, or no client can tell.
 */
final class TopicSettings {
    static final String CLEANUP = "cleanup.policy";
    private static final String RETENTION = TopicPolicy.RETENTION;
    private static final String SIZE = "retention.bytes";
    private static final String TOMBSTONES = "delete.retention.ms";
    private static final String MIN_LAG = "min.compaction.lag.ms";
    private static final String MAX_LAG = "max.compaction.lag.ms";
    private static final String IN_SYNC = "min.insync.replicas";
    private static final String COMPACT = "compact";
    private static final String DELETE = "delete";

    /** A setting's type, its default unless that is the cluster's or is not reported, and which values Braid takes. */
    private record Definition(ConfigType type, @Nullable String standard, Predicate<String> accepts, String demand) {
        static Definition number(ConfigType type, @Nullable String standard, long least) {
            return new Definition(
                    type,
                    standard,
                    value -> (type == ConfigType.INT ? Integer.parseInt(value) : Long.parseLong(value)) >= least,
                    "It is a whole number from " + least + " up.");
        }

        static Definition oneOf(ConfigType type, @Nullable String standard, String... values) {
            return new Definition(
                    type, standard, Set.of(values)::contains, "Braid takes only " + String.join(" or ", values) + ".");
        }
    }

    private static final Map<String, Definition> DEFINITIONS = Map.ofEntries(
            entry(
                    CLEANUP,
                    new Definition(
                            ConfigType.LIST,
                            DELETE,
                            value -> Set.of(COMPACT, DELETE).containsAll(itemsOf(value)),
                            "It is delete, compact, or both.")),
            entry(RETENTION, Definition.number(ConfigType.LONG, null, -1)),
            entry(SIZE, Definition.number(ConfigType.LONG, null, -1)),
            entry(TOMBSTONES, Definition.number(ConfigType.LONG, "86400000", 0)),
            entry(MIN_LAG, Definition.number(ConfigType.LONG, "0", 0)),
            entry(MAX_LAG, Definition.number(ConfigType.LONG, Long.toString(Long.MAX_VALUE), 1)),
            // What Braid does in any case.
            entry(IN_SYNC, Definition.oneOf(ConfigType.INT, null, "1", "2")),
            entry("max.message.bytes", Definition.oneOf(ConfigType.INT, "1048588", "1048588")),
            entry("message.timestamp.type", Definition.oneOf(ConfigType.STRING, "CreateTime", "CreateTime")),
            entry("unclean.leader.election.enable", Definition.oneOf(ConfigType.BOOLEAN, "false", "false")),
            // How a Kafka broker arranges its files.
            entry(
                    "compression.type",
                    Definition.oneOf(
                            ConfigType.STRING, null, "producer", "uncompressed", "gzip", "snappy", "lz4", "zstd")),
            entry("file.delete.delay.ms", Definition.number(ConfigType.LONG, null, 0)),
            entry("flush.messages", Definition.number(ConfigType.LONG, null, 1)),
            entry("flush.ms", Definition.number(ConfigType.LONG, null, 0)),
            entry("index.interval.bytes", Definition.number(ConfigType.INT, null, 0)),
            entry(
                    "min.cleanable.dirty.ratio",
                    new Definition(
                            ConfigType.DOUBLE,
                            null,
                            value -> Math.abs(Double.parseDouble(value) - 0.5) <= 0.5,
                            "It is from 0 to 1.")),
            entry("preallocate", Definition.oneOf(ConfigType.BOOLEAN, null, "true", "false")),
            entry("segment.bytes", Definition.number(ConfigType.INT, null, 1)),
            entry("segment.index.bytes", Definition.number(ConfigType.INT, null, 1)),
            entry("segment.jitter.ms", Definition.number(ConfigType.LONG, null, 0)),
            entry("segment.ms", Definition.number(ConfigType.LONG, null, 1)));

    private final long clusterMillis;
    private final boolean hasSizeLimit;
    final int copies;
    final int defaultPartitions;

    TopicSettings(Brokers cluster) {
        this.clusterMillis = cluster.retentionMillis();
        this.hasSizeLimit = cluster.hasSizeLimit();
        this.copies = PartitionReplicas.factorOf(cluster.copies());
        this.defaultPartitions = Layout.defaultStreams(cluster.copies().size());
    }

    static CompletableFuture<TopicSettings> of(Call<?> call) {
        return call.caller().client.call(new FindBrokers(call.client())).thenApply(TopicSettings::new);
    }

    /** Returns the type that Kafka gives to a setting. */
    static ConfigType typeOf(String name) {
        Definition definition = DEFINITIONS.get(name);
        return definition == null ? ConfigType.UNKNOWN : definition.type;
    }

    static List<String> itemsOf(String list) {
        return Arrays.stream(list.split(",", -1)).map(String::strip).toList();
    }

    /** Returns the settings to report. Those that an operator can also change are taken from the rules in force. */
    SortedMap<String, String> of(TopicPolicy policy, int partitions) {
        SortedMap<String, String> settings = withDefaults(givenIn(policy));
        TableRetention retention = policy.retention();
        settings.putIfAbsent(IN_SYNC, Integer.toString(copies / 2 + 1));
        if (policy.compaction() == null) {
            settings.put(CLEANUP, DELETE);
            settings.put(RETENTION, timeText(retention.millisUnder(clusterMillis)));
        } else {
            settings.putIfAbsent(RETENTION, timeText(clusterMillis));
        }
        if (retention.limitsSize()) {
            settings.put(SIZE, Long.toString(retention.bytes() / partitions));
        } else if (!policy.deletes()) {
            settings.putIfAbsent(SIZE, "-1");
        } else if (hasSizeLimit) { // The cluster's limit is for a node, and no number for a partition would be true.
            settings.remove(SIZE);
        } else {
            settings.put(SIZE, "-1");
        }
        return settings;
    }

    /**
     * Returns a topic's policy once some settings have other values, or throws {@code INVALID_ARGUMENT}. A null is the default. A
     * retention that an operator has set stays, unless a setting that decides it is among those.
     */
    TopicPolicy changed(String topic, int partitions, TopicPolicy before, Map<String, @Nullable String> changes) {
        SortedMap<String, String> given = givenIn(before);
        Set<String> touched = new HashSet<>();
        changes.forEach((name, value) -> {
            if (value != null) {
                given.put(name, checked(topic, name, value.strip()));
            }
            if (value != null || given.remove(name) != null) {
                touched.add(name);
            }
        });
        if (touched.contains(CLEANUP) && !touched.contains(RETENTION)) {
            keepRetentionInForce(before, given);
        }
        Map<String, String> all = withDefaults(given);
        CompactionRules compaction = compactionOf(all);
        boolean decidesTime = touched.contains(RETENTION)
                || (compaction == null) != (before.compaction() == null)
                || (compaction != null && !Collections.disjoint(touched, Set.of(CLEANUP, MIN_LAG, MAX_LAG)));
        TableRetention retention = new TableRetention(
                decidesTime
                        ? historyMillis(topic, all, compaction)
                        : before.retention().millis(),
                sizeOf(all, partitions, before, touched));
        return new TopicPolicy(
                retention,
                compaction,
                given.entrySet().stream()
                        .map(each -> new Setting(each.getKey(), each.getValue()))
                        .toList());
    }

    /** Another policy is worked out from the given settings, which know nothing of a retention that an operator has set. */
    private void keepRetentionInForce(TopicPolicy policy, Map<String, String> given) {
        long own = policy.retention().millis();
        if (policy.compaction() == null) {
            given.compute(RETENTION, (name, stale) -> own == TableRetention.AS_THE_CLUSTER ? null : timeText(own));
        } else if (own > clusterMillis) {
            given.putIfAbsent(RETENTION, timeText(own));
        }
    }

    private static @Nullable CompactionRules compactionOf(Map<String, String> all) {
        List<String> policies = itemsOf(requireNonNull(all.get(CLEANUP)));
        return policies.contains(COMPACT)
                ? new CompactionRules(
                        millisOf(all, TOMBSTONES),
                        policies.contains(DELETE) ? retentionOf(all) : CompactionRules.FOR_EVER)
                : null;
    }

    /** A compacted topic's records are compacted when they leave its history. */
    private long historyMillis(String topic, Map<String, String> all, @Nullable CompactionRules compaction) {
        if (compaction == null) {
            return retentionOf(all);
        }
        long least = millisOf(all, MIN_LAG);
        long most = millisOf(all, MAX_LAG);
        if (least > most) {
            throw refusal(topic, MIN_LAG, Long.toString(least), "It is at most " + MAX_LAG + ".");
        }
        long millis = Math.min(
                Math.max(least, Math.min(clusterMillis, most)),
                compaction.under(clusterMillis).valueMillis());
        return millis == clusterMillis && least == 0 ? TableRetention.AS_THE_CLUSTER : millis;
    }

    /** As on Kafka, {@code retention.bytes} has no effect unless the policy deletes. A limit that an operator has set stays. */
    private static long sizeOf(Map<String, String> all, int partitions, TopicPolicy before, Set<String> touched) {
        long asked = bytesOf(all.getOrDefault(SIZE, "-1"), partitions);
        boolean deletes = itemsOf(requireNonNull(all.get(CLEANUP))).contains(DELETE);
        long present = before.retention().bytes();
        boolean isDecided =
                touched.contains(SIZE) || present == (before.deletes() ? asked : ClusterSettings.NO_SIZE_LIMIT);
        return !isDecided ? present : deletes ? asked : ClusterSettings.NO_SIZE_LIMIT;
    }

    /** Kafka's limit is for each partition, and a node may have them all. */
    private static long bytesOf(String value, int partitions) {
        long bytes = Long.parseLong(value);
        return bytes < 0 || bytes > Long.MAX_VALUE / 2 / partitions
                ? ClusterSettings.NO_SIZE_LIMIT
                : Math.max(1, bytes * partitions);
    }

    private static long retentionOf(Map<String, String> all) {
        return all.containsKey(RETENTION) ? Math.max(1, millisOf(all, RETENTION)) : TableRetention.AS_THE_CLUSTER;
    }

    private static long millisOf(Map<String, String> all, String name) {
        long millis = Long.parseLong(requireNonNull(all.get(name)));
        return millis < 0 ? TableRetention.MAX_MILLIS : Math.min(millis, TableRetention.MAX_MILLIS);
    }

    private static String timeText(long millis) {
        return Long.toString(millis >= TableRetention.MAX_MILLIS ? -1 : millis);
    }

    /** An operator who has given up the latest values has also ended the compaction. */
    private static SortedMap<String, String> givenIn(TopicPolicy policy) {
        SortedMap<String, String> given = new TreeMap<>();
        policy.given().forEach(each -> given.put(each.name(), each.value()));
        given.compute(
                CLEANUP,
                (name, value) -> policy.compaction() != null
                        ? requireNonNullElse(value, COMPACT)
                        : value == null ? null : DELETE);
        return given;
    }

    private static SortedMap<String, String> withDefaults(Map<String, String> given) {
        SortedMap<String, String> all = new TreeMap<>(given);
        DEFINITIONS.forEach((name, definition) -> all.computeIfAbsent(name, absent -> definition.standard));
        return all;
    }

    private static String checked(String topic, String name, String value) {
        Definition definition = DEFINITIONS.get(name);
        if (definition == null) {
            throw refusal(topic, name, value, "Braid's topics have no such setting.");
        }
        try {
            if (value.length() <= TopicPolicy.LIMIT && definition.accepts.test(value)) {
                return value;
            }
        } catch (NumberFormatException noNumber) {
            // It is refused like a number that is out of range.
        }
        throw refusal(topic, name, value, definition.demand);
    }

    private static BraidException refusal(String topic, String name, String value, String why) {
        return new BraidException(
                ErrorCode.INVALID_ARGUMENT,
                "Topic %s cannot have %.200s=%.200s. %s".formatted(topic, name, value, why));
    }
}
