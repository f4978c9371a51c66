package braid.shard;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.replication.Replica;
import braid.shard.ShardProtocol.ClockRead;
import braid.shard.ShardProtocol.ReadClock;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The time that this node's leaders put into stamps. Stamps never fall, so a time that is too late would misdate every
 * later change until it arrives. The node's clock is therefore believed only as far as its neighbours' bear it out: one
 * of them after a start, and all that are alive after a leap. Until then the time runs on from the last that was
 * confirmed, by the monotonic clock. Just after a start there is no such time, and changes wait for the first reading. While
 * the clock is believed, this costs no message.
 */
final class StampClock {
    /** A clock may be this far beyond what is confirmed, since a reading is late by the time of its trip. */
    private static final long LEEWAY_MICROS = 1_000_000;

    private static final long ALIVE_MICROS = 2_000_000;
    private static final long ASK_AGAIN_MICROS = 500_000;
    private static final long ASK_SOON_MICROS = 20_000;

    private final NodeContext context;
    private final Map<Integer, Long> heardAtMicros = new TreeMap<>();
    private final Set<Integer> asked = new TreeSet<>();

    /** These are times less the monotonic clock's, so they hold from one moment to the next. */
    private final Map<Integer, Long> readings = new TreeMap<>();

    private long confirmed;
    private boolean wasBelieved;

    StampClock(NodeContext context) {
        this.context = context;
        this.confirmed = -context.loop().nowMicros();
        context.dispatcher()
                .serve(
                        ReadClock.class,
                        (link, read) -> CompletableFuture.completedFuture(
                                new ClockRead(context.loop().wallMicros())));
    }

    /** Returns microseconds since 1970. */
    long micros() {
        return context.beat().micros() - doubtedMicros();
    }

    /**
     * Returns why no change may be stamped yet, or null. It would get the time of the last entry from before the start. A
     * shard's only voter cannot wait for neighbours that have all fallen silent, and believes its clock as if it had heard none.
     */
    @Nullable
    BraidException obstacle(Replica leader) {
        if (!isUnset() || doubtedMicros() == 0) {
            return null;
        }
        if (leader.members().hasMajority(node -> node == context.self())
                && heardAtMicros.keySet().stream().noneMatch(this::isAlive)) {
            confirmed = ownReading();
            return null;
        }
        return new BraidException(
                ErrorCode.UNAVAILABLE,
                "Node " + context.self() + " has just started, and has yet to compare its clock with another's.",
                10);
    }

    /** Notes a node with which this one shares a shard. It is heard before it can have voted. */
    void onHeard(int node) {
        heardAtMicros.put(node, context.loop().nowMicros());
        doubtedMicros();
    }

    /** Returns by how much this node's clock is beyond belief, and if it is, asks the neighbours. */
    private long doubtedMicros() {
        if (heardAtMicros.isEmpty() || context.catalog().nodes() == 1) {
            return 0;
        }
        confirmed = Math.min(confirmed, ownReading());
        long lead = ownReading() - confirmed;
        if (lead <= LEEWAY_MICROS) {
            wasBelieved = true;
            readings.clear();
            return 0;
        }
        heardAtMicros.keySet().stream().filter(this::isAlive).forEach(this::ask);
        return lead;
    }

    private void ask(int node) {
        if (asked.add(node)) {
            long askedAt = context.loop().nowMicros();
            Runnable rest = () ->
                    context.loop().schedule(isUnset() ? ASK_SOON_MICROS : ASK_AGAIN_MICROS, () -> asked.remove(node));
            Futures.whenDone(
                    context.loop(),
                    context.peers().call(node, new ReadClock()),
                    read -> {
                        onReading(node, readingOf(read, askedAt));
                        rest.run();
                    },
                    silent -> rest.run());
        }
    }

    /** The other clock was read at some moment of the trip. If at any it agreed with this one, it is taken to have. */
    private long readingOf(ClockRead read, long askedAt) {
        long least = read.wallMicros() - context.loop().nowMicros();
        long own = ownReading();
        return own <= read.wallMicros() - askedAt + LEEWAY_MICROS ? Math.max(least, own) : least;
    }

    private boolean isUnset() {
        return !wasBelieved && readings.isEmpty();
    }

    private void onReading(int node, long reading) {
        readings.put(node, reading);
        long agreed = !wasBelieved
                ? reading
                : heardAtMicros.keySet().stream()
                        .filter(this::isAlive)
                        .mapToLong(each -> readings.getOrDefault(each, confirmed))
                        .reduce(reading, Math::min);
        confirmed = Math.max(confirmed, Math.min(agreed, ownReading()));
    }

    private boolean isAlive(int node) {
        return context.loop().nowMicros() - heardAtMicros.getOrDefault(node, 0L) < ALIVE_MICROS;
    }

    private long ownReading() {
        return context.loop().wallMicros() - context.loop().nowMicros();
    }
}
