package braid.peer;

import braid.catalog.Catalog;
import braid.catalog.Schema;
import braid.host.Loop;
import braid.link.Futures;
import braid.link.Link;
import braid.peer.PeerProtocol.Guess;
import braid.peer.PeerProtocol.WhoLeads;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Corrects the {@link Leaders}' guesses that name a slow node. Its refusals can queue for seconds on a link that still works, so
 * the shard's other replicas are asked.
 */
final class SlowLeaders {
    private static final long PATIENCE_MICROS = 100_000;
    private static final long IN_USE_MICROS = 2_000_000;

    private final Loop loop;
    private final Catalog catalog;
    private final Peers peers;
    private final int self;
    private final Map<Integer, Integer> guesses;
    private final Set<Integer> shardsAskedAbout = new HashSet<>();
    private final Set<Integer> nodesBeingLeft = new HashSet<>();
    private boolean isLookDue;

    SlowLeaders(Loop loop, Catalog catalog, Peers peers, int self, Map<Integer, Integer> guesses) {
        this.loop = loop;
        this.catalog = catalog;
        this.peers = peers;
        this.self = self;
        this.guesses = guesses;
        catalog.onChange(this::lookWhileAnyIsSlow);
    }

    /** Replaces a guess. */
    void learn(int shard, int leader) {
        Integer old = guesses.put(shard, leader);
        if (old != null && old != leader && old != self && catalog.isAvoided(old)) {
            leave(old, shard);
        }
    }

    private void lookWhileAnyIsSlow() {
        if (!isLookDue && !catalog.all(Schema.SLOW, "").isEmpty()) {
            isLookDue = true;
            loop.schedule(PATIENCE_MICROS, () -> {
                isLookDue = false;
                new TreeMap<>(guesses).forEach(this::check);
                lookWhileAnyIsSlow();
            });
        }
    }

    /**
     * A node that has a replica itself hears of its leaders from that. A guess that nobody needs is left alone, since all nodes have
     * one for the catalog, and would dial the same replica at once.
     */
    private void check(int shard, int guess) {
        List<Integer> replicas = catalog.replicasOf(shard);
        if (catalog.isAvoided(guess) && !replicas.contains(self) && peers.isInUse(guess, IN_USE_MICROS)) {
            replicas.stream()
                    .filter(node -> !catalog.isAvoided(node) && peers.isReachable(node))
                    .findFirst()
                    .ifPresent(node -> ask(node, shard, guess));
        }
    }

    private void ask(int replica, int shard, int guess) {
        if (shardsAskedAbout.add(shard)) {
            Futures.whenDone(
                    loop,
                    peers.call(replica, new WhoLeads(shard)).whenComplete((told, no) -> shardsAskedAbout.remove(shard)),
                    told -> {
                        if (told.leader() != Leaders.UNKNOWN && guesses.getOrDefault(shard, Leaders.UNKNOWN) == guess) {
                            learn(shard, told.leader());
                        }
                    },
                    refusal -> {});
        }
    }

    /** An answer comes behind the refusals of all that was sent before. Without one, those who wait for them must send again. */
    private void leave(int node, int shard) {
        Link link = peers.to(node);
        if (link != null && nodesBeingLeft.add(node)) {
            var answered = link.callUntilDoubted(new WhoLeads(shard)).handle((Guess told, Throwable doubted) -> true);
            var unused = Futures.within(loop, PATIENCE_MICROS, answered, false).thenAccept(inTime -> {
                nodesBeingLeft.remove(node);
                if (!inTime) {
                    link.doubt("it is slow, and has lost the lead of a shard");
                }
            });
        }
    }
}
