package braid.client;

import static braid.protocol.Arguments.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.Table;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.KafkaProtocol.FindOffset;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Translates a Kafka group's offsets into those of another feed over the same tables. All streams follow one order, so an offset
 * is a point in it. A new partition starts at the earliest point of the old ones that had its keys, which skips nothing.
 */
final class PlaceTransfer {
    /** A point in the order, and how many forced recoveries the cluster had had before it was found. */
    private record Place(Position position, int recoveries) {}

    private final BraidClient client;
    private final Feed from;
    private final Feed to;
    private final List<Integer> partitions;

    PlaceTransfer(BraidClient client, Feed from, Feed to, List<Integer> partitions) {
        require(
                tablesOf(from).equals(tablesOf(to)),
                "'%s' and '%s' do not have the same tables.",
                from.name(),
                to.name());
        this.client = client;
        this.from = from;
        this.to = to;
        this.partitions = partitions;
    }

    /** A partition without a commit counts as unread. */
    CompletableFuture<List<KafkaOffset>> offsetsFor(List<KafkaOffset> committed) {
        List<KafkaOffset> own = committed.stream()
                .filter(offset -> offset.identity() == from.identity())
                .toList();
        require(!own.isEmpty(), "The group has no offsets in '%s'.", from.name());
        require(
                own.stream().allMatch(offset -> offset.uncheckedAt() == KafkaOffset.CHECKED),
                "The group last committed in an outage. Let it read on and commit again first.");
        Map<Integer, Long> offsets = own.stream().collect(Collectors.toMap(KafkaOffset::stream, KafkaOffset::offset));
        List<Integer> old =
                IntStream.range(0, from.topicLayout().streams()).boxed().toList();
        List<PartitionSet> shares =
                old.stream().map(partition -> shareOf(from, partition)).toList();
        return Futures.all(old.stream()
                        .map(partition -> placeOf(partition, Math.max(0, offsets.getOrDefault(partition, 0L))))
                        .toList())
                .thenCompose(places -> Futures.all(partitions.stream()
                        .map(partition -> {
                            PartitionSet share = shareOf(to, partition);
                            return offsetAt(
                                    partition,
                                    old.stream()
                                            .filter(giver -> !shares.get(giver)
                                                    .intersection(share)
                                                    .isEmpty())
                                            .map(places::get)
                                            .min(Comparator.comparing(Place::position))
                                            .orElse(places.get(0)));
                        })
                        .toList()));
    }

    private CompletableFuture<Place> placeOf(int partition, long offset) {
        return client.call(new FindOffset(from.id(), partition, Goal.LATEST, offset))
                .thenCompose(end -> {
                    String fault = Numbering.of(end).faultOf(offset, end.changes());
                    require(fault.isEmpty(), "%s", fault);
                    long read = Numbering.of(end).positionOf(offset);
                    CompletableFuture<Offset> near = read == end.changes()
                            ? completedFuture(end)
                            : client.call(new FindOffset(from.id(), partition, Goal.OFFSET, read));
                    return near.thenCompose(point -> positionAfter(
                                    partition,
                                    point.stamp(),
                                    Numbering.countAt(read, end.gaps())
                                            - Numbering.countAt(point.changes(), end.gaps())))
                            .thenApply(position -> new Place(position, end.recoveries()));
                });
    }

    private CompletableFuture<Position> positionAfter(int partition, long stamp, long changes) {
        if (changes == 0) {
            return completedFuture(Position.endOf(stamp));
        }
        ReadOptions options = ReadOptions.feed(from.name())
                .streams(partition)
                .firstLayout()
                .from(Start.afterStamp(stamp))
                .untilNow();
        return client.openReader(options).thenCompose(reader -> {
            CompletableFuture<Position> found = new CompletableFuture<>();
            long[] left = {changes};
            reader.onReady(() -> {
                try {
                    for (Batch batch; !found.isDone() && (batch = reader.poll()) != null; ) {
                        for (Scan change = batch.scan(); !found.isDone() && change.next(); ) {
                            if (--left[0] == 0) {
                                found.complete(change.cursor().position());
                            }
                        }
                    }
                    if (!found.isDone() && reader.isFinished()) {
                        throw recoveredMeanwhile();
                    }
                } catch (BraidException refusal) {
                    found.completeExceptionally(refusal);
                }
            });
            return found.whenComplete((position, failure) -> reader.close());
        });
    }

    private CompletableFuture<KafkaOffset> offsetAt(int partition, Place place) {
        return client.call(FindOffset.after(to.id(), partition, place.position)).thenApply(found -> {
            if (found.recoveries() != place.recoveries) {
                throw recoveredMeanwhile();
            }
            return new KafkaOffset(
                    to.name(), partition, Numbering.of(found).offsetAt(found.changes()), "", to.identity());
        });
    }

    private static BraidException recoveredMeanwhile() {
        return new BraidException(ErrorCode.CONFLICT, "A shard was recovered by force meanwhile. Try again.");
    }

    private static PartitionSet shareOf(Feed feed, int partition) {
        return PartitionSet.union(
                feed.partitionsOf(partition, feed.topicLayout()).values());
    }

    private static Set<Integer> tablesOf(Feed feed) {
        return feed.tables().stream().map(Table::id).collect(Collectors.toSet());
    }
}
