package braid.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.kafka.connection.Call;
import braid.kafka.connection.Caller;
import braid.model.Feed;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;

/**
 * Where a guarded member has begun the partitions in which its group has no offset, so that the {@link SkipGuard} can check its first
 * commit too. No request says which end it chose. It began at the beginning if its client is seen to read from there, and in any case no
 * later than at the end that it found.
 *
 * <p>That is too unsure to resume at, so it is stored only once it has expired, to give the group its error.
 */
final class UncommittedStarts {
    /** The first heartbeat may come before the first fetch. */
    private static final int LOOKS = 3;

    private static final long LOOK_MICROS = 2_000_000;

    private final Map<TopicPartition, KafkaOffset> starts = new HashMap<>();
    private long joinMillis;
    private long nextLookMicros;
    private int looks;

    /** Takes the member's partitions that lack an offset. One that cannot be looked at now is left to the next look. */
    void onHeartbeat(Call<?> call, JoinPoint joined, Supplier<List<TopicPartition>> partitions) {
        long millis = Math.max(joined.millis(), joined.lastJoinMillis());
        if (millis != joinMillis) {
            joinMillis = millis;
            looks = 0;
            starts.clear();
        }
        if (looks == LOOKS || call.loop().nowMicros() < nextLookMicros) {
            return;
        }
        looks++;
        nextLookMicros = call.loop().nowMicros() + LOOK_MICROS;
        for (TopicPartition name : partitions.get()) {
            var unused = call.caller()
                    .topic(name.topic(), name.partition())
                    .thenCompose(feed -> find(call, feed, name.partition(), millis))
                    .thenAccept(found -> starts.merge(
                            name, found, (known, other) -> known.offset() <= other.offset() ? known : other));
        }
    }

    Optional<KafkaOffset> in(TopicPartition partition) {
        return Optional.ofNullable(starts.get(partition));
    }

    /** Finds out whether the client was sent all from a start to its first commit. The oldest record often expires before that commit. */
    static CompletableFuture<Boolean> wasSentAll(Call<?> call, KafkaOffset start, KafkaOffset commit) {
        return call.caller()
                .topic(start.feed(), start.stream())
                .thenCompose(feed -> call.delivered(feed, start.stream()))
                .thenApply(sent -> sent.from() <= start.offset() && commit.offset() <= sent.to());
    }

    private static CompletableFuture<KafkaOffset> find(Call<?> call, Feed feed, int partition, long joinMillis) {
        return call.delivered(feed, partition)
                .thenCompose(sent -> call.caller()
                        .offset(feed, partition, Goal.EARLIEST, 0)
                        .thenCompose(first -> sent.from() < sent.to() && sent.from() <= offsetOf(first)
                                ? completedFuture(sent.from())
                                : endAt(call.caller(), feed, partition, joinMillis)))
                .thenApply(offset -> KafkaOffset.start(feed.name(), partition, offset, feed.identity()));
    }

    /** The end is asked for first, so that a record that comes meanwhile is not taken for an older one. */
    private static CompletableFuture<Long> endAt(Caller caller, Feed feed, int partition, long millis) {
        return caller.offset(feed, partition, Goal.LATEST, 0)
                .thenCompose(end -> caller.offset(feed, partition, Goal.STAMP_TIME, millis)
                        .thenApply(next -> offsetOf(next.changes() == Offset.NONE ? end : next)));
    }

    private static long offsetOf(Offset found) {
        return Numbering.of(found).offsetAt(found.changes());
    }
}
