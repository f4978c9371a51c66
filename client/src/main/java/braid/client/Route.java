package braid.client;

import braid.link.Link;
import braid.model.BraidException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which node a session, a subscription or a call goes through: the first choice while it works, and else the next. */
final class Route {
    private static final int IMMEDIATE_MOVES = 2;
    private static final long PAUSE_STEP_MICROS = 5_000;
    private static final long MAX_PAUSE_MICROS = 250_000;
    private static final long DETOUR_MICROS = 5_000_000;

    /** A node that takes this long to greet may have gone with the last, as in a lost zone. The next few are then dialled. */
    private static final long HEAD_START_MICROS = 50_000;

    private static final int DIALLED_AHEAD = 4;

    private final Nodes nodes;
    private final boolean pinned;
    private List<String> preferred;
    private String address;
    private long movedAt;
    private int failures;
    private boolean untried;
    private boolean dialledAhead;

    private Route(Nodes nodes, List<String> preferred, boolean pinned) {
        this.nodes = nodes;
        this.pinned = pinned;
        this.preferred = preferred;
        this.address = preferred.get(0);
        avoidLostNode();
    }

    /** Returns a route through these nodes, or when they fail through any other. */
    static Route preferring(Nodes nodes, List<String> addresses) {
        return new Route(nodes, addresses, false);
    }

    static Route pinned(Nodes nodes, List<String> addresses) {
        return new Route(nodes, addresses, true);
    }

    /** Changes where {@link #tryReturn()} leads. */
    void prefer(List<String> addresses) {
        preferred = addresses;
    }

    String firstChoice() {
        return preferred.get(0);
    }

    /** Moves on if others have found the node gone, however long ago: finding that out again takes another silence. */
    void avoidLostNode() {
        if (nodes.isLost(address)) {
            moveOn();
            if (nodes.isLost(address)) {
                address = preferred.stream()
                        .filter(other -> !nodes.isLost(other))
                        .findFirst()
                        .orElse(address);
            }
        }
    }

    Link link() {
        // A doubt that came up in the pause after a move has passed this route's user by.
        if (untried && nodes.isDoubted(address)) {
            moveOn();
        }
        untried = false;
        return nodes.link(address);
    }

    boolean hasAlternative() {
        return (pinned ? preferred.size() : nodes.count()) > 1;
    }

    boolean leadsTo(Link link) {
        return link.isDialledAt(address);
    }

    /** Returns the link to the node to which a move would lead, or null if all others have just been lost. */
    @Nullable
    Link nextLink() {
        return others().stream()
                .filter(next -> !nodes.isShunned(next))
                .findFirst()
                .map(nodes::spareLink)
                .orElse(null);
    }

    void onProgress() {
        failures = 0;
    }

    /** Moves to the next node, and returns how many microseconds to wait: none, unless others have just failed too. */
    long moveOn(BraidException why) {
        String left = address;
        moveOn();
        if (++failures <= IMMEDIATE_MOVES && !address.equals(left) && !nodes.isShunned(address)) {
            return 0;
        }
        return Math.max(why.retryAfterMillis() * 1000L, Math.min(failures * PAUSE_STEP_MICROS, MAX_PAUSE_MICROS));
    }

    void moveOn() {
        List<String> others = others();
        List<String> unshunned =
                others.stream().filter(next -> !nodes.isShunned(next)).toList();
        Stream<String> proven =
                dialledAhead ? unshunned.stream().limit(DIALLED_AHEAD).filter(nodes::probe) : Stream.empty();
        String next = Stream.of(proven, unshunned.stream(), others.stream())
                .flatMap(each -> each)
                .findFirst()
                .orElse(address);
        address = next;
        movedAt = nodes.loop.nowMicros();
        untried = true;
        dialledAhead = false;
        nodes.loop.schedule(HEAD_START_MICROS, () -> dialAheadIfSilent(next));
    }

    /** Goes back to the first choice if the detour has lasted a while and that node answers; returns whether it did. */
    boolean tryReturn() {
        String first = firstChoice();
        if (address.equals(first)
                || nodes.loop.nowMicros() - movedAt < DETOUR_MICROS
                || nodes.hasJammedLately(first)
                || !nodes.probeForReturn(first)) {
            return false;
        }
        address = first;
        return true;
    }

    private void dialAheadIfSilent(String tried) {
        if (address.equals(tried) && nodes.isDialling(tried)) {
            dialledAhead = true;
            others().stream()
                    .filter(next -> !nodes.isShunned(next))
                    .limit(DIALLED_AHEAD)
                    .forEach(nodes::probe);
        }
    }

    /** Returns the nodes to try after the present one, in order. */
    private List<String> others() {
        Set<String> all = new LinkedHashSet<>(preferred);
        if (!pinned) {
            all.addAll(nodes.known());
        }
        List<String> ring = new ArrayList<>(all);
        Collections.rotate(ring, -ring.indexOf(address) - 1);
        ring.remove(address);
        return ring;
    }
}
