package braid.peer;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.host.Loop;
import braid.link.Futures;
import braid.link.Link;
import braid.link.LinkProtocol;
import braid.link.Links;
import braid.link.Request;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.wire.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Links to other nodes, made when first needed and closed when long unused. */
public final class Peers {
    private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
    private static final long WARNINGS_APART_MICROS = 60_000_000;
    private static final long REDIAL_MICROS = 100_000;

    /** Time for a narrow leader's other link to jam too, and for its followers to elect another. */
    private static final long AFTER_A_JAM_MICROS = 300_000;

    private static final long JAMS_TOGETHER_MICROS = 700_000;
    private static final long HICCUP_MICROS = 1_500_000;
    private static final long UNUSED_MICROS = 20_000_000;

    private final Loop loop;
    private final Links links;
    private final Catalog catalog;
    private final int self;
    private final Map<Integer, Peer> peers = new TreeMap<>();
    private final List<IntConsumer> lostListeners = new ArrayList<>();
    private Runnable jamListener = () -> {};

    /** Disuse is counted in sweeps, since nobody can use a link while the process is paused. */
    private long sweptAt = Long.MIN_VALUE;

    private long sweptBeforeLastAt = Long.MIN_VALUE;
    private long lastJamAt = Long.MIN_VALUE / 2;
    private long jams;

    private static final class Peer {
        @Nullable
        Link link;

        boolean failed;
        boolean turnedAway;
        long warnAt = Long.MIN_VALUE;
        long redialAt = Long.MIN_VALUE;
        long jammedAt = Long.MIN_VALUE / 2;
        long usedAt;
        long silentSince;

        /** When it was last tried in vain, after a silence that was more than a hiccup. */
        long awayAt = Long.MIN_VALUE / 2;

        Peer(long now) {
            silentSince = now;
        }

        boolean isLost() {
            return failed && (link == null || !link.answers());
        }
    }

    public Peers(Loop loop, Links links, Catalog catalog, int self) {
        this.loop = loop;
        this.links = links;
        this.catalog = catalog;
        this.self = self;
        loop.every(UNUSED_MICROS / 2, this::closeUnused);
        links.reviseReasons(this::outageIfForeign);
        links.onJam(this::leave);
    }

    /** Returns a link to a node, or null if its address is unknown or an attempt has only just failed. */
    public @Nullable Link to(int node) {
        Peer peer = peers.computeIfAbsent(node, key -> new Peer(loop.nowMicros()));
        peer.usedAt = loop.nowMicros();
        if (peer.link == null && peer.usedAt >= peer.redialAt) {
            dial(node, peer);
        }
        return peer.link;
    }

    /** Returns false from the moment a link to the node fails or is doubted until it answers again. Asking keeps the attempts going. */
    public boolean isReachable(int node) {
        Link link = to(node);
        return link != null
                && (link.answers() || node == self || !(requireNonNull(peers.get(node)).failed || isCutOff()));
    }

    /**
     * Returns whether links have failed and no other node is heard. Then waiting for yet another would only keep a
     * client from going elsewhere.
     */
    public boolean isCutOff() {
        boolean anyFailed = false;
        for (Map.Entry<Integer, Peer> each : peers.entrySet()) {
            Link link = each.getValue().link;
            if (link != null && link.answers() && link.node() != self) {
                return false;
            }
            anyFailed |= each.getValue().isLost();
        }
        return anyFailed;
    }

    /** Returns whether the last attempt found no process at a node's address. */
    public boolean isGone(int node) {
        Peer peer = peers.get(node);
        return peer != null && peer.turnedAway && (peer.link == null || peer.link.remote() == null);
    }

    /** Returns for how long a node has been tried in vain. Asking starts the attempts, and keeps them going. */
    public long silentMicros(int node) {
        Link link = to(node);
        return link != null && link.answers() ? 0 : loop.nowMicros() - requireNonNull(peers.get(node)).silentSince;
    }

    /** Returns whether a node was away so recently that it may still be catching up. */
    public boolean wasAwayWithin(int node, long micros) {
        Peer peer = peers.get(node);
        return peer != null && loop.nowMicros() - peer.awayAt < micros;
    }

    /** Returns whether a call to a node is open, or anybody has lately asked for the link. It dials nothing. */
    boolean isInUse(int node, long withinMicros) {
        Peer peer = peers.get(node);
        return peer != null
                && (loop.nowMicros() - peer.usedAt < withinMicros || (peer.link != null && peer.link.hasCalls()));
    }

    /** Sends a message, which may be lost. */
    public void send(int node, Message message) {
        Link link = to(node);
        if (link != null) {
            link.send(message);
        }
    }

    public <R extends Message> CompletableFuture<R> call(int node, Request<R> request) {
        Link link = to(node);
        return link != null
                ? link.callUntilDoubted(request)
                : Futures.refused(ErrorCode.UNAVAILABLE, "Node " + node + " is unreachable.");
    }

    /** Returns all links of this node, also those that it has accepted. */
    public Links links() {
        return links;
    }

    public long wrongDoubts() {
        return links.wrongDoubts();
    }

    public long jams() {
        return jams;
    }

    /** Returns the nodes in use that have been lost, and have not answered since. */
    List<Integer> lost() {
        return nodesWhere(Peer::isLost);
    }

