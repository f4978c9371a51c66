package braid.fanout;

import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.RequestBoundary;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Limits;
import braid.model.Lineage;
import braid.model.Page;
import braid.model.Position;
import braid.model.Stamps;
import braid.peer.OutgoingSubscription;
import braid.protocol.ReadProtocol.Shortcut;
import braid.protocol.ReadProtocol.Subscribe;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One reader of one view. All that a node holds for it is its position and its credit. */
final class Subscriber extends OutgoingSubscription {
    /** It changes only while the subscriber has no flow. */
    FlowKey topic;

    final long subscribedAt;
    final long openedAt;
    private final Flows flows;
    private final PageBatch batch;
    private final String group;
    private final boolean hadEpoch;
    private Position position;
    private Lineage lineage;
    private @Nullable Flow flow;
    /** Whether the flow is known to continue the history that the reader has had. */
    private boolean checked;

    /**
     * A position that the leaders have confirmed after this left the flow for which they were asked. It serves for one more flow: each may
     * fail further on, sooner than they can answer.
     */
    private @Nullable Position confirmed;

    /** The question that is out to the leaders, if the flow's pages could not tell. */
    private @Nullable CompletableFuture<Void> asking;

    /** How many readers it has, if it is a relay. */
    private int audience;

    private List<String> toldShortcut = List.of();
    private boolean admitted;
    private boolean answered;

    Subscriber(Flows flows, Link link, Subscribe request) {
        super(link, request.id(), request.creditBytes());
        this.flows = flows;
        this.batch = flows.dispatcher.batchOf(link);
        this.group = request.group().length() <= Limits.GROUP_NAME_CHARS ? request.group() : "";
        this.lineage = request.lineage().at(request.after());
        this.hadEpoch = lineage.hasEpoch();
        this.topic = new FlowKey(request.view(), lineage.earliestAt(), link.node() == LinkProtocol.CLIENT);
        this.subscribedAt = flows.dispatcher.wallMicros();
        this.openedAt = flows.now();
        this.position = request.after();
    }

    @Override
    protected String group() {
        return group;
    }

    Position position() {
        return position;
    }

    /** Starts delivery, once the request has been checked. */
    void admit() {
        admitted = true;
        flows.clients.add(topic.relayed() && isOpen() ? 1 : 0);
        pump();
    }

    void onAudience(int readers) {
        if (!topic.relayed()) {
            flows.shortcuts.add(readers - audience);
            audience = readers;
        }
    }

    /** Returns whether it could be sent a page now. */
    boolean isReady() {
        return admitted && canSend();
    }

    void moveTo(@Nullable Flow next) {
        Flow left = flow;
        flow = next;
        checked = false;
        asking = null;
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
        if (!from.hasAnswered() || !(checked || check(from.ring.epochAt(position)))) {
            return;
        }
        if (!topic.relayed() && !lineage.hasEpoch() && from.ring.epochAt(position) != Lineage.UNKNOWN_EPOCH) {
            confirm(from); // A relay checks its own subscribers' cursors against this.
        }
        for (Page page = from.ring.after(position); page != null && canSend(); page = from.ring.after(position)) {
            if (page.changes() > 0) {
                tellOfShortcut(from);
            }
            deliver(page);
        }
        if (!answered) {
            confirm(from);
        }
        from.onReached(position);
        if (lineage.earliestAt() != topic.earliestAt() && flow == from) {
            moveTo(null); // From here on it can share the flows of all other readers.
            topic = new FlowKey(topic.view(), lineage.earliestAt(), topic.relayed());
            flows.queue(this);
        }
    }

    /** A group that may have been lost is given a start without an epoch, and its owner may take it for new. */
    @Override
    public void end(BraidException reason) {
        flows.dispatcher.send(batch); // Its last pages come before its end.
        super.end(
                reason.code() == ErrorCode.CURSOR_EXPIRED && !hadEpoch && flows.areGroupsInDoubt()
                        ? new BraidException(
                                reason.code(),
                                reason.getMessage()
                                        + " A new group starts so early because a restore or a recovery may have lost it."
                                        + " Seek it, and see 'braid group accept-new'.")
                        : flows.withRemedy(reason, topic));
    }

    @Override
    protected void onClosed() {
        flows.clients.add(topic.relayed() && admitted ? -1 : 0);
        onAudience(0);
        moveTo(null);
        flows.forget(this);
    }

    /** Returns whether a flow with this epoch at the position may be read. If it cannot tell, it asks the leaders. */
    private boolean check(int epoch) {
        boolean claimsNothing = !lineage.hasEpoch() && lineage.earliestAt() == Stamps.NONE;
        boolean isKnown = epoch != Lineage.UNKNOWN_EPOCH || position.equals(confirmed);
        confirmed = null;
        checked = claimsNothing || (isKnown && !Lineage.conflict(epoch, lineage.leaderEpoch()));
        if (checked) {
            asking = null;
        } else if (asking == null) {
            CompletableFuture<Void> answer = flows.judge.confirm(topic.view(), position, lineage);
            asking = answer;
            Position asked = position;
            RequestBoundary.run(
                    flows.loop(),
                    () -> answer,
                    sound -> {
                        confirmed = answer == asking ? null : asked;
                        onAnswer(answer, null);
                    },
                    why -> onRefusal(answer, asked, why));
            return false;
        }
        return checked;
    }

    /** A final verdict holds whichever flow this is on by now. Each flow may fail further on, sooner than the leaders can answer. */
    private void onRefusal(CompletableFuture<Void> answer, Position asked, BraidException why) {
        if (why.code() == ErrorCode.CURSOR_UNSAFE && isOpen() && !checked && position.equals(asked)) {
            end(why);
        } else {
            onAnswer(answer, why);
        }
    }

    private void onAnswer(CompletableFuture<Void> answer, @Nullable BraidException refusal) {
        if (answer != asking || flow == null) {
            return;
        }
        if (refusal != null) {
            end(refusal);
        } else if (Lineage.conflict(flow.ring.epochAt(position), lineage.leaderEpoch())) {
            end(new BraidException(ErrorCode.UNAVAILABLE, "This node's pages are of a history that was given up."));
        } else {
            checked = true;
            pump();
        }
    }

    private void tellOfShortcut(Flow from) {
        List<String> shortcut = toldShortcut;
        if (topic.relayed()) {
            shortcut = from.shortcut();
        } else if (flows.shortcuts.isOpen() == toldShortcut.isEmpty()) {
            shortcut = flows.shortcuts.isOpen() ? flows.shortcuts.addressesFor(topic.view()) : List.of();
        }
        if (!shortcut.equals(toldShortcut)) {
            link().send(new Shortcut(id(), shortcut));
        }
        toldShortcut = shortcut;
    }

    private void confirm(Flow from) {
        Lineage here = new Lineage(flows.recoveries(), from.ring.epochAt(position), lineage.earliestAt());
        deliver(Page.at(position, lineage.hasEpoch() ? here.withEpoch(lineage.leaderEpoch()) : here));
    }

    private void deliver(Page page) {
        answered = true;
        lineage = page.past(page.lineageFor(position, lineage));
        position = page.to();
        charge(page.weight());
        flows.dispatcher.deliver(this, batch, page);
    }
}
