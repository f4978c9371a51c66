package braid.fanout;

import braid.merge.PageSource;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Position;
import braid.model.Stamps;
import braid.peer.NodeContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Puts each subscriber on a flow that covers its position, starts one where there is none, and joins flows that meet.
 * So a reader that falls behind gets a history read of its own, and shares the live pages again once it has caught up.
 *
 * <p>Memory stays bounded however many readers stall: the rings share one budget, a flow that nobody takes from is
 * closed, and those that trail another of their view are limited in number and take turns. Work stays bounded too:
 * trailing flows that are near each other form a convoy, or sixty teams set back by one hiccup would each read history.
 */
final class Flows {
    private static final int MAX_TRAILING = 48;
    private static final long MAX_RING_BYTES = 8 << 20;
    private static final long TURN_MICROS = 1_000_000;
    private static final long CONVOY_STAMPS = Stamps.ofMillis(60_000);
    private static final long SWEEP_MICROS = 250_000;

    /** Makes the source of a new flow. */
    interface Sources {
        PageSource create(Feed feed, Topic topic, Position after, PageSource.Sink sink);
    }

    final Courier courier;

    private final NodeContext context;
    private final Sources sources;
    private final Map<Topic, List<Flow>> byTopic = new HashMap<>();
    private final Set<Flow> all = new LinkedHashSet<>();
    /** Subscribers with no flow, longest waiting first. */
    private final Set<Subscriber> queued = new LinkedHashSet<>();

    private boolean placingSoon;

    Flows(NodeContext context, Sources sources) {
        this.context = context;
        this.sources = sources;
        this.courier = new Courier(context);
        context.loop().every(SWEEP_MICROS, this::sweep);
        context.counters().add("flows", all::size);
        context.counters()
                .add(
                        "ring_bytes",
                        () -> all.stream().mapToLong(flow -> flow.ring.bytes()).sum());
    }

    /** Finds or starts a flow for a subscriber, or queues it. */
    void place(Subscriber subscriber) {
        Position position = subscriber.position();
        List<Flow> siblings = byTopic.getOrDefault(subscriber.topic, List.of());
        Flow best = null;
        boolean trailing = false;
        for (Flow flow : siblings) {
            trailing |= flow.hasLeftBehind(position);
            if (flow.ring.covers(position) && (best == null || best.ring.head().isBefore(flow.ring.head()))) {
                best = flow;
            }
        }
        if (best == null && trailing && all.size() - byTopic.size() >= MAX_TRAILING) {
            queued.add(subscriber);
            return;
        }
        queued.remove(subscriber);
        if (best != null) {
            subscriber.moveTo(best);
        } else {
            start(subscriber);
        }
    }

    void queue(Subscriber subscriber) {
        if (subscriber.isOpen()) {
            queued.add(subscriber);
            placeQueuedSoon();
        }
    }

    void onPage(Flow flow) {
        joinSiblings(flow);
        courier.onPage(flow, isTrailing(flow));
    }

    /** Returns whether a flow trails, and another is racing toward it from not far behind. */
    boolean isBeingCaughtUp(Flow flow) {
        List<Flow> siblings = flow.siblings;
        Position start = flow.ring.start();
        return siblings.size() > 2
                && isTrailing(flow)
                && siblings.stream()
                        .anyMatch(other -> other.ring.head().isBefore(start)
                                && start.stamp() - other.ring.head().stamp() < CONVOY_STAMPS
                                && other.isRacing());
    }

    void forget(Flow flow) {
        all.remove(flow);
        byTopic.computeIfPresent(
                flow.topic, (topic, siblings) -> siblings.remove(flow) && siblings.isEmpty() ? null : siblings);
        placeQueuedSoon();
    }

    void forget(Subscriber subscriber) {
        queued.remove(subscriber);
    }

    void endAll(BraidException reason) {
        List<Subscriber> subscribers = new ArrayList<>(queued);
        all.forEach(flow -> subscribers.addAll(flow.subscribers()));
        subscribers.forEach(subscriber -> subscriber.end(reason));
    }

    /** Returns each ring's share of the budget. */
    long ringBytes() {
        return Math.min(MAX_RING_BYTES, context.config().tuning().ringBytes() / Math.max(1, all.size()));
    }

    int recoveries() {
        return context.catalog().recoveries().size();
    }

    long now() {
        return context.loop().nowMicros();
    }

    private void start(Subscriber first) {
        Feed feed = context.catalog().feed(first.topic.view().feed());
        if (feed == null) {
            first.end(new BraidException(ErrorCode.NOT_FOUND, "The feed was dropped."));
            return;
        }
        Position from = first.position();
        List<Flow> siblings = byTopic.computeIfAbsent(first.topic, topic -> new ArrayList<>());
        Flow flow = new Flow(this, first.topic, siblings, from, sink -> sources.create(feed, first.topic, from, sink));
        all.add(flow);
        siblings.add(flow);
        first.moveTo(flow);
        flow.open();
    }

    private void joinSiblings(Flow flow) {
        List<Flow> siblings = flow.siblings;
        if (siblings.size() > 1) {
            for (Flow other : List.copyOf(siblings)) {
                if (other != flow && all.contains(other) && all.contains(flow)) {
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

    private void placeQueuedSoon() {
        if (!placingSoon && !queued.isEmpty()) {
            placingSoon = true;
            context.loop().execute(() -> {
                placingSoon = false;
                List.copyOf(queued).forEach(Subscriber::pump);
            });
        }
    }

    private void sweep() {
        long turnBegan = now() - TURN_MICROS;
        long waiting = queued.stream().filter(Subscriber::canSend).count();
        for (Flow flow : List.copyOf(all)) {
            joinSiblings(flow); // On a quiet stream no next page will do it, and each flow holds a place.
            flow.trim();
            flow.goOn();
            if (flow.isStalledSince(turnBegan) || (flow.openedAt < turnBegan && isTrailing(flow) && waiting-- > 0)) {
                flow.subscribers().forEach(Subscriber::fallOff);
            }
        }
    }

    private boolean isTrailing(Flow flow) {
        return flow.siblings.size() > 1
                && flow.siblings.stream().anyMatch(other -> other.hasLeftBehind(flow.ring.head()));
    }
}
