package braid.fanout;

import braid.merge.PageSource;
import braid.model.BraidException;
import braid.model.Page;
import braid.model.Position;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * One source of pages, its ring, and the subscribers within that ring. It moves at the pace of the fastest. Live and
 * historical reading differ only in where their flow is.
 */
final class Flow implements PageSource.Sink {
    private static final long KEEP_PAGES_MICROS = 2_000_000;

    final Topic topic;
    final Ring ring;
    final long openedAt;
    private final Flows flows;
    private final PageSource source;
    private final Set<Subscriber> subscribers = new LinkedHashSet<>();
    /** The end of the last page that any subscriber has been sent. */
    private Position taken;

    private long takenAt;
    private boolean answered;

    Flow(Flows flows, Topic topic, Position start, Function<PageSource.Sink, PageSource> sources) {
        this.flows = flows;
        this.topic = topic;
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

    List<Subscriber> subscribers() {
        return List.copyOf(subscribers);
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
                return;
            }
            taken = page.to();
            takenAt = flows.now();
            source.release(page.weight());
        }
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
        ring.trim(flows.ringBytes(), flows.now() - KEEP_PAGES_MICROS, taken);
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
        trim();
    }

    @Override
    public void onPage(Page page) {
        answered = true;
        if (ring.head().isBefore(page.to())) {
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
