package braid.fanout;

import braid.link.Gather;
import braid.model.Page;
import braid.model.TraceMark.Point;
import braid.peer.NodeContext;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Decides when new pages go out, and keeps count of those that go to clients. */
final class PageDispatcher {
    /** The bytes of such a page cost more than a message, and its source may be waiting for it to be taken. */
    private static final int LARGE_PAGE_BYTES = 64 << 10;

    private final NodeContext context;
    private final Gather gather;
    private final Set<Flow> due = new LinkedHashSet<>();
    private long deliveredChanges;
    private long deliveredBytes;

    /** The time of the flush in progress, or 0. Reading the clock costs as much as the rest of a delivery. */
    private long flushedAt;

    PageDispatcher(NodeContext context) {
        this.context = context;
        this.gather = new Gather(context.loop(), context::tickMicros, this::flush);
        context.counters().add("delivered_changes_total", () -> deliveredChanges);
        context.counters().add("delivered_bytes_total", () -> deliveredBytes);
    }

    /**
     * Sends a flow's new page. A worker takes many streams on one connection, so waiting for the other live ones makes
     * it one write a tick. A flow that is behind keeps no tick: nobody waits for it, and it waits for nobody.
     */
    void onPage(Flow flow, Page page, boolean trailing) {
        if (flow.topic.relayed() && !trailing) {
            context.counters().tracer().mark(Point.RELAYED, flow.topic.view().stream(), page);
            due.add(flow);
            gather.heard(flow);
            if (page.weight() >= LARGE_PAGE_BYTES) {
                flow.pump();
            }
        } else {
            flow.pump();
        }
    }

    void onDelivered(Subscriber subscriber, Page page) {
        if (subscriber.topic.relayed()) {
            context.counters().waits().record(page, subscriber.subscribedAt, flushedAt != 0 ? flushedAt : wallMicros());
            context.counters().tracer().mark(Point.SENT, subscriber.topic.view().stream(), page);
            deliveredChanges += page.changes();
            deliveredBytes += page.weight();
        }
    }

    /** Returns the time as stamps show it. */
    long wallMicros() {
        return context.loop().wallMicros() + context.catalog().dates().leadMillis() * 1000;
    }

    private void flush() {
        List<Flow> flows = List.copyOf(due);
        due.clear();
        flushedAt = wallMicros();
        flows.forEach(Flow::pump);
        flushedAt = 0;
    }
}
