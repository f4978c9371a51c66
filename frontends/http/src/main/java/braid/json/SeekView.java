package braid.json;

import static braid.protocol.Arguments.require;
import static java.util.Objects.requireNonNull;

import braid.client.Groups;
import braid.client.SeekOptions;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A seek as JSON: the group before it, and as it is or would be after. */
public record SeekView(boolean applied, GroupView before, GroupView after) {
    /** Reads a seek as users write it. */
    public static SeekOptions options(
            @Nullable String to,
            @Nullable Long offset,
            @Nullable String formerFeed,
            @Nullable Integer stream,
            @Nullable String feed) {
        require(
                Stream.of(to, offset, formerFeed).filter(Objects::nonNull).count() == 1,
                "Say where to: give either a start or an offset, or the feed whose place to take.");
        SeekOptions options = formerFeed != null
                ? SeekOptions.asIn(formerFeed)
                : to != null ? SeekOptions.to(Starts.parse(to)) : SeekOptions.toOffset(requireNonNull(offset));
        if (stream != null) {
            options.stream(stream);
        }
        return feed != null ? options.feed(feed) : options;
    }

    public static CompletableFuture<SeekView> run(Groups groups, String group, SeekOptions options, boolean apply) {
        return groups.show(group)
                .thenCompose(before -> (apply ? groups.seek(group, options) : groups.previewSeek(group, options))
                        .thenApply(after -> new SeekView(apply, GroupView.of(before), GroupView.of(after))));
    }
}
