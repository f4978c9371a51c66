package braid.fanout;

import braid.host.Loop;
import braid.merge.OpeningPacer;
import braid.merge.PageSource;
import braid.model.BraidException;
import braid.model.Page;
import braid.model.Position;
import braid.model.Stamps;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One source of pages, its ring, and the subscribers within that ring. Live and historical reading differ only in where
 * their flow is.
 *
 * <p>The foremost flow of a topic moves at the pace of its fastest subscriber. One that trails also waits for its slower
 * ones, and for a flow that is closing in, as long as it still gives more than each would get by reading alone.
 */
final class Flow implements PageSource.Sink {
    /** Pages that everyone has had are kept this long, for those who reconnect. */
    private static final long KEEP_PAGES_MICROS = 250_000;

    /** One that is slow to open keeps them longer, and itself too. A reader of HTTP pages leaves after each. */
    private static final long KEEP_SLOW_MICROS = 2_000_000;

    /** A flow this far behind the clock reads history. */
    private static final long HISTORY_MILLIS = 1_500;

    /** It keeps only so much of what everyone has had. History comes so fast that the rest would lengthen the collector's pauses. */
    private static final long KEEP_HISTORY_BYTES = 128 << 10;

    private static final long MAX_PATIENCE_MICROS = 5_000_000;

    /** So many readers save several times the CPU that repacking a page once costs here. See journal/codec.md. */
    private static final int WORTH_REPACKING = 8;

    final FlowKey topic;
    final SharedRead sharedRead;

    final Ring ring;
    private final Flows flows;
    private final PageSource source;
    private final Set<Subscriber> subscribers = new LinkedHashSet<>(2);
    /** A copy to go through, since serving one may remove it. Null once it is out of date. */
    private @Nullable List<Subscriber> snapshot;

    /** The end of the last page that any subscriber has been sent. */
    private Position taken;

    private long takenAt;
    private long answeredAt = Long.MAX_VALUE;
    private long front = Long.MAX_VALUE;
    private long leftAt;
    private boolean advanced;
    private boolean failed;
    private boolean closed;
    /** The weight of taken pages for which the source has not been released. */
    private int withheld;

    private long patientUntil = Long.MIN_VALUE;
    private Loop.@Nullable Timer endOfPatience;

    Flow(
            Flows flows,
            FlowKey topic,
            SharedRead sharedRead,
            Position start,
            Function<PageSource.Sink, PageSource> sources) {
        this.flows = flows;
        this.topic = topic;
        this.sharedRead = sharedRead;
        this.ring = new Ring(start);
        this.taken = start;
        this.takenAt = flows.now();
        this.source = sources.apply(this);
    }

    /** Opens the source. A merger waits for its turn by itself, as it must again after each hand-off. */
    void open() {
        if (!topic.relayed()) {
            source.open();
            return;
        }
        flows.openings.addFlow(() -> {
            if (closed) {
                return 0;
            }
            source.open();
            return OpeningPacer.SUBSCRIPTION_MICROS;
        });
    }

    /** Returns whether the source has accepted the start, so that an empty page would be a true answer. */
    boolean hasAnswered() {
        return answeredAt != Long.MAX_VALUE;
    }

    /** Returns whether the stream has really come past a position, as it has not for a start in the future. */
    boolean hasPassed(Position position) {
        return advanced && position.isBefore(ring.head());
    }

    boolean isTrailing() {
        return sharedRead.flows.size() > 1 && sharedRead.isPast(ring.head());
    }

    /** A turn begins with the first page, or flows that all wait for theirs would only replace each other. */
    boolean hasServedSince(long moment) {
        return answeredAt < moment;
    }

    /** Returns where its merger invites readers to, or nothing. See {@link Shortcuts}. */
    List<String> shortcut() {
        return source instanceof Upstream upstream ? upstream.shortcut() : List.of();
    }

    boolean hasSubscribers() {
        return !subscribers.isEmpty();
    }

    List<Subscriber> subscribers() {
        if (snapshot == null) {
            snapshot = List.copyOf(subscribers);
        }
        return snapshot;
    }

    void add(Subscriber subscriber) {
        subscribers.add(subscriber);
        snapshot = null;
    }

    void remove(Subscriber subscriber) {
        snapshot = null;
        if (subscribers.remove(subscriber) && subscribers.isEmpty()) {
            leftAt = flows.now();
            flows.activate(this);
            boolean mayComeBack = !subscriber.isOpen(); // An open one has found a better flow, or has stalled.
            if (!mayComeBack || failed || !topic.isSlowToOpen() || flows.hasTooManyUnattended()) {
                close();
            }
        }
    }

    /** Returns whether it has waited long enough for a reader to come back. */
    boolean isAbandoned() {
        return !hasSubscribers() && flows.now() - leftAt >= KEEP_SLOW_MICROS;
    }

    /** Returns whether it has nothing to drop, to release or to join until a page comes to a flow of its topic. */
    boolean isAtRest() {
        return hasSubscribers()
                && !isTrailing()
                && withheld == 0
                && !ring.start().isBefore(ring.head());
    }

    boolean isClosed() {
        return closed;
    }

    /** A quiet stream may wait long for its next empty page, and until then two flows of it could not become one. */
    void askToCatchUp() {
        if (!closed && isTrailing() && !ring.start().isBefore(ring.head())) {
            await(sharedRead.frontAfter(ring.head()));
        }
    }

    void close() {
        closed = true;
        source.close();
        flows.forget(this);
    }

    void await(long stamp) {
        source.await(stamp);
    }

