package braid.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.kafka.connection.Call;
import braid.kafka.connection.Caller;
import braid.model.Feed;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.KafkaChecks.Delivered;
import braid.protocol.KafkaChecks.Reading;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    /** With the readers of the member's client that had ended by then, and so are not its own. */
    record Start(KafkaOffset offset, List<Reading> ended) {}

    private final Map<TopicPartition, Start> starts = new HashMap<>();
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
                            name,
                            found,
                            (known, other) -> known.offset.offset() <= other.offset.offset()
                                    ? known
                                    : new Start(other.offset, known.ended)));
        }
    }

    /**
     * Returns the lowest offset from which a member may have skipped to its first commit, or the commit if there is none. Nothing says
     * which of its client's readers is the member's. But one that has skipped has left a connection behind where it stood, so each
     * counts with its last fetch, unless it has been sent all up to the commit.
     */
    CompletableFuture<KafkaOffset> lowestStand(Call<?> call, KafkaOffset commit) {
        Start known = starts.get(Commits.partitionOf(commit));
        if (known == null || commit.offset() - known.offset.offset() <= 1) {
            return completedFuture(commit);
        }
        KafkaOffset start = known.offset;
        return call.caller()
                .topic(start.feed(), start.stream())
                .thenCompose(feed -> call.delivered(feed, start.stream()))
                .thenApply(sent -> {
                    List<Reading> readers = readersOf(sent).stream()
                            .filter(each -> each.to() >= start.offset() && !known.ended.contains(each))
                            .toList();
                    if (readers.stream().noneMatch(each -> each.from() <= start.offset())) {
                        return start;
                    }
                    long lowest = readers.stream()
                            .filter(each -> !each.isConnected() || each.to() < commit.offset())
                            .mapToLong(each -> Math.max(start.offset(), each.asked()))
                            .reduce(commit.offset(), Math::min);
                    return KafkaOffset.start(start.feed(), start.stream(), lowest, start.identity());
                });
    }

    /** Before the cluster has version 9, only the client's last run of fetches is known. */
    private static List<Reading> readersOf(Delivered sent) {
        return sent.readers().isEmpty()
                ? List.of(new Reading(sent.from(), sent.from(), sent.to(), true))
                : sent.readers();
    }

    private static CompletableFuture<Start> find(Call<?> call, Feed feed, int partition, long joinMillis) {
        return call.delivered(feed, partition)
                .thenCompose(sent -> call.caller()
                        .offset(feed, partition, Goal.EARLIEST, 0)
                        .thenCompose(first -> readersOf(sent).stream()
                                .filter(each ->
                                        each.isConnected() && each.from() < each.to() && each.from() <= offsetOf(first))
                                .map(Reading::from)
                                .min(Long::compare)
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(() -> endAt(call.caller(), feed, partition, joinMillis)))
                        .thenApply(offset -> new Start(
                                KafkaOffset.start(feed.name(), partition, offset, feed.identity()),
                                sent.readers().stream()
                                        .filter(each -> !each.isConnected())
                                        .toList())));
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
