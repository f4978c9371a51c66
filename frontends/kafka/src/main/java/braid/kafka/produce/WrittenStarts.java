package braid.kafka.produce;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.kafka.Broker;
import braid.link.Futures;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.KafkaProtocol.Offset;
import braid.protocol.Numbering;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Where the pinned partitions begin that producers write to, which each acknowledgement says. Only the first write to a partition
 * waits for the answer, beside its own commit. Later ones get the last answer, and have it renewed now and then.
 */
public final class WrittenStarts {
    private static final long UNKNOWN = -1;
    private static final long REFRESH_MICROS = 10_000_000;
    private static final long PATIENCE_MICROS = 200_000;

    /** A recovery may have given up the start that was known before it. */
    private record Key(long identity, int partition, int recoveries) {}

    private record Known(CompletableFuture<Optional<Offset>> first, long askedAtMicros) {}

    private final Broker broker;

    /** The one that was asked for longest ago comes first. */
    private final Map<Key, Known> known = new LinkedHashMap<>();

    public WrittenStarts(Broker broker) {
        this.broker = broker;
    }

    /** Never fails. */
    CompletableFuture<Long> of(Feed table, int partition) {
        Key key = new Key(table.identity(), partition, broker.context.recoveries());
        Known last = known.get(key);
        long now = broker.loop.nowMicros();
        if (last == null || now - last.askedAtMicros >= REFRESH_MICROS) {
            CompletableFuture<Optional<Offset>> found =
                    broker.own.offset(table, partition, Goal.TRIMMED, 0).thenApply(Optional::of);
            last = new Known(
                    last != null ? last.first : Futures.within(broker.loop, PATIENCE_MICROS, found, Optional.empty()),
                    now);
            known.remove(key);
            known.put(key, last);
            Futures.whenDone(
                    broker.loop,
                    found,
                    first -> known.replace(key, new Known(completedFuture(first), now)),
                    later -> {});
        }
        return last.first.thenApply(
                first -> first.map(found -> offsetOf(found, table, partition)).orElse(UNKNOWN));
    }

    private long offsetOf(Offset first, Feed table, int partition) {
        Numbering numbering = Numbering.of(first);
        long deleted = broker.context.deletedBelow(table, partition);
        return numbering.offsetAfter(
                deleted == 0 ? first.changes() : Math.max(first.changes(), numbering.positionsDeleted(deleted)));
    }

    public void sweep() {
        long tooOld = broker.loop.nowMicros() - 2 * REFRESH_MICROS;
        for (var oldest = known.values().iterator(); oldest.hasNext() && oldest.next().askedAtMicros < tooOld; ) {
            oldest.remove();
        }
    }
}
