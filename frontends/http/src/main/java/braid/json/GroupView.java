package braid.json;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;

import braid.model.Cursor;
import braid.protocol.GroupProtocol.GroupStatus;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.Skip;
import braid.protocol.GroupProtocol.SkippedOffset;
import braid.protocol.GroupProtocol.StreamStatus;
import braid.protocol.GroupProtocol.Wait;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A group as JSON. Its lag is the sum of the streams' changes and the greatest of their ages, or null if one is unknown. */
public record GroupView(
        String name,
        String kind,
        List<String> feeds,
        List<String> workers,
        @Nullable Long lagChanges,
        @Nullable Long lagMs,
        List<Stream> streams,
        List<PendingSkip> skips,
        @JsonInclude(NON_NULL) @Nullable String trimmedThrough) {

    /** A group in a list. */
    public record Summary(String name, String kind, List<String> feeds, List<String> workers) {
        public static Summary of(GroupSummary group) {
            return new Summary(
                    group.name(), group.kind().name().toLowerCase(Locale.ROOT), group.feeds(), group.workers());
        }
    }

    /** One stream. {@code problem} says why the lag is null. */
    public record Stream(
            String feed,
            int stream,
            @Nullable String worker,
            @Nullable String cursor,
            @Nullable Long offset,
            boolean retired,
            @Nullable Long lagChanges,
            @Nullable Long lagMs,
            @Nullable Waiting waiting,
            @Nullable String problem) {
        static Stream of(StreamStatus status) {
            Cursor cursor = status.cursor();
            Wait wait = status.waiting();
            boolean known = status.lag().problem().isEmpty();
            return new Stream(
                    status.feed(),
                    status.stream(),
                    status.worker().isEmpty() ? null : status.worker(),
                    cursor == null ? null : cursor.toString(),
                    status.offset() < 0 ? null : status.offset(),
                    status.retired(),
                    known ? status.lag().changes() : null,
                    known ? status.lag().millis() : null,
                    wait == null ? null : new Waiting(wait.time().toString(), wait.givers()),
                    known ? null : status.lag().problem());
        }
    }

    /** A change that the group is yet to pass over. It has a cursor, or in a Kafka group an offset. */
    public record PendingSkip(
            String feed,
            int stream,
            @Nullable String cursor,
            @Nullable Long offset,
            @Nullable String deadLetters) {
        static PendingSkip of(Skip skip) {
            SkippedOffset offset = skip.offset();
            return new PendingSkip(
                    skip.feed(),
                    skip.change().stream(),
                    offset == null ? skip.change().toString() : null,
                    offset == null ? null : offset.offset(),
                    skip.deadLetters().isEmpty() ? null : skip.deadLetters());
        }
    }

    /** The time of the hand-off at which a stream is held, and the streams that have not reached it. */
    public record Waiting(String handOff, List<Integer> forStreams) {}

    public static GroupView of(GroupStatus status) {
        Summary group = Summary.of(status.group());
        List<StreamStatus> streams = status.streams();
        boolean known =
                streams.stream().allMatch(stream -> stream.lag().problem().isEmpty());
        long changes =
                streams.stream().mapToLong(stream -> stream.lag().changes()).sum();
        long millis = streams.stream()
                .mapToLong(stream -> stream.lag().millis())
                .max()
                .orElse(0);
        return new GroupView(
                group.name,
                group.kind,
                group.feeds,
                group.workers,
                known ? changes : null,
                known ? millis : null,
                streams.stream().map(Stream::of).toList(),
                status.pendingSkips().stream().map(PendingSkip::of).toList(),
                status.group().trimmedThrough().map(ChangeWriter::time).orElse(null));
    }
}
