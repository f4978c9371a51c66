package braid.fanout;

import braid.merge.PageSource;
import braid.model.BraidException;
import braid.model.Page;
import braid.model.Position;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * One source of pages, its ring, and the subscribers within that ring. It moves at the pace of the fastest. Live and
 * historical reading differ only in where their flow is.
 */
final class Flow implements PageSource.Sink {
    /** Pages that everyone has had are kept this long, for those who reconnect. */
    private static final long KEEP_PAGES_MICROS = 250_000;

    private static final long RECENT_MICROS = 500_000;
    private static final long MAX_YIELD_MICROS = 5_000_000;

    final Topic topic;
    /** All flows of the topic, this one included. */
    final List<Flow> siblings;

    final Ring ring;
    final long openedAt;
    private final Flows flows;
    private final PageSource source;
    private final Set<Subscriber> subscribers = new LinkedHashSet<>();
    /** The end of the last page that any subscriber has been sent. */
    private Position taken;

    private long takenAt;
    private boolean answered;
    private boolean advanced;
    /** The weight of taken pages for which the source has not been released. */
    private int withheld;

    private long yieldingSince = Long.MAX_VALUE;

    Flow(Flows flows, Topic topic, List<Flow> siblings, Position start, Function<PageSource.Sink, PageSource> sources) {
        this.flows = flows;
        this.topic = topic;
        this.siblings = siblings;
        this.ring = new Ring(start);
        this.taken = start;
        this.openedAt = flows.now();
        this.takenAt = openedAt;
        this.source = sources.apply(this);
    }

    void open() {
        source.open();
    }

    /** Returns whether the source has accepted the start, so that an empty page would be a true answer. */
    boolean hasAnswered() {
        return answered;
    }

    /** Returns whether the stream has really come past a position, as it has not for a start in the future. */
    boolean hasLeftBehind(Position position) {
        return advanced && position.isBefore(ring.start());
    }

    List<Subscriber> subscribers() {
        return new ArrayList<>(subscribers);
    }

    void add(Subscriber subscriber) {
        subscribers.add(subscriber);
    }

    void remove(Subscriber subscriber) {
        if (subscribers.remove(subscriber) && subscribers.isEmpty()) {
            source.close();
            flows.forget(this);
        }
    }

    void await(long stamp) {
        source.await(stamp);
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
        }
        goOn();
    }

    /** Releases the source, unless it is better to wait a little for a flow that is catching up with this one. */
    void goOn() {
        if (withheld == 0) {
            return;
        }
        if (flows.isBeingCaughtUp(this)) {
            yieldingSince = Math.min(yieldingSince, flows.now());
            if (flows.now() - yieldingSince < MAX_YIELD_MICROS) {
                return;
            }
        } else {
            yieldingSince = Long.MAX_VALUE;
        }
        source.release(withheld);
        withheld = 0;
    }

    /** Returns whether it is moving, and as fast as its source allows. */
    boolean isRacing() {
        return flows.now() - takenAt < RECENT_MICROS && subscribers.stream().anyMatch(Subscriber::canSend);
    }

    /** Returns whether pages have been waiting since a moment, with no subscriber able to take them. */
    boolean isStalledSince(long moment) {
        return takenAt < moment
                && taken.isBefore(ring.head())
                && subscribers.stream().noneMatch(Subscriber::canSend);
    }

    /** Drops old pages. Those who still needed them fall off, and find another flow when they can take more. */
    void trim() {
        Position start = ring.start();
        Position slowest = taken;
        for (Subscriber subscriber : subscribers) {
            slowest = subscriber.position().isBefore(slowest) ? subscriber.position() : slowest;
        }
        ring.dropThrough(slowest, Long.MAX_VALUE, flows.now() - KEEP_PAGES_MICROS);
        ring.dropThrough(taken, flows.ringBytes(), Long.MIN_VALUE);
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
        if (ring.bytes() > flows.ringBytes()) {
            trim();
        }
    }

    @Override
    public void onPage(Page page) {
        answered = true;
        if (ring.head().isBefore(page.to())) {
            advanced = true;
            ring.add(page, flows.now());
        } else {
            source.release(page.weight());
        }
        flows.onPage(this);
    }

    @Override
    public void onFailed(BraidException reason) {
        for (Subscriber subscriber : subscribers()) {
            if (reason.isRetryable() || subscriber.position().equals(ring.head())) {
                subscriber.end(reason);
            } else {
                subscriber.fallOff(); // A final answer about the head of the ring need not be the answer for it.
            }
        }
    }
}
