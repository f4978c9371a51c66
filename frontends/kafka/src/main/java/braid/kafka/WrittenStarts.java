package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.link.Futures;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.Numbering;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Where the pinned partitions begin that producers write to, which each acknowledgement says. Only the first write to a partition
 * waits for the answer, beside its own commit. Later ones get the last answer, and have it renewed now and then.
 */
final class WrittenStarts {
    private static final long UNKNOWN = -1;
    private static final long REFRESH_MICROS = 10_000_000;
    private static final long PATIENCE_MICROS = 200_000;

    private record Key(long identity, int partition) {}

    private record Known(CompletableFuture<Long> offset, long askedAtMicros) {}

    private final Broker broker;

    /** The one that was asked for longest ago comes first. */
    private final Map<Key, Known> known = new LinkedHashMap<>();

    WrittenStarts(Broker broker) {
        this.broker = broker;
    }

    /** Never fails. */
    CompletableFuture<Long> of(Feed table, int partition) {
        Key key = new Key(table.identity(), partition);
        Known last = known.get(key);
        long now = broker.loop.nowMicros();
        if (last == null || now - last.askedAtMicros >= REFRESH_MICROS) {
            CompletableFuture<Long> found = broker.own
                    .offset(table, partition, Goal.TRIMMED, 0)
                    .thenApply(first -> Numbering.of(first).offsetAfter(first.changes()));
            last = new Known(
                    last != null ? last.offset : Futures.within(broker.loop, PATIENCE_MICROS, found, UNKNOWN), now);
            known.remove(key);
            known.put(key, last);
            Futures.whenDone(
                    broker.loop,
                    found,
                    offset -> known.replace(key, new Known(completedFuture(offset), now)),
                    later -> {});
        }
        long deleted = broker.context.deletedBelow(table, partition);
        return last.offset.thenApply(offset -> offset == UNKNOWN ? UNKNOWN : Math.max(offset, deleted));
    }

    void sweep() {
        long tooOld = broker.loop.nowMicros() - 2 * REFRESH_MICROS;
        for (var oldest = known.values().iterator(); oldest.hasNext() && oldest.next().askedAtMicros < tooOld; ) {
            oldest.remove();
        }
    }
}
