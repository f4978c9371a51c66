package braid.kafka;

import braid.kafka.Claims.Claim;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.protocol.KafkaProtocol.Goal;
import braid.protocol.Numbering;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a topic, as far as this frontend has it: its flows, its end, where its consumers are, and the
 * fetches that wait for it. All but {@link #has} count in positions; see {@link Numbering}.
 */
final class Partition {
    private static final long IDLE_MICROS = 5_000_000;
    private static final long BEHIND_MILLIS = 2_000;

    /** A consumer that is no further ahead of a flow than this waits for it, rather than opening another. */
    private static final int NEAR_CHANGES = 2_000;

    /** The same in a crowded cache, where a new flow also goes back this far to fetch others. */
    private static final int SHARED_READ_CHANGES = 50_000;

    private record Place(long position, long atMicros) {}

    final Feed feed;
    final int stream;
    final Numbering numbering;

    private final Cache cache;
    private final Set<Fetch> waiting = new LinkedHashSet<>();
    private final List<Flow> flows = new ArrayList<>();
    private final Map<Connection, Place> places = new LinkedHashMap<>();
    private int hurried;
    private long end;
    private boolean extended;
    private boolean askingForEnd;

    Partition(Cache cache, Claim claim) {
        this.cache = cache;
        this.feed = claim.feed();
        this.stream = claim.stream();
        this.numbering = claim.numbering();
    }

    /** Returns the highest end that this frontend has heard of. Everything below it is committed. */
    long end() {
        return end;
    }

    /** Returns whether an offset is known to exist, or throws if it is unsafe. */
    boolean has(long offset) {
        return numbering.positionOf(offset) <= end;
    }

    /** The refusal makes each consumer claim anew, and so have its offset checked. */
    void requireRecoveries(int recoveries) {
        if (recoveries != numbering.recoveries()) {
            throw new BraidException(ErrorCode.UNAVAILABLE, "A shard was recovered by force.");
        }
    }

    void onEnd(long position) {
        end = Math.max(end, position);
    }

    void onExtended(long position, long bytes) {
        extended = true;
        onEnd(position);
        waiting.forEach(fetch -> fetch.onMore(bytes));
    }

    void onAsked(Fetch fetch) {
        if (waiting.add(fetch) && !fetch.isPatient()) {
            hurried++;
        }
    }

    /** Notes what a consumer will ask for next. */
    void onAnswered(Fetch fetch, Connection consumer, long position) {
        if (waiting.remove(fetch) && !fetch.isPatient()) {
            hurried--;
        }
        places.put(consumer, new Place(position, cache.loop.nowMicros()));
        flows.forEach(Flow::resumeSoon);
    }

    /** Returns whether a fetch wants changes as soon as they come. */
    boolean isInAHurry() {
        return hurried > 0;
    }

    void pullDeferred() {
        flows.forEach(Flow::pullDeferred);
    }

    void wake() {
        waiting.forEach(cache::wakeSoon);
    }

    /** Adds what is at hand from a position that exists, and sees to it that more comes. */
    void read(long position, Chunks into, int maxBytes, boolean firstAnyway) {
        Flow best = flowFor(position);
        if (best != null) {
            best.read(position, into, maxBytes, firstAnyway);
        } else if (flows.isEmpty() || position == end) {
            open(position, position);
        } else if (cache.hasRoomToTrail(this)) {
            open(cache.isCrowded() ? rearOfSharedRead(position) : position, position);
        }
    }

    /** Returns the position of the last consumer that is at or beyond a position. */
    long rearFrom(long start) {
        long rear = Long.MAX_VALUE;
        for (Place place : places.values()) {
            rear = place.position >= start ? Math.min(rear, place.position) : rear;
        }
        return rear;
    }

    long consumersBetween(long first, long last) {
        return places.values().stream()
                .filter(place -> place.position >= first && place.position <= last)
                .count();
    }

    /** Returns the flow that is furthest on, which live consumers share. */
    @Nullable
    Flow leading() {
        Flow leading = null;
        for (Flow flow : flows) {
            leading = leading == null || flow.end() > leading.end() ? flow : leading;
        }
        return leading;
    }

    List<Flow> trailing() {
        List<Flow> trailing = new ArrayList<>(flows);
        trailing.remove(leading());
        return trailing;
    }

    void close(Flow flow) {
        flows.remove(flow);
        flow.close();
        cache.onTrailing(flows.isEmpty() ? 0 : -1);
    }

    /** Returns whether anything is left. */
    boolean sweep() {
        long usedSince = cache.loop.nowMicros() - IDLE_MICROS;
        places.entrySet().removeIf(each -> !each.getKey().isOpen() || each.getValue().atMicros < usedSince);
        for (Flow flow : List.copyOf(flows)) {
            flow.trim();
            flow.resumeSoon();
            if (flow.usedAt() < usedSince || (flow.hasFailed() && flow.usedAt() < usedSince + IDLE_MICROS / 2)) {
                close(flow);
            }
        }
        Flow leading = leading();
        if (extended && leading != null && leading.completeMillis() < cache.loop.wallMicros() / 1000 - BEHIND_MILLIS) {
            askForEnd();
        }
        extended = false;
        wake();
        return !flows.isEmpty() || !waiting.isEmpty();
    }

    private @Nullable Flow flowFor(long position) {
        int reach = cache.isCrowded() && position < end ? SHARED_READ_CHANGES : NEAR_CHANGES;
        Flow best = null;
        for (Flow flow : flows) {
            if (flow.covers(position, reach) && (best == null || flow.end() > best.end())) {
                best = flow;
            }
        }
        return best;
    }

    private long rearOfSharedRead(long position) {
        return places.values().stream()
                .mapToLong(Place::position)
                .filter(other -> other >= position - SHARED_READ_CHANGES && flowFor(other) == null)
                .reduce(position, Math::min);
    }

    private void open(long start, long wanted) {
        cache.onTrailing(flows.isEmpty() ? 0 : 1);
        Flow flow = new Flow(cache, this, start, wanted);
        flows.add(flow);
        flow.open();
    }

    /** With no live flow, this is what keeps the lag true that consumers report. */
    private void askForEnd() {
        if (!askingForEnd) {
            askingForEnd = true;
            Futures.whenDone(
                    cache.loop,
                    cache.find(this, Goal.RECENT, 0).whenComplete((recent, failure) -> askingForEnd = false),
                    recent -> onEnd(recent.changes()),
                    later -> {});
        }
    }
}
