package braid.json;

import static braid.protocol.Arguments.require;
import static java.util.Objects.requireNonNull;

import braid.client.Groups;
import braid.client.SeekOptions;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.KafkaPartition;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A seek as JSON: the group before it, and as it is or would be after.
 *
 * @param passedOver how many unprocessed changes it passes at least. Writes between the two counts hide some, and so does an unknown lag
 */
public record SeekView(boolean applied, GroupView before, GroupView after, long passedOver) {
    /** Reads a seek as users write it. */
    public static SeekOptions options(
            @Nullable String to, @Nullable Long offset, @Nullable Integer stream, @Nullable String feed) {
        require((to == null) != (offset == null), "Say where to: give either a start or an offset.");
        SeekOptions options =
                to != null ? SeekOptions.to(Starts.parse(to)) : SeekOptions.toOffset(requireNonNull(offset));
        if (stream != null) {
            options.stream(stream);
        }
        return feed != null ? options.feed(feed) : options;
    }

    public static CompletableFuture<SeekView> run(Groups groups, String group, SeekOptions options, boolean apply) {
        return groups.show(group)
                .thenCompose(before -> (apply ? groups.seek(group, options) : groups.previewSeek(group, options))
                        .thenApply(after -> new SeekView(
                                apply, GroupView.of(before), GroupView.of(after), passedOver(before, after))));
    }

    private static long passedOver(GroupStatus before, GroupStatus after) {
        Map<KafkaPartition, Long> lagsAfter = knownLags(after);
        return knownLags(before).entrySet().stream()
                .mapToLong(lag -> Math.max(0, lag.getValue() - lagsAfter.getOrDefault(lag.getKey(), lag.getValue())))
                .sum();
    }

    private static Map<KafkaPartition, Long> knownLags(GroupStatus status) {
        return status.streams().stream()
                .filter(stream -> stream.lag().problem().isEmpty())
                .collect(Collectors.toMap(
                        stream -> new KafkaPartition(stream.feed(), stream.stream()),
                        stream -> stream.lag().changes()));
    }
}
