package braid.client;

import braid.link.Link;
import braid.model.BraidException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Which node a session, a subscription or a call goes through: the first choice while it works, and else the next. */
final class Route {
    private static final int IMMEDIATE_MOVES = 2;
    private static final long PAUSE_STEP_MICROS = 5_000;
    private static final long MAX_PAUSE_MICROS = 250_000;
    private static final long DETOUR_MICROS = 5_000_000;

    private final Nodes nodes;
    private final boolean pinned;
    private List<String> preferred;
    private String address;
    private long movedAt;
    private int failures;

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
        return nodes.link(address);
    }

    boolean hasAlternative() {
        return (pinned ? preferred.size() : nodes.count()) > 1;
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
        Set<String> all = new LinkedHashSet<>(preferred);
        if (!pinned) {
            all.addAll(nodes.known());
        }
        List<String> ring = new ArrayList<>(all);
        int at = ring.indexOf(address);
        movedAt = nodes.loop.nowMicros();
        address = IntStream.range(1, ring.size())
                .mapToObj(step -> ring.get((at + step) % ring.size()))
                .filter(next -> !nodes.isShunned(next))
                .findFirst()
                .orElse(ring.get((at + 1) % ring.size()));
    }

    /** Goes back to the first choice if the detour has lasted a while and that node answers; returns whether it did. */
    boolean tryReturn() {
        String first = firstChoice();
        if (address.equals(first) || nodes.loop.nowMicros() - movedAt < DETOUR_MICROS || !nodes.probe(first)) {
            return false;
        }
        address = first;
        return true;
    }
}
