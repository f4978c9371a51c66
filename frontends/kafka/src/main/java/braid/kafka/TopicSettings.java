package braid.kafka;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A topic has no settings of its own. One is accepted only if Braid does what it asks anyway, or no client can tell. */
final class TopicSettings {
    private static final String CLEANUP = "cleanup.policy";
    private static final String RETENTION = "retention.ms";
    private static final String IN_SYNC = "min.insync.replicas";

    /** What Braid does, in Kafka's words. */
    private static final Map<String, String> FIXED = Map.of(
            CLEANUP,
            "delete",
            IN_SYNC,
            "2",
            "max.message.bytes",
            "1048588",
            "message.timestamp.type",
            "CreateTime",
            "retention.bytes",
            "-1",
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

    /** MirrorMaker has its own topics compacted, but writes anew what it misses in them, bar its {@link MirrorProgress}. */
    private static final Pattern MIRROR_MAKERS = Pattern.compile(
            "mm2-(configs|offsets|offset-syncs|status)\\..+\\.internal|.+\\.checkpoints\\.internal|(.+\\.)?heartbeats");

    /** Kafka Streams has these kept for ever, but needs a record only until it has read it, and is told if it is late. */
    private static final Pattern REPARTITIONS =
            Pattern.compile(".+-repartition|.+-subscription-(registration|response).*-topic", Pattern.CASE_INSENSITIVE);

    private final long retentionMillis;

    /** Takes the cluster's retention, which is {@code Long.MAX_VALUE} if it has none. */
    TopicSettings(long retentionMillis) {
        this.retentionMillis = retentionMillis == Long.MAX_VALUE ? -1 : retentionMillis;
    }

    /** Returns the settings to report. MirrorMaker would refuse its own topics for their policy, so they have none. */
    SortedMap<String, String> of(String topic) {
        SortedMap<String, String> settings = new TreeMap<>(FIXED);
        settings.put(RETENTION, Long.toString(retentionMillis));
        if (MIRROR_MAKERS.matcher(topic).matches()) {
            settings.remove(CLEANUP);
        }
        return settings;
    }

    /** Returns why a new topic cannot have this setting, if it cannot. */
    Optional<String> refusalOf(String topic, String name, @Nullable String value) {
        if (WITHOUT_EFFECT.contains(name) || (value != null && accepts(topic, name, value.strip()))) {
            return Optional.empty();
        }
        String why = switch (name) {
            case CLEANUP -> "Braid cannot compact a topic: every record goes with the cluster's retention.";
            case RETENTION ->
                "Every topic has the cluster's retention, " + retentionMillis + " ms. See 'braid cluster set'.";
            default ->
                FIXED.containsKey(name)
                        ? "Every topic of Braid has " + FIXED.get(name) + "."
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
                    case IN_SYNC -> value.equals("1");
                    default -> false;
                };
    }
}
