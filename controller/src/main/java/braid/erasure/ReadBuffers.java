package braid.erasure;

import braid.fanout.Subscriptions;
import braid.model.Feed;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Makes a node give up the changes that it has in memory for its readers, so that a new reader gets no erased value from there. */
public final class ReadBuffers {
    /** Pages pass a merger, a relay and a frontend. Each can refill from the one before, so it takes as many drops on all nodes. */
    static final int LAYERS = 3;

    private final Subscriptions subscriptions;
    private final Map<Integer, Long> dropsByTable = new ConcurrentHashMap<>();

    /** Every fetch asks, so a feed's tables are gone through once for each drop. */
    private volatile Map<Integer, Long> dropsByFeed = new ConcurrentHashMap<>();

    ReadBuffers(Subscriptions subscriptions) {
        this.subscriptions = subscriptions;
    }

    /** Returns a number that rises whenever a frontend must give up what it has of a feed. Any thread may ask. */
    public long dropsOf(Feed feed) {
        return dropsByTable.isEmpty()
                ? 0
                : dropsByFeed.computeIfAbsent(
                        feed.id(),
                        id -> feed.tables().stream()
                                .mapToLong(table -> dropsByTable.getOrDefault(table.id(), 0L))
                                .sum());
    }

    void drop(int table, long throughStamp) {
        subscriptions.readAnew(table, throughStamp);
        dropsByTable.merge(table, 1L, Long::sum);
        dropsByFeed = new ConcurrentHashMap<>();
    }
}
