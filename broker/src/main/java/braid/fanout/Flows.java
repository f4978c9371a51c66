package braid.fanout;

import braid.catalog.Keeping;
import braid.host.HeapShare;
import braid.host.Loop;
import braid.merge.OpeningPacer;
import braid.merge.PageSource;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Page;
import braid.model.Position;
import braid.peer.NodeContext;
import braid.shard.loss.LossJudge;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Shares out what a node has for its readers: places for flows, memory for rings, and the pace of history. A subscriber
 * goes on a flow that covers its position. One that has fallen behind gets a new flow, or waits for its turn or for its
 * {@link SharedRead}.
 *
 * <p>The rings have a budget, and so has what waits for slow readers. A flow that nobody takes from is closed, and
 * those that trail another of their topic, or wait for a reader to come back, are limited in number.
 */
final class Flows {
    private static final int MAX_TRAILING = 48;
    private static final int MAX_UNATTENDED = 8;
    private static final long MAX_RING_BYTES = 8 << 20;
    private static final long MAX_TRAILING_RING_BYTES = 1 << 20;
    private static final long TURN_MICROS = 1_000_000;
    private static final long SWEEP_MICROS = 250_000;

    /** What flows hold is checked at each sweep, and sooner if this part of the heap has come in pages. */
    private static final int UNCHECKED_PART_OF_HEAP = 64;

    /** Readers that come in a crowd wait this long for the rest of it, so that the hindmost is known. */
    private static final long CROWD_MICROS = 20_000;

    /** Makes the source of a new flow. */
    interface Sources {
        PageSource create(Feed feed, FlowKey topic, Position after, PageSource.Sink sink);
    }

    final PageDispatcher dispatcher;
    final Shortcuts shortcuts;

    /** The subscribers that are not other relays. */
    final Crowd clients;

    final LossJudge judge;
    final OpeningPacer openings;

    private final NodeContext context;
    private final Sources sources;
    private final Map<FlowKey, SharedRead> sharedReads = new HashMap<>();
    private final Set<Flow> all = new LinkedHashSet<>();
    /** The flows that are not {@linkplain Flow#isAtRest at rest}. Sweeps visit only these. */
    private final Set<Flow> active = new LinkedHashSet<>();

    /** Subscribers with no flow, longest waiting first. */
    private final Set<Subscriber> queued = new LinkedHashSet<>();

    /** The flows that trail another of their topic. Each sweep finds them anew. */
    private final Set<Flow> trailing = new LinkedHashSet<>();

    private int topicsWithFlows;
    /** How many subscribers are behind and want to read. Each sweep counts them anew. */
    private int laggards;

    private long uncheckedBytes;
    private boolean placingSoon;
    private Loop.@Nullable Timer crowdTimer;

    Flows(NodeContext context, Crowd clients, OpeningPacer openings, Sources sources) {
        this.clients = clients;
        this.openings = openings;
        this.context = context;
        this.sources = sources;
        this.dispatcher = new PageDispatcher(context);
        this.shortcuts = new Shortcuts(context);
        this.judge = new LossJudge(
                context.catalog(), context.leaders(), context.counters().rollbackSigns()::add);
        context.loop().every(SWEEP_MICROS, this::sweep);
        context.counters().add("flows", all::size);
        context.counters()
                .add(
                        "ring_bytes",
                        () -> active.stream()
                                .mapToLong(flow -> flow.ring.bytes())
                                .sum());
    }

    /** Finds or starts a flow for a subscriber, or queues it. */
    void place(Subscriber subscriber) {
        SharedRead sharedRead = enqueue(subscriber);
        Position position = subscriber.position();
        Flow covering = sharedRead.covering(position);
        if (covering != null) {
            board(subscriber, covering);
        } else if (!sharedRead.isPast(position)) {
            start(subscriber, sharedRead);
        } else if (!hasPlaceFor(subscriber.topic) || waitsForSharedRead(subscriber)) {
            return;
        } else if (!isCrowded(sharedRead)) {
            start(subscriber, sharedRead);
        } else if (now() - subscriber.openedAt >= CROWD_MICROS) {
            start(sharedRead.hindmostFrom(subscriber), sharedRead);
        } else if (crowdTimer == null) {
            crowdTimer = loop().schedule(CROWD_MICROS, () -> {
                crowdTimer = null;
                placeQueuedSoon();
            });
        }
    }

