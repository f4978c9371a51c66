package braid.peer;

import braid.catalog.Catalog;
import braid.host.Loop;
import braid.link.Dispatcher;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.peer.PeerProtocol.BelievedClock;
import braid.peer.PeerProtocol.ClockRead;
import braid.peer.PeerProtocol.ReadBelievedClock;
import braid.peer.PeerProtocol.ReadClock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a node the time, though its wall clock may be wrong.
 *
 * <p>Stamps never fall, so a time that is too late would misdate every later change until it arrives. The node's clock is
 * therefore believed only as far as its neighbours' bear it out: one of them after a start, and all that are alive after a
 * leap. Until then the time runs on from the last that was confirmed, by the monotonic clock. While the clock is believed,
 * this costs no message. A clock that is behind shows only when it is {@linkplain #compare compared}.
 */
public final class ClockJudge {
    /** A clock may be this far beyond what is confirmed, since a reading is late by the time of its trip. */
    public static final long LEEWAY_MICROS = 1_000_000;

    private static final long ALIVE_MICROS = 2_000_000;
    private static final long ASK_AGAIN_MICROS = 500_000;
    private static final long ASK_SOON_MICROS = 20_000;
    private static final long PATIENCE_MICROS = 1_000_000;
    private static final long COMPARISON_LIFE_MICROS = 10_000_000;

    /**
     * The readings are times less the monotonic clock's.
     *
     * @param latest the median of the clocks, believed or not; or the highest number, if no second clock answered
     */
    private record Comparison(long agreed, long latest, long own, long atMicros) {}

    private final Loop loop;
    private final Catalog catalog;
    private final Peers peers;
    private final int self;
    private final Map<Integer, Long> heardAtMicros = new TreeMap<>();
    private final Set<Integer> asked = new TreeSet<>();

    /** These are times less the monotonic clock's, so they hold from one moment to the next. */
    private final Map<Integer, Long> readings = new TreeMap<>();

    private long confirmed;
    private boolean wasBelieved;
    private boolean hasSignOfLag;
    private Comparison comparison = new Comparison(0, 0, 0, Long.MIN_VALUE / 2);

    public ClockJudge(Loop loop, Catalog catalog, Peers peers, int self) {
        this.self = self;
        this.loop = loop;
        this.catalog = catalog;
        this.peers = peers;
        this.confirmed = -loop.nowMicros();
    }

    public void serve(Dispatcher dispatcher) {
        dispatcher.serve(
                ReadClock.class, (link, read) -> CompletableFuture.completedFuture(new ClockRead(loop.wallMicros())));
        dispatcher.serve(
                ReadBelievedClock.class,
                (link, read) -> isUncompared()
                        ? Futures.refused(ErrorCode.UNAVAILABLE, "The node has yet to compare its clock.")
                        : CompletableFuture.completedFuture(
                                new BelievedClock(believedReading() + loop.nowMicros(), loop.wallMicros())));
    }

    /** Returns milliseconds since 1970, by a recent comparison if there is one, and otherwise as far as the clock is believed. */
    public long millis() {
        boolean holds = loop.nowMicros() - comparison.atMicros < COMPARISON_LIFE_MICROS
                && Math.abs(ownReading() - comparison.own) < LEEWAY_MICROS;
        return ((holds ? comparison.agreed : believedReading()) + loop.nowMicros()) / 1000;
    }

    /** Returns the latest that the time may be. A clock that has just been set right is doubted for a moment. */
    public long latestMillis() {
        return Math.max(millis(), loop.wallMicros() / 1000);
    }

    /** Gives {@link #millis} once that is the median of what this node and its neighbours believe. Never fails. */
    public CompletableFuture<Long> compare() {
        List<Integer> alive =
                heardAtMicros.keySet().stream().filter(this::isAlive).toList();
        List<Long> beliefs = new ArrayList<>();
        List<Long> shown = new ArrayList<>();
        List<CompletableFuture<Boolean>> answers = new ArrayList<>();
        for (int node : alive.isEmpty() ? catalog.replicasOf(Catalog.SHARD) : alive) {
            if (node != self) {
                CompletableFuture<Boolean> heard = peers.call(node, new ReadBelievedClock())
                        .thenApply(read -> {
                            beliefs.add(read.believedMicros() - loop.nowMicros());
                            return shown.add(read.wallMicros() - loop.nowMicros());
                        });
                answers.add(Futures.within(loop, PATIENCE_MICROS, heard, false));
            }
        }
        return Futures.all(answers).thenApply(all -> {
            if (beliefs.isEmpty() || !isUncompared()) {
                beliefs.add(believedReading());
            }
            shown.add(ownReading());
            // The others' readings are late by their trips, so they do not overrule a clock that is just ahead of them.
            long median = median(beliefs);
            long lead = believedReading() - median;
            comparison = new Comparison(
                    lead > 0 && lead <= LEEWAY_MICROS ? median + lead : median,
                    shown.size() == 1 && catalog.nodes() > 1 ? Long.MAX_VALUE : median(shown),
                    ownReading(),
                    loop.nowMicros());
            return millis();
        });
    }

    /** Returns whether the last comparison leaves it possible that a time has come. */
    public boolean mayHaveReached(long millis) {
        return millis - loop.nowMicros() / 1000 <= comparison.latest / 1000;
    }

    /** Returns whether no neighbour answered the last comparison. */
    public boolean wasComparedAlone() {
        return comparison.latest == Long.MAX_VALUE;
    }

    /** Returns, once, whether this clock has gone back, or one that was read at the node's start was ahead of it. */
    public boolean takeSignOfLag() {
        boolean news = hasSignOfLag;
        hasSignOfLag = false;
        return news;
    }

    private static long median(List<Long> readings) {
        return readings.stream().sorted().toList().get(readings.size() / 2);
    }

    /** Returns whether the node has neighbours, and has read none of their clocks since its start. */
    public boolean isUncompared() {
        return isUnset() && doubtedMicros() != 0;
    }

    /** Believes the clock if all neighbours have fallen silent, and returns whether they have. */
    public boolean believeIfAlone() {
        boolean isAlone = hearsNoNeighbour();
        if (isAlone) {
            confirmed = ownReading();
        }
        return isAlone;
    }

    public boolean hearsNoNeighbour() {
        return heardAtMicros.keySet().stream().noneMatch(this::isAlive);
    }

    /** Notes a node with which this one shares a shard. It is heard before it can have voted. */
    public void onHeard(int node) {
        heardAtMicros.put(node, loop.nowMicros());
        doubtedMicros();
    }

    /** Returns by how much this node's clock is beyond belief, and if it is, asks the neighbours. */
    public long doubtedMicros() {
        if (heardAtMicros.isEmpty() || catalog.nodes() == 1) {
            return 0;
        }
        hasSignOfLag |= ownReading() < confirmed - LEEWAY_MICROS;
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
            long askedAt = loop.nowMicros();
            Runnable rest =
                    () -> loop.schedule(isUnset() ? ASK_SOON_MICROS : ASK_AGAIN_MICROS, () -> asked.remove(node));
            Futures.whenDone(
                    loop,
                    peers.call(node, new ReadClock()),
                    read -> {
                        onReading(node, readingOf(read, askedAt));
                        rest.run();
                    },
                    silent -> rest.run());
        }
    }

    /** The other clock was read at some moment of the trip. If at any it agreed with this one, it is taken to have. */
    private long readingOf(ClockRead read, long askedAt) {
        long least = read.wallMicros() - loop.nowMicros();
        long own = ownReading();
        return own <= read.wallMicros() - askedAt + LEEWAY_MICROS ? Math.max(least, own) : least;
    }

    private boolean isUnset() {
        return !wasBelieved && readings.isEmpty();
    }

    private void onReading(int node, long reading) {
        readings.put(node, reading);
        hasSignOfLag |= !wasBelieved && reading > ownReading() + LEEWAY_MICROS;
        long agreed = !wasBelieved
                ? reading
                : heardAtMicros.keySet().stream()
                        .filter(this::isAlive)
                        .mapToLong(each -> readings.getOrDefault(each, confirmed))
                        .reduce(reading, Math::min);
        confirmed = Math.max(confirmed, Math.min(agreed, ownReading()));
    }

    private boolean isAlive(int node) {
        return loop.nowMicros() - heardAtMicros.getOrDefault(node, 0L) < ALIVE_MICROS;
    }

    /** Returns this clock as far as it is believed, less the monotonic one. */
    public long believedReading() {
        return ownReading() - (isUnset() ? 0 : doubtedMicros());
    }

    private long ownReading() {
        return loop.wallMicros() - loop.nowMicros();
    }
}
