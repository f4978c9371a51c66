package braid.json;

import static braid.protocol.Arguments.require;
import static java.util.Objects.requireNonNull;

import braid.client.Change;
import braid.client.Groups;
import braid.client.SkipOptions;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A skip as JSON: the change, whether the group was past it already, and the group as it is or would be after. */
public record SkipView(boolean applied, boolean passed, Named change, GroupView group) {
    /** What tells a person which change it is. Bytes of the key that are not UTF-8 are replaced. */
    public record Named(String table, int partition, long sequence, String key, String time) {
        static Named of(Change change) {
            return new Named(
                    change.table(),
                    change.partition(),
                    change.sequence(),
                    change.keyText(),
                    ChangeWriter.time(change.time()));
        }
    }

    /** Reads a skip as users write it. */
    public static SkipOptions options(
            @Nullable String change,
            @Nullable Integer stream,
            @Nullable Long offset,
            @Nullable String feed,
            @Nullable String deadLetters) {
        require(
                (change == null) == (stream != null) && (change == null) == (offset != null),
                "Name one change: give either its cursor, or for a Kafka group its stream and offset.");
        SkipOptions options = change != null
                ? SkipOptions.change(Starts.cursor(change))
                : SkipOptions.offset(requireNonNull(stream), requireNonNull(offset));
        if (feed != null) {
            options.feed(feed);
        }
        return deadLetters != null ? options.deadLetters(deadLetters) : options;
    }

    public static CompletableFuture<SkipView> run(Groups groups, String group, SkipOptions options, boolean apply) {
        return (apply ? groups.skip(group, options) : groups.previewSkip(group, options))
                .thenApply(skipped -> new SkipView(
                        apply && !skipped.passed(),
                        skipped.passed(),
                        Named.of(skipped.change()),
                        GroupView.of(skipped.group())));
    }
}
