package braid.client;

import braid.link.Link;
import braid.model.BraidException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which node a writer, a subscription or a call goes through: the first choice while it works, and else the next. */
final class Route {
    private static final int IMMEDIATE_MOVES = 2;
    private static final long PAUSE_STEP_MICROS = 5_000;
    private static final long MAX_PAUSE_MICROS = 250_000;

    /** As long as a spell of trouble. Until its clients are back, the others carry a node's load. */
    private static final long DETOUR_MICROS = 3_000_000;

    /** A node that takes this long to greet may have gone with the last, as in a lost zone. The next few are then dialled. */
    private static final long HEAD_START_MICROS = 50_000;

    private static final int DIALLED_AHEAD = 4;

    /** When nodes other than the preferred ones are tried. */
    private enum Others {
        IN_TURN,
        IF_ALL_ARE_LOST,
        NEVER
    }

    private final Nodes nodes;
    private final Others others;
    private List<String> preferred;
    private String address;
    private long movedAt;
    private int failures;
    private boolean untried;
    private boolean dialledAhead;

    private Route(Nodes nodes, List<String> preferred, Others others, String address) {
        this.nodes = nodes;
        this.others = others;
        this.preferred = preferred;
        this.address = address;
        avoidLostNode();
    }

    /** Returns a route through these nodes, or when they fail through any other. */
    static Route preferring(Nodes nodes, List<String> addresses) {
        return new Route(nodes, addresses, Others.IN_TURN, addresses.get(0));
    }

    /** Returns a route that takes other nodes only while all of these are lost. */
    static Route keepingTo(Nodes nodes, List<String> addresses) {
        return new Route(nodes, addresses, Others.IF_ALL_ARE_LOST, addresses.get(0));
    }

    static Route pinned(Nodes nodes, List<String> addresses) {
        return new Route(nodes, addresses, Others.NEVER, addresses.get(0));
    }

    /** Returns a route like this one, from the same node on. */
    Route fork() {
        return new Route(nodes, preferred, others, address);
    }

    /** The same, but it tries every known node in turn. */
    Route forkAnywhere() {
        return new Route(nodes, preferred, Others.IN_TURN, address);
    }

    /** Changes where {@link #tryReturn()} leads. */
    void prefer(List<String> addresses) {
        if (!addresses.get(0).equals(firstChoice())) {
            movedAt = nodes.loop.nowMicros() - DETOUR_MICROS; // The new first choice has not failed.
        }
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
        return (others == Others.NEVER ? preferred.size() : nodes.count()) > 1;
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
        List<String> ring = others();
        List<String> unshunned = ring.stream()
                .filter(next -> !nodes.isShunned(next))
                .sorted(Comparator.comparing(nodes::isUnsettled))
                .toList();
        Stream<String> proven =
                dialledAhead ? unshunned.stream().limit(DIALLED_AHEAD).filter(nodes::probe) : Stream.empty();
        String next = Stream.of(proven, unshunned.stream(), ring.stream())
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
                || !nodes.probe(first)
                || nodes.isUnsettled(first)) {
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
        if (others == Others.IN_TURN
                || (others == Others.IF_ALL_ARE_LOST
                        && preferred.stream().allMatch(node -> node.equals(address) || nodes.isLost(node)))) {
            all.addAll(nodes.known());
        }
        List<String> ring = new ArrayList<>(all);
        Collections.rotate(ring, -ring.indexOf(address) - 1);
        ring.remove(address);
        return ring;
    }
}
