package braid.fanout;

import braid.link.Gather;
import braid.link.Link;
import braid.model.Dates;
import braid.model.Page;
import braid.model.TraceMark.Point;
import braid.peer.NodeContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Sends pages, and keeps count of those that go to clients. All that a link is given in one turn of the
 * loop goes in one message. See journal/one-frame.md.
 */
final class PageDispatcher {
    /** So many bytes cost more than a message, and their source may be waiting for them to be taken. */
    private static final int LARGE_BYTES = 64 << 10;

    /** New pages of this weight are worth a write to each of their readers, without the rest of their round. See journal/followers-serve.md. */
    private static final int WORTH_A_WRITE_BYTES = 2 << 10;

    private final NodeContext context;
    private final Gather gather;
    private final Set<Flow> due = new LinkedHashSet<>();
    private final Map<Link, PageBatch> batches = new HashMap<>();
    private final List<PageBatch> unsent = new ArrayList<>();
    private PageBatch.Content empty = new PageBatch.Content();
    private int dueBytes;
    private long deliveredChanges;
    private long deliveredBytes;

    /** When the first unsent page was added. Reading the clock costs as much as the rest of a delivery. */
    private long unsentAt;

    PageDispatcher(NodeContext context) {
        this.context = context;
        this.gather = context.newGather(this::pumpDue);
        context.counters().add("delivered_changes_total", () -> deliveredChanges);
        context.counters().add("delivered_bytes_total", () -> deliveredBytes);
    }

    PageBatch batchOf(Link link) {
        return batches.computeIfAbsent(link, key -> {
            link.onClosed(reason -> batches.remove(link));
            return new PageBatch(link);
        });
    }

    /**
     * Sends a flow's new page. A relay first takes in all that has arrived with it, so that a worker's streams share a message.
     * If there are too many readers for {@link Shortcuts}, small pages also wait for the rest of the round, as all do while cores are
     * scarce. Otherwise it would write to each reader once for every leader.
     */
    void onPage(Flow flow, Page page, boolean trailing) {
        if (flow.topic.relayed() && !trailing) {
            context.counters().tracer().mark(Point.RELAYED, flow.topic.view().stream(), page);
        }
        if (!flow.topic.relayed() || trailing || page.weight() >= LARGE_BYTES) {
            flow.pump();
            return;
        }
        due.add(flow);
        if (flow.shortcut().isEmpty() && page.changes() > 0) { // Empty pages keep to no round.
            gather.heard(flow);
            dueBytes += page.weight();
            if (dueBytes >= WORTH_A_WRITE_BYTES && !context.rounds().lacksCores()) {
                gather.flushSoon();
            }
        } else if (!gather.isPending()) {
            gather.flushSoon();
        }
    }

    /** Adds a page to its link's next message. */
    void deliver(Subscriber subscriber, PageBatch batch, Page page) {
        if (unsent.isEmpty()) {
            unsentAt = wallMicros();
            context.loop().execute(this::sendBatches);
        }
        if (batch.weight() == 0) {
            unsent.add(batch);
        } else if (page.weight() >= LARGE_BYTES) {
            send(batch);
        }
        batch.add(subscriber.id(), page, empty);
        if (batch.weight() >= LARGE_BYTES) {
            send(batch);
        }
        if (subscriber.topic.relayed()) {
            count(subscriber, page);
        }
    }

    void send(PageBatch batch) {
        batch.send(context.catalog().dates());
    }

    /** Returns the time as stamps show it. */
    long wallMicros() {
        return context.loop().wallMicros() + context.catalog().dates().leadMillis() * 1000;
    }

    private void pumpDue() {
        List<Flow> flows = List.copyOf(due);
        due.clear();
        dueBytes = 0;
        flows.forEach(Flow::pump);
        sendBatches();
    }

    private void sendBatches() {
        Dates dates = context.catalog().dates();
        unsent.forEach(batch -> batch.send(dates));
        unsent.clear();
        empty = new PageBatch.Content();
    }

    private void count(Subscriber subscriber, Page page) {
        context.counters().waits().record(page, subscriber.subscribedAt, unsentAt);
        context.counters().tracer().mark(Point.SENT, subscriber.topic.view().stream(), page);
        deliveredChanges += page.changes();
        deliveredBytes += page.weight();
    }
}
