package braid.model;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * All that the settings of a Kafka topic decide about its table.
 *
 * @param compaction null unless the topic is compacted
 * @param given the settings as a client gave them, by name
 */
public record TopicPolicy(
        TableRetention retention, @Nullable CompactionRules compaction, List<Setting> given) {
    public static final TopicPolicy DEFAULT = new TopicPolicy(TableRetention.DEFAULT, null, List.of());

    /** The most characters in a setting's name or value, and the most settings. */
    public static final int LIMIT = 64;

    public static final String RETENTION = "retention.ms";

    private static final String SIZE = "retention.bytes";

    public record Setting(String name, String value) {}

    /** Returns this, or throws if no table can have it. */
    public TopicPolicy checked() {
        if (given.size() > LIMIT
                || given.stream().anyMatch(each -> Math.max(each.name.length(), each.value.length()) > LIMIT)) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "A topic has at most %d settings, of as many characters.".formatted(LIMIT));
        }
        return new TopicPolicy(retention.checked(), compaction == null ? null : compaction.checked(), given);
    }

    /** Throws if a table cannot have it, or a feed is no table. */
    public void requireFitting(Feed table) {
        if (!table.isTable()) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "'" + table.name() + "' is a feed, which has no settings. Change those of its tables.");
        }
        if (compaction != null && !table.tables().get(0).pinned()) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    ("Table '%s' is partitioned by key, so its offsets cannot outlast its history, and its topic cannot be compacted. For its current"
                                    + " state run 'braid table set %1$s --keep latest', and read from snapshot with the library, HTTP or 'braid tail'."
                                    + " For Kafka consumers, create a topic with cleanup.policy=compact.")
                            .formatted(table.name()));
        }
    }

    /** Returns whether records go for their age or size, and not only by compaction. */
    public boolean deletes() {
        return compaction == null || valueOf("cleanup.policy").orElse("").contains("delete");
    }

    /** Returns for how long no record may be compacted. */
    public long uncompactedMillis() {
        return compaction == null ? 0 : numberOf("min.compaction.lag.ms");
    }

    /** Returns the most that each partition may keep of compacted records, or 0 for no limit. */
    public long valueBytes() {
        return deletes() && retention.limitsSize() ? Math.max(0, numberOf(SIZE)) : 0;
    }

    private long numberOf(String setting) {
        try {
            return Long.parseLong(valueOf(setting).orElse("0"));
        } catch (NumberFormatException notFromKafka) {
            return 0;
        }
    }

    /** Returns whether compacted values would expire within a history of so long. */
    public boolean expiresValuesWithin(TableRetention history, long clusterMillis) {
        return compaction != null
                && compaction.under(clusterMillis).valueMillis()
                        < Math.min(history.millisUnder(clusterMillis), CompactionRules.FOR_EVER);
    }

    /** Returns this compacted topic's policy with another history, and values that stay as long. */
    public TopicPolicy keepingAllFor(TableRetention history) {
        List<Setting> settings = new ArrayList<>(given);
        settings.removeIf(each -> each.name.equals(RETENTION));
        if (history.millis() != TableRetention.AS_THE_CLUSTER) {
            settings.add(new Setting(RETENTION, Long.toString(history.millis())));
        }
        return new TopicPolicy(
                history, new CompactionRules(requireNonNull(compaction).tombstoneMillis(), history.millis()), settings);
    }

    /** Returns this policy under an operator's size limit, which replaces the one that a client gave. */
    public TopicPolicy sizedAs(TableRetention history) {
        List<Setting> settings = new ArrayList<>(given);
        settings.removeIf(each -> each.name.equals(SIZE));
        return new TopicPolicy(history, compaction, settings);
    }

    /** Returns the value that a client gave to a setting, if any. */
    public Optional<String> valueOf(String name) {
        return given.stream()
                .filter(each -> each.name.equals(name))
                .map(Setting::value)
                .findFirst();
    }
}