    /** Returns the other nodes in use that answer. */
    public List<Integer> answering() {
        return nodesWhere(peer -> peer.link != null && peer.link.answers());
    }

    /** Calls back each time a link to a node breaks or comes into doubt. */
    public void onLost(IntConsumer listener) {
        lostListeners.add(listener);
    }

    /** Says who hears that the link to a node has jammed. */
    public void onJam(Runnable listener) {
        jamListener = listener;
    }

    /** Returns the nodes whose links have just jammed, if there are several. Those links have this end in common. */
    public List<Integer> jammedTogether() {
        if (loop.nowMicros() - lastJamAt > JAMS_TOGETHER_MICROS) {
            return List.of();
        }
        List<Integer> nodes = nodesWhere(peer -> lastJamAt - peer.jammedAt <= JAMS_TOGETHER_MICROS);
        return nodes.size() > 1 ? nodes : List.of();
    }

    /** The word that this node has left a jammed link would wait in its queue. The end of the other node's own link says it at once. */
    private void leave(Link jammed) {
        for (int node : nodesWhere(peer -> peer.link == jammed)) {
            LOG.warn("The link to node {} has jammed", node);
            jams++;
            links.closeAllWith(node);
            lastJamAt = loop.nowMicros();
            Peer peer = requireNonNull(peers.get(node));
            peer.jammedAt = lastJamAt;
            peer.redialAt = lastJamAt + AFTER_A_JAM_MICROS;
            jamListener.run();
        }
    }

    private List<Integer> nodesWhere(Predicate<Peer> test) {
        return peers.entrySet().stream()
                .filter(each ->
                        each.getKey() != self && each.getKey() < CatalogCopy.FIRST_SEED && test.test(each.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private void dial(int node, Peer peer) {
        String address = catalog.addressOf(node);
        int expected = node < CatalogCopy.FIRST_SEED ? node : LinkProtocol.ANY_NODE;
        if (address != null && !peer.failed && isInALostZone(node)) {
            links.expectSilenceAt(address);
        }
        Link link = node == self ? links.dialSelf() : address != null ? links.dial(address, expected) : null;
        peer.link = link;
        if (link == null) {
            return;
        }
        link.onClosed(reason -> {
            if (reason.code() == ErrorCode.CONFLICT && link.node() != LinkProtocol.CLIENT) {
                loop.fail(reason); // Another process runs as this node, or it was removed.
            } else if (peer.link == link) {
                peer.link = null;
                peer.turnedAway = link.wasTurnedAway();
                peer.redialAt = loop.nowMicros() + REDIAL_MICROS;
                warnIfRefused(peer, address, reason);
                lose(node, peer, link);
            }
        });
        link.onDoubted(reason -> lose(node, peer, link));
    }

    /** Returns whether nodes of the same zone have been lost, and none answers. */
    private boolean isInALostZone(int node) {
        String zone = catalog.zoneOf(node);
        Predicate<Integer> isThere = other -> catalog.zoneOf(other).equals(zone);
        return !zone.isEmpty()
                && !isThere.test(self)
                && lost().stream().anyMatch(isThere)
                && answering().stream().noneMatch(isThere);
    }

    /**
     * The calls on a link are mostly made for clients, and these have reached the right cluster. Besides, the link may lead to a process
     * that has died. A founder's refusal stays as it is, since this node goes by it.
     */
    private BraidException outageIfForeign(Link link, BraidException reason) {
        if (reason.code() == ErrorCode.WRONG_CLUSTER) {
            for (int node : nodesWhere(peer -> peer.link == link)) {
                warnIfRefused(requireNonNull(peers.get(node)), catalog.addressOf(node), reason);
                return new BraidException(ErrorCode.UNAVAILABLE, reason.getMessage());
            }
        }
        return reason;
    }

    private void lose(int node, Peer peer, Link link) {
        if (link.remote() != null) {
            peer.silentSince = loop.nowMicros();
        } else if (loop.nowMicros() - peer.silentSince > HICCUP_MICROS) {
            peer.awayAt = loop.nowMicros();
        }
        peer.failed = true;
        lostListeners.forEach(listener -> listener.accept(node));
    }

    /** Trying again does not mend a wrong setting, cluster or version, so the operator must hear of it. */
    private void warnIfRefused(Peer peer, @Nullable String address, BraidException reason) {
        if (!reason.isRetryable() && reason.code() != ErrorCode.CLOSED && loop.nowMicros() >= peer.warnAt) {
            peer.warnAt = loop.nowMicros() + WARNINGS_APART_MICROS;
            LOG.warn("{} refuses this node: {}", address, reason.getMessage());
        }
    }

    private void closeUnused() {
        long usedSince = sweptBeforeLastAt;
        sweptBeforeLastAt = sweptAt;
        sweptAt = loop.nowMicros();
        for (int node : List.copyOf(peers.keySet())) {
            Peer peer = requireNonNull(peers.get(node));
            Link link = peer.link;
            if (peer.usedAt < usedSince && (link == null || !link.hasCalls())) {
                peers.remove(node);
                peer.link = null;
                if (link != null) {
                    link.close();
                }
            }
        }
    }
}