    /** Has it join the flow ahead as soon as it is at that one's stamp. A quiet stream would take a second to say that it has nothing. */
    void hurryTo(long stamp) {
        front = stamp;
        await(stamp);
    }

    /** Lets the source go on, now that a subscriber has come this far. */
    void onReached(Position position) {
        while (taken.isBefore(position)) {
            Page page = ring.after(taken);
            if (page == null || position.isBefore(page.to())) {
                break;
            }
            taken = page.to();
            takenAt = flows.now();
            withheld += page.weight();
            long earned = Math.max(patientUntil, takenAt) + flows.microsAlone(page.weight());
            patientUntil = Math.min(earned, takenAt + MAX_PATIENCE_MICROS);
        }
        goOn();
    }

    /** Releases the source, unless it is better to wait for others. */
    void goOn() {
        if (withheld == 0) {
            return;
        }
        if (isTrailing()) {
            ring.dropThrough(slowest(), flows.ringBytes(true), Long.MIN_VALUE);
            if (ring.bytes() > flows.ringBytes(true) || (isPatient() && sharedRead.isComingTo(ring.start()))) {
                waitNoLongerThanIsEarned();
                return;
            }
        }
        source.release(withheld);
        withheld = 0;
    }

    /** Returns whether it is moving, and not held up by its fastest subscriber. */
    boolean isRacing() {
        return flows.now() - takenAt < MAX_PATIENCE_MICROS
                && subscribers.stream().anyMatch(Subscriber::canSend);
    }

    /** Returns whether pages are waiting, with no subscriber able to take them. */
    boolean isStalled() {
        return taken.isBefore(ring.head()) && subscribers.stream().noneMatch(Subscriber::canSend);
    }

    boolean isStalledSince(long moment) {
        return takenAt < moment && isStalled();
    }

    long takenAt() {
        return takenAt;
    }

    long fetchedBytes() {
        return source.fetchedBytes();
    }

    /** Drops old pages. Those who still needed them fall off, and find another flow when they can take more. */
    void trim() {
        Position start = ring.start();
        boolean trailing = isTrailing();
        Position slowest = slowest();
        long keepMicros = topic.isSlowToOpen() ? KEEP_SLOW_MICROS : KEEP_PAGES_MICROS;
        ring.dropThrough(slowest, Long.MAX_VALUE, flows.now() - keepMicros);
        ring.dropThrough(trailing && isPatient() ? slowest : taken, flows.ringBytes(trailing), Long.MIN_VALUE);
        if (start.isBefore(ring.start())) {
            for (Subscriber subscriber : subscribers()) {
                if (subscriber.position().isBefore(ring.start())) {
                    subscriber.fallOff();
                }
            }
        }
    }

    void pump() {
        subscribers().forEach(Subscriber::pump);
        if (ring.bytes() > KEEP_HISTORY_BYTES && !topic.isSlowToOpen() && readsHistory()) {
            ring.dropThrough(slowest(), KEEP_HISTORY_BYTES, Long.MIN_VALUE);
        }
        if (ring.bytes() > flows.ringBytes(isTrailing())) {
            trim();
            goOn();
        }
        if (ring.head().completeStamp() >= front) {
            sharedRead.join(this);
        }
    }

    @Override
    public void onPage(Page page) {
        answeredAt = Math.min(answeredAt, flows.now());

        if (ring.head().isBefore(page.to())) {
            advanced = true;
            if (page.changes() > 0 && page.to().completeStamp() < front) {
                front = Long.MAX_VALUE; // It is not quiet, and joins at a later page or sweep, like any other.
            }
            ring.add(forSubscribers(page), flows.now());
        } else {
            ring.confirm(page);
            source.release(page.weight());
        }
        if (source instanceof Upstream upstream) {
            upstream.report(subscribers.size());
        }
        flows.onPage(this, page);
    }

    @Override
    public void onFailed(BraidException reason) {
        failed = true;
        if (!hasSubscribers()) {
            close();
        }
        for (Subscriber subscriber : subscribers()) {
            if (reason.isRetryable() || subscriber.position().equals(ring.head())) {
                subscriber.end(reason);
            } else {
                subscriber.fallOff(); // A final answer about the head of the ring need not be the answer for it.
            }
        }
    }

    /** The source is owed the weight that it sent, so the difference is settled at once. */
    private Page forSubscribers(Page page) {
        if (!topic.relayed() || subscribers.size() < WORTH_REPACKING) {
            return page;
        }
        Page quick = page.quickToExpand();
        source.release(page.weight() - quick.weight());
        return quick;
    }

    /** The next sweep would be too late: a slow subscriber that moves between two sweeps would set the pace. */
    private void waitNoLongerThanIsEarned() {
        if (endOfPatience == null) {
            endOfPatience = flows.loop().schedule(Math.max(0, patientUntil - flows.now()), () -> {
                if (!closed) {
                    trim();
                    goOn();
                }
                endOfPatience = null;
                if (!closed && withheld > 0 && isPatient()) {
                    waitNoLongerThanIsEarned();
                }
            });
        }
    }

    /** At first it keeps all, for the rest of a crowd that is coming back from the same place. */
    private boolean readsHistory() {
        return hasServedSince(flows.now() - KEEP_PAGES_MICROS)
                && flows.stampMillis() - Stamps.toMillis(ring.head().stamp()) > HISTORY_MILLIS;
    }

    private boolean isPatient() {
        return flows.now() < patientUntil;
    }

    private Position slowest() {
        Position slowest = taken;
        for (Subscriber subscriber : subscribers) {
            slowest = subscriber.position().isBefore(slowest) ? subscriber.position() : slowest;
        }
        return slowest;
    }
}
