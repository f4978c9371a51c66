package braid.client;

import braid.link.Link;
import braid.model.BraidException;
import braid.model.Cursor;
import braid.model.Dates;
import braid.model.ErrorCode;
import braid.model.Lineage;
import braid.model.Page;
import braid.model.Position;
import braid.model.View;
import braid.protocol.ReadProtocol.Await;
import braid.protocol.ReadProtocol.Credit;
import braid.protocol.ReadProtocol.Subscribe;
import braid.protocol.ReadProtocol.Unsubscribe;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one stream's pages coming, through one node after another, with no gap and no repeat. Owned by the loop, but
 * for its slot.
 */
final class Subscription {
    final Inbox.Slot slot;
    private final SubscriptionSet intake;
    private final PageRouter switchboard;
    private final View view;
    private final long epoch;
    private Position position;
    private Lineage lineage;
    private @Nullable Route route;
    private @Nullable Link link;

    /** Where the cluster or the caller has said to read. */
    private List<String> assigned = List.of();

    /** The nodes that the route prefers to those, and the ones that the present node names for that. */
    private List<String> shortcut = List.of();

    private List<String> offeredShortcut = List.of();
    private boolean takesShortcuts;
    private int id;
    /** What the node may still send. */
    private int credit;

    /** The stamp that the consumer last asked the stream to reach. */
    private long awaited = Long.MIN_VALUE;

    private boolean served;
    private boolean stopped;

    Subscription(SubscriptionSet intake, PageRouter switchboard, View view, Cursor after, long epoch) {
        this.intake = intake;
        this.switchboard = switchboard;
        this.view = view;
        this.epoch = epoch;
        this.position = after.position();
        this.lineage = after.lineage();
        this.slot = intake.inbox.newSlot(this::topUp);
    }

    int stream() {
        return view.stream();
    }

    boolean isStopped() {
        return stopped;
    }

    @Nullable
    String firstChoice() {
        return assigned.isEmpty() ? null : assigned.get(0);
    }

    /** Says where the stream is best read. The first call starts the subscription. */
    void follow(List<String> addresses, boolean pinned) {
        assigned = addresses;
        if (route != null) {
            route.prefer(preferred());
            return;
        }
        Nodes nodes = switchboard.nodes;
        takesShortcuts = !pinned && nodes.zone.isEmpty();
        route = pinned ? Route.pinned(nodes, addresses) : Route.preferring(nodes, addresses);
        subscribe();
    }

    /** Goes to other nodes at once. */
    void relocate(List<String> addresses) {
        assigned = addresses;
        shortcut = List.of();
        route = Route.preferring(switchboard.nodes, addresses);
        if (link != null) {
            unsubscribe();
            subscribe();
        }
    }

    void await(long stamp) {
        if (stamp > awaited) {
            awaited = stamp;
            sendAwaited();
        }
    }

    boolean hasShortcut() {
        return !shortcut.isEmpty();
    }

    boolean isOn(Link other) {
        return link == other;
    }

    /** Keeps the link in use, and ends a detour that is no longer needed. */
    void review() {
        if (route != null && link != null) {
            route.link();
            if (route.tryReturn()) {
                unsubscribe();
                subscribe();
            }
        }
    }

    void onShortcut(List<String> addresses) {
        offeredShortcut = takesShortcuts ? addresses : List.of();
    }

    void onPage(Page page, Dates dates) {
        if (page.changes() > 0 && route != null && !shortcut.equals(offeredShortcut)) {
            shortcut = offeredShortcut;
            route.prefer(preferred()); // A later review goes there, once that node answers.
        }
        intake.scan.setDates(dates);
        credit -= page.weight();
        intake.obstacles.remove(this);
        if (position.isBefore(page.from())) {
            String why = "A node skipped part of stream %d, from %s to %s. Nothing after the gap was delivered.";
            intake.fail(new BraidException(ErrorCode.INTERNAL, why.formatted(stream(), position, page.from())));
            return;
        }
        if (position.isBefore(page.to())) {
            if (route != null) {
                route.onProgress();
            }
            deliver(page);
        } else {
            // The node has only confirmed the position. That is still a cursor for the consumer.
            deliver(Page.at(position, page.lineage()));
            if (page.changes() > 0) {
                topUp();
            }
        }
        // A new group's snapshot is taken after its worker has found where "now" is.
        if (position.completeStamp() >= intake.lastStamp && !lineage.isInSnapshot()) {
            stop();
            intake.onStreamComplete();
        }
        if (!served) {
            served = true;
            intake.onFirstPage();
        }
    }

    void onEnded(BraidException why) {
        // What a node has answered says more than that the next one is down.
        if ((link != null && link.answers()) || !intake.obstacles.containsKey(this)) {
            intake.obstacles.put(this, why);
        }
        switchboard.remove(id);
        link = null;
        if (why.isRetryable() && route != null) {
            switchboard.nodes.loop.schedule(route.moveOn(why), this::subscribe);
        } else {
            intake.fail(why);
        }
    }

    /** Leaves a link that has closed, or one that is doubted if there is another way. */
    void onLost(Link lost, BraidException why) {
        if (link == lost && (!lost.isOpen() || (route != null && route.hasAlternative()))) {
            lost.send(new Unsubscribe(id));
            onEnded(why);
        }
    }

    void stop() {
        stopped = true;
        intake.obstacles.remove(this);
        unsubscribe();
    }

    private List<String> preferred() {
        return Stream.concat(shortcut.stream(), assigned.stream()).distinct().toList();
    }

    private void deliver(Page page) {
        Position before = position;
        boolean wasInSnapshot = lineage.isInSnapshot();
        lineage = page.lineageFor(before, lineage);
        position = page.to();
        slot.add(new Batch(
                intake.scan,
                stream(),
                epoch,
                before,
                page.changes() == 0 ? page.with(lineage) : page,
                wasInSnapshot && !lineage.isInSnapshot()));
        if (page.handOff() != null) {
            // This one waits behind the hand-off, and gives the cursor that has passed it.
            lineage = page.past(lineage);
            deliver(Page.at(position, lineage));
        }
    }

    private void subscribe() {
        if (stopped || route == null) {
            return;
        }
        link = route.link();
        id = switchboard.add(this);
        offeredShortcut = List.of();
        credit = Math.max(0, room());
        link.send(new Subscribe(id, view, position, lineage, credit, intake.group));
        if (intake.lastStamp != SubscriptionSet.NEVER) {
            link.send(new Await(id, intake.lastStamp));
        }
        sendAwaited();
    }

    private void sendAwaited() {
        if (link != null && position.completeStamp() < awaited) {
            link.send(new Await(id, awaited));
        }
    }

    private void unsubscribe() {
        if (link != null) {
            switchboard.remove(id);
            link.send(new Unsubscribe(id));
            link = null;
        }
    }

    private void topUp() {
        int more = room() - credit;
        if (link != null && more > 0) {
            credit += more;
            link.send(new Credit(id, more));
        }
    }

    private int room() {
        int window = intake.windowBytes();
        return window - slot.bytesWaiting(window / 2);
    }
}
