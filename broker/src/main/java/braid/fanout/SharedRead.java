package braid.fanout;

import braid.model.Position;
import braid.model.Stamps;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The flows of one topic and the subscribers who wait for one: who is ahead of whom, and who can travel together.
 *
 * <p>Sixty teams that one hiccup has set back must not read history sixty times, or the extra work keeps them behind.
 * So the hindmost goes first and takes up the others as it reaches them, and flows that meet become one.
 */
final class SharedRead {
    private static final long MAX_GAP_STAMPS = Stamps.ofMillis(60_000);
    private static final int MAX_GAP_IN_LAGS = 3;

    // These start small, since a node may have tens of thousands of topics with one reader each.
    final List<Flow> flows = new ArrayList<>(1);
    final Set<Subscriber> waiting = new LinkedHashSet<>(2);

    /** Returns the foremost flow whose ring covers a position. */
    @Nullable
    Flow covering(Position position) {
        Flow best = null;
        for (Flow flow : flows) {
            if (flow.ring.covers(position) && (best == null || best.ring.head().isBefore(flow.ring.head()))) {
                best = flow;
            }
        }
        return best;
    }

    /** Returns whether the stream is known to go on after a position. */
    boolean isPast(Position position) {
        for (Flow flow : flows) {
            if (flow.hasPassed(position)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the stamp through which the stream is known to be complete, or else that of the position. */
    long frontAfter(Position position) {
        return flows.stream()
                .filter(flow -> flow.hasPassed(position))
                .mapToLong(flow -> flow.ring.head().completeStamp())
                .max()
                .orElse(position.completeStamp());
    }

    /** Returns whether a flow that is worth waiting for is on its way to a position. */
    boolean isComingTo(Position position) {
        return flows.stream().anyMatch(flow -> isCloseBehind(flow.ring.head(), position) && flow.isRacing());
    }

    /** Returns the last of the waiting subscribers that this one would wait for, or itself. */
    Subscriber hindmostFrom(Subscriber subscriber) {
        Subscriber hindmost = subscriber;
        for (Subscriber other : waiting) {
            if (other.position().isBefore(hindmost.position())
                    && other.isReady()
                    && isCloseBehind(other.position(), subscriber.position())) {
                hindmost = other;
            }
        }
        return hindmost;
    }

    /** Returns the waiting subscribers that a flow has reached. */
    List<Subscriber> reachedBy(Flow flow) {
        return waiting.stream()
                .filter(subscriber -> subscriber.isReady() && flow.ring.covers(subscriber.position()))
                .toList();
    }

    /** Joins a flow with any other that it has met. */
    void join(Flow flow) {
        if (flows.size() > 1) {
            for (Flow other : List.copyOf(flows)) {
                if (other != flow && other.hasSubscribers() && flow.hasSubscribers()) {
                    join(flow, other);
                }
            }
        }
    }

    /** Moves to the flow that is further on whoever it can serve. */
    private static void join(Flow one, Flow other) {
        Flow ahead = other.ring.head().isBefore(one.ring.head()) ? one : other;
        Flow behind = ahead == one ? other : one;
        if (ahead.hasAnswered() && ahead.ring.covers(behind.ring.head())) {
            for (Subscriber subscriber : behind.subscribers()) {
                if (ahead.ring.covers(subscriber.position())) {
                    subscriber.moveTo(ahead);
                    subscriber.pump();
                }
            }
        }
    }

    /** A reader that is nearly live waits for nobody who is much further back. */
    private boolean isCloseBehind(Position behind, Position position) {
        long lag = 0;
        for (Flow flow : flows) {
            if (flow.hasPassed(position)) {
                lag = Math.max(lag, flow.ring.head().stamp() - position.stamp());
            }
        }
        long gap = position.stamp() - behind.stamp();
        return behind.isBefore(position) && gap < MAX_GAP_STAMPS && gap / MAX_GAP_IN_LAGS < lag;
    }
}