    void queue(Subscriber subscriber) {
        if (subscriber.isOpen()) {
            enqueue(subscriber);
            placeQueuedSoon();
        }
    }

    void activate(Flow flow) {
        if (!flow.isClosed()) {
            active.add(flow);
        }
    }

    void onPage(Flow flow, Page page) {
        flow.sharedRead.flows.forEach(this::activate);
        boolean trails = flow.isTrailing();
        if (trails) {
            flow.sharedRead.reachedBy(flow).forEach(subscriber -> board(subscriber, flow));
        }
        flow.sharedRead.join(flow);
        dispatcher.onPage(flow, page, trails);
        uncheckedBytes += page.weight();
        if (uncheckedBytes > context.host().heapBytes() / UNCHECKED_PART_OF_HEAP) {
            uncheckedBytes = 0;
            loop().execute(this::limitWaitingFlows);
        }
    }

    void forget(Flow flow) {
        all.remove(flow);
        active.remove(flow);
        trailing.remove(flow);
        if (flow.sharedRead.flows.remove(flow) && flow.sharedRead.flows.isEmpty()) {
            topicsWithFlows--;
        }
        dropIfEmpty(flow.topic);
        placeQueuedSoon();
    }

    void forget(Subscriber subscriber) {
        if (queued.remove(subscriber)) {
            sharedReadOf(subscriber.topic).waiting.remove(subscriber);
            dropIfEmpty(subscriber.topic);
        }
    }

    List<Subscriber> subscribers() {
        List<Subscriber> subscribers = new ArrayList<>(queued);
        all.forEach(flow -> subscribers.addAll(flow.subscribers()));
        return subscribers;
    }

    void endAll(BraidException reason) {
        subscribers().forEach(subscriber -> subscriber.end(reason));
        unattended().forEach(Flow::close);
    }

    /** Their subscribers get new flows. */
    void closeWhere(Predicate<Flow> isStale) {
        for (Flow flow : all.stream().filter(isStale).toList()) {
            if (flow.hasSubscribers()) {
                flow.subscribers().forEach(Subscriber::fallOff);
            } else {
                flow.close();
            }
        }
    }

    boolean hasTooManyUnattended() {
        return unattended().size() > MAX_UNATTENDED;
    }

    /** Returns a ring's share of the budget. Readers who are behind take none of it from those who are live. */
    long ringBytes(boolean trails) {
        long share = ringBudget() / Math.max(1, topicsWithFlows);
        return Math.min(trails ? MAX_TRAILING_RING_BYTES : MAX_RING_BYTES, share);
    }

    /** Returns how long so many bytes of history would take if everyone who is behind read alone. */
    long microsAlone(int bytes) {
        return 1_000_000L * bytes * laggards / context.config().tuning().historyBytesPerSecond();
    }

    /** Makes a snapshot the remedy for an expired cursor, if the view has one. Only the client's own node does so. */
    BraidException withRemedy(BraidException reason, FlowKey key) {
        Feed feed = key.relayed() && !key.view().firstLayout()
                ? context.catalog().feed(key.view().feed())
                : null;
        return feed == null ? reason : Keeping.withRemedy(reason, context.catalog(), feed);
    }

    boolean areGroupsInDoubt() {
        return !context.catalog().recoveriesWithGroupsInDoubt().isEmpty();
    }

    int recoveries() {
        return context.catalog().recoveries().size();
    }

    Loop loop() {
        return context.loop();
    }

    long now() {
        return context.loop().nowMicros();
    }

    long stampMillis() {
        return context.stampMillis();
    }

    private long ringBudget() {
        return Math.min(context.config().tuning().ringBytes(), HeapShare.RINGS.of(context.host()));
    }

    private List<Flow> unattended() {
        return active.stream().filter(flow -> !flow.hasSubscribers()).toList();
    }

    private SharedRead sharedReadOf(FlowKey topic) {
        return sharedReads.computeIfAbsent(topic, key -> new SharedRead());
    }

    private void dropIfEmpty(FlowKey topic) {
        sharedReads.computeIfPresent(
                topic,
                (key, sharedRead) -> sharedRead.flows.isEmpty() && sharedRead.waiting.isEmpty() ? null : sharedRead);
    }

    private SharedRead enqueue(Subscriber subscriber) {
        SharedRead sharedRead = sharedReadOf(subscriber.topic);
        sharedRead.waiting.add(subscriber);
        if (queued.add(subscriber) && sharedRead.isPast(subscriber.position())) {
            laggards++;
        }
        return sharedRead;
    }

