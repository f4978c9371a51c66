package braid.fanout;

import braid.link.Link;
import braid.link.LinkProtocol;
import braid.model.Page;
import braid.model.Position;
import braid.peer.Outlet;
import braid.protocol.ReadProtocol.Deliver;
import braid.protocol.ReadProtocol.Subscribe;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One reader of one view. All that a node holds for it is its position and its credit. */
final class Subscriber extends Outlet {
    final Topic topic;
    final long subscribedAt;
    private final Flows flows;
    private Position position;
    private @Nullable Flow flow;
    private boolean admitted;
    private boolean answered;

    Subscriber(Flows flows, Link link, Subscribe request) {
        super(link, request.id(), request.creditBytes());
        this.flows = flows;
        this.topic = new Topic(request.view(), link.node() == LinkProtocol.CLIENT);
        this.subscribedAt = flows.courier.wallMicros();
        this.position = request.after();
    }

    Position position() {
        return position;
    }

    /** Starts delivery, once the request has been checked. */
    void admit() {
        admitted = true;
        pump();
    }

    /** Returns whether it could be sent a page now. */
    boolean isReady() {
        return admitted && canSend();
    }

    void moveTo(@Nullable Flow next) {
        Flow left = flow;
        flow = next;
        if (next != null) {
            next.add(this);
            next.onReached(position);
        }
        if (left != null) {
            left.remove(this);
        }
    }

    void fallOff() {
        moveTo(null);
        flows.queue(this);
    }

    @Override
    protected void pump() {
        if (!isReady()) {
            return;
        }
        if (flow == null) {
            flows.place(this);
        }
        Flow from = flow;
        if (from == null) {
            return;
        }
        if (awaited() > position.completeStamp()) {
            from.await(awaited());
        }
        for (Page page = from.ring.after(position); page != null && canSend(); page = from.ring.after(position)) {
            deliver(page);
        }
        if (!answered && from.hasAnswered()) {
            deliver(Page.of(position, position, flows.recoveries(), List.of()));
        }
        from.onReached(position);
    }

    @Override
    protected void onClosed() {
        moveTo(null);
        flows.forget(this);
    }

    private void deliver(Page page) {
        answered = true;
        position = page.to();
        flows.courier.onDelivered(this, page);
        send(new Deliver(id(), page), page.weight());
    }
}
