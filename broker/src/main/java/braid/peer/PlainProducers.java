package braid.peer;

import braid.catalog.Schema.Member;
import braid.link.Futures;
import braid.peer.PeerProtocol.CheckEarlierWrites;
import braid.peer.PeerProtocol.EarlierWrites;
import braid.peer.PeerProtocol.ExpectProducer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The Kafka clients that write through this node without idempotence. Only its connection keeps such a client's records in
 * order, so it is not sent to another node while that is open. But producers with one host and id are one client here, and
 * may have begun at different nodes. When one of them is moved, its writes wait for those that it left at the other node.
 */
public final class PlainProducers {
    /** A connection of a Kafka client. The methods are called on the node's loop. */
    public interface Sender {
        /** Returns whether it has written, other than with idempotence. */
        boolean writesPlainly();

        /** Says that its producer may be about to come back from another node. */
        void expectReturn();

        /** Returns whether it may have unsaved writes from before one that waits at another node. */
        boolean mayPrecede(long waitedMicros, long ticket);
    }

    private final NodeContext context;
    private final Map<Long, Set<Sender>> clients = new HashMap<>();

    PlainProducers(NodeContext context) {
        this.context = context;
        context.dispatcher().serve(CheckEarlierWrites.class, (link, check) -> {
            PeerProtocol.requireNode(link);
            return CompletableFuture.completedFuture(answer(check));
        });
        context.dispatcher().serve(ExpectProducer.class, (link, expect) -> {
            PeerProtocol.requireNode(link);
            writersOf(expect.client()).forEach(Sender::expectReturn);
            return CompletableFuture.completedFuture(new EarlierWrites(false));
        });
    }

    /** Safe on any thread. */
    public synchronized void add(long client, Sender sender) {
        clients.computeIfAbsent(client, unused -> new LinkedHashSet<>()).add(sender);
    }

    /** Safe on any thread. */
    public synchronized void remove(long client, Sender sender) {
        clients.computeIfPresent(
                client, (same, senders) -> senders.remove(sender) && senders.isEmpty() ? null : senders);
    }

    public boolean includes(long client) {
        return !writersOf(client).isEmpty();
    }

    /**
     * Asks the other nodes whether a client's write that waits here must go on waiting. A node that is silent has failed, and
     * its producers' order with it.
     *
     * @param ticket settles which goes first if writes wait at two nodes: the lower
     */
    public CompletableFuture<Boolean> mustWait(long client, long waitedMicros, long ticket) {
        return Futures.all(context.catalog().members().stream()
                        .map(Member::node)
                        .filter(node ->
                                node != context.self() && context.peers().isReachable(node))
                        .map(node -> context.peers()
                                .call(node, new CheckEarlierWrites(client, waitedMicros, ticket))
                                .handle((earlier, silent) -> silent == null && earlier.mayExist()))
                        .toList())
                .thenApply(answers -> answers.contains(true));
    }

    /** Every connection is asked, since that is what makes it find out. */
    private EarlierWrites answer(CheckEarlierWrites check) {
        boolean mayExist = false;
        for (Sender sender : writersOf(check.client())) {
            mayExist |= sender.mayPrecede(check.waitedMicros(), check.ticket());
        }
        return new EarlierWrites(mayExist);
    }

    private synchronized List<Sender> writersOf(long client) {
        return clients.getOrDefault(client, Set.of()).stream()
                .filter(Sender::writesPlainly)
                .toList();
    }
}