    private void board(Subscriber subscriber, Flow flow) {
        forget(subscriber);
        subscriber.moveTo(flow);
    }

    /** Returns whether so many are behind that reading alone would cost each more time than waiting for the others. */
    private boolean isCrowded(SharedRead sharedRead) {
        return laggards > MAX_TRAILING || sharedRead.flows.size() > 2;
    }

    /**
     * A relayed flow waits for a merger's flow, which may be on this very node. If it could take that one's place, both
     * would wait for ever.
     */
    private boolean hasPlaceFor(FlowKey topic) {
        return trailing.size() < MAX_TRAILING
                || (!topic.relayed()
                        && trailing.stream()
                                        .filter(flow -> !flow.topic.relayed())
                                        .count()
                                < MAX_TRAILING);
    }

    private boolean waitsForSharedRead(Subscriber subscriber) {
        SharedRead sharedRead = sharedReadOf(subscriber.topic);
        return isCrowded(sharedRead) && sharedRead.isComingTo(subscriber.position());
    }

    private void start(Subscriber first, SharedRead sharedRead) {
        Feed feed = context.catalog().feed(first.topic.view().feed());
        if (feed == null) {
            first.end(new BraidException(ErrorCode.NOT_FOUND, "The feed was dropped."));
            return;
        }
        Position from = first.position();
        Flow flow =
                new Flow(this, first.topic, sharedRead, from, sink -> sources.create(feed, first.topic, from, sink));
        all.add(flow);
        topicsWithFlows += sharedRead.flows.isEmpty() ? 1 : 0;
        sharedRead.flows.add(flow);
        activate(flow);
        if (flow.isTrailing()) {
            trailing.add(flow);
        }
        board(first, flow);
        flow.open();
        if (flow.isTrailing()) {
            flow.hurryTo(sharedRead.frontAfter(from));
        } else if (sharedRead.flows.size() > 1) {
            // Only a page beyond its start shows the others that they trail, and a quiet stream would take a second to
            // send one.
            flow.await(from.completeStamp() + 1);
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
        unattended().stream().filter(Flow::isAbandoned).forEach(Flow::close);
        laggards = 0;
        trailing.clear();
        active.stream().filter(Flow::isTrailing).forEach(trailing::add);
        for (Flow flow : trailing) {
            laggards += flow.subscribers().size();
        }
        List<Subscriber> ready = queued.stream().filter(Subscriber::isReady).toList();
        laggards += ready.size();
        long placesWanted = placesWantedBy(ready) - (MAX_TRAILING - trailing.size());
        long turnBegan = now() - TURN_MICROS;
        for (Flow flow : List.copyOf(active)) {
            flow.sharedRead.join(flow); // On a quiet stream no next page will do it, and each flow holds a place.
            flow.askToCatchUp();
            flow.trim();
            flow.goOn();
            if (flow.isStalledSince(turnBegan)
                    || (flow.hasServedSince(turnBegan) && flow.isTrailing() && placesWanted-- > 0)) {
                flow.subscribers().forEach(Subscriber::fallOff);
            }
        }
        active.removeIf(Flow::isAtRest);
        limitWaitingFlows();
        placeQueuedSoon();
    }

    /** Closes those that have waited longest. Their subscribers get new flows when they can take more. */
    private void limitWaitingFlows() {
        if (active.stream().mapToLong(flow -> flow.ring.bytes()).sum() > ringBudget()) {
            List.copyOf(active).forEach(Flow::trim); // Each filled its share while there were fewer.
        }
        List<Flow> waiting = active.stream()
                .filter(flow -> flow.hasSubscribers() && flow.isStalled())
                .sorted(Comparator.comparingLong(Flow::takenAt).reversed())
                .toList();
        long room = HeapShare.WAITING_FLOWS.of(context.host());
        for (Flow flow : waiting) {
            if (room > 0) {
                room -= flow.fetchedBytes();
            } else {
                flow.subscribers().forEach(Subscriber::fallOff);
            }
        }
    }

    /** One place will do for all of a topic who wait, and none for those whose shared read is coming. */
    private long placesWantedBy(List<Subscriber> waiting) {
        return waiting.stream()
                .filter(subscriber -> !waitsForSharedRead(subscriber))
                .map(subscriber -> subscriber.topic)
                .distinct()
                .count();
    }
}
