package braid.control.founding;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.config.NodeConfig;
import braid.host.Loop;
import braid.link.Dispatcher;
import braid.link.Futures;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.metadata.ControlProtocol.StartCatalog;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.Peers;
import braid.protocol.FoundingProtocol.Founded;
import braid.protocol.FoundingProtocol.InitCluster;
import braid.raft.Members;
import braid.replication.Replicas;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Founds a cluster when an operator asks for that, and never otherwise: empty disks do not show that there is none.
 *
 * <p>The node that is asked checks with every founder, and then has each start an empty replica of the catalog. A
 * founder agrees once as many nodes as the cluster is to have have called it, and none had a cluster's data.
 */
public final class Founding {
    private static final Logger LOG = LoggerFactory.getLogger(Founding.class);

    /** Founders that have agreed elect a leader, which draws the cluster's id, in about this time. */
    private static final int RETRY_MILLIS = 50;

    private static final long LOG_MICROS = 3_000_000;

    private final Loop loop;
    private final NodeConfig config;
    private final Peers peers;
    private final Replicas replicas;
    private final CatalogCopy catalog;
    private final Founders founders;
    private final Set<Integer> emptyNodes = new HashSet<>();

    /** The greeting of a node with a cluster's data, if one has called since this process started. */
    private @Nullable Hello memberMet;

    /** That of the request for which this process has started the catalog. */
    private @Nullable Long ticket;

    private String logged = "";

    public Founding(
            Loop loop, NodeConfig config, Peers peers, Replicas replicas, CatalogCopy catalog, Founders founders) {
        this.loop = loop;
        this.config = config;
        this.peers = peers;
        this.replicas = replicas;
        this.catalog = catalog;
        this.founders = founders;
    }

    public void start(Dispatcher dispatcher) {
        dispatcher.serve(InitCluster.class, (link, init) -> found(init.ticket()));
        dispatcher.serve(StartCatalog.class, (link, start) -> completedFuture(answer(start)));
        if (catalog.cluster() == 0) {
            peers.links().checkGreetings((link, other) -> note(other));
            loop.schedule(LOG_MICROS, this::logWhileWaiting);
        }
    }

    /** Says what the cluster waits for, as far as this node knows, or returns null once it has formed. */
    public @Nullable String waitingFor() {
        if (catalog.charter().formed()) {
            return null;
        } else if (catalog.foundingShards() > 0) {
            return "The cluster is electing its first leaders, which takes every node.";
        } else if (catalog.cluster() != 0) {
            return "The cluster is waiting for its nodes: %d of %d have joined."
                    .formatted(catalog.nodes(), config.clusterSize());
        }
        BraidException obstacle = obstacle();
        if (obstacle != null && !obstacle.isRetryable()) {
            return obstacle.getMessage();
        }
        return "This node is in no cluster yet. " + (obstacle == null ? "" : obstacle.getMessage() + " ")
                + "To found a new cluster, run 'braid cluster init' once all its nodes run. If there has been one, start"
                + " the nodes that have its data instead.";
    }

    /** Returns whether this node has seen that its cluster is new. Silence does not show that, since it may be a member on a new disk. */
    public boolean isKnownToBeNew() {
        BraidException obstacle = catalog.cluster() == 0 ? obstacle() : null;
        return !catalog.charter().formed()
                && (obstacle == null
                        || (obstacle.isRetryable() && founders.silent().isEmpty()));
    }

    private void note(Hello other) {
        if (other.node() == LinkProtocol.CLIENT || catalog.cluster() != 0) {
            return;
        }
        if (other.cluster() == 0) {
            emptyNodes.add(other.node());
        } else {
            memberMet = other;
        }
    }

    private void logWhileWaiting() {
        String awaited = waitingFor();
        if (awaited != null) {
            if (!awaited.equals(logged)) {
                LOG.info(awaited);
                logged = awaited;
            }
            loop.schedule(LOG_MICROS, this::logWhileWaiting);
        }
    }

    /** The client retries until the cluster has its id, and so also reaches a founder that restarts in the midst. */
    private CompletableFuture<Founded> found(long request) {
        return askFounders(request, true)
                .thenCompose(known -> known.cluster() != 0 ? completedFuture(known) : askFounders(request, false))
                .thenApply(known -> {
                    if (known.cluster() == 0) {
                        throw notYet("The founders are electing their first leader.");
                    }
                    return known;
                });
    }

    /** One founder that knows the cluster is answer enough. Otherwise any founder's refusal is the answer. */
    private CompletableFuture<Founded> askFounders(long request, boolean preview) {
        List<CompletableFuture<Founded>> answers = IntStream.range(0, founders.count())
                .mapToObj(founder -> peers.call(
                        CatalogCopy.FIRST_SEED + founder, new StartCatalog(request, founders.count(), preview)))
                .toList();
        Founded own = new Founded(catalog.cluster(), false);
        return Futures.all(answers.stream()
                        .map(answer -> answer.exceptionally(refusal -> own))
                        .toList())
                .thenCompose(all -> {
                    long cluster = all.stream().mapToLong(Founded::cluster).reduce(catalog.cluster(), Math::max);
                    Founded known = new Founded(cluster, all.stream().anyMatch(Founded::created));
                    if (cluster != 0) {
                        return completedFuture(known);
                    }
                    requireNoObstacle(); // It says more than a failed call does.
                    return Futures.all(answers).thenApply(agreed -> known);
                });
    }

    private Founded answer(StartCatalog request) {
        if (catalog.cluster() == 0) {
            if (request.founders() != founders.count() || !founders.isFounder()) {
                throw new BraidException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Node %d has the founders %s. List the nodes from 0 in 'cluster.founders', alike on all nodes."
                                .formatted(config.id(), config.founders()));
            }
            requireNoObstacle();
            if (!request.preview() && ticket == null) {
                ticket = request.ticket();
                List<Integer> voters =
                        IntStream.range(0, founders.count()).boxed().toList();
                replicas.ensure(Catalog.SHARD, new Members(voters, List.of()), true);
            }
        }
        return new Founded(catalog.cluster(), ticket != null && ticket == request.ticket());
    }

    private void requireNoObstacle() {
        BraidException obstacle = obstacle();
        if (obstacle != null) {
            throw obstacle;
        }
    }

    /** Returns why this node, which has no catalog, would take no part in a founding now; or null. */
    private @Nullable BraidException obstacle() {
        // A replica of the catalog is about to learn its cluster, and other nodes may do so first.
        if (ticket == null && replicas.status(Catalog.SHARD) == null) {
            if (catalog.clusterOfFolder() != 0) {
                return clusterExists(config.id(), catalog.clusterOfFolder());
            } else if (memberMet != null && founders.isFounder()) {
                return clusterExists(memberMet.node(), memberMet.cluster());
            }
        }
        int size = config.clusterSize();
        if (!founders.silent().isEmpty()) {
            return notYet("Node %d has no answer from the founders at %s.".formatted(config.id(), founders.silent()));
        } else if (founders.isFounder() && emptyNodes.size() < size) {
            return notYet("Only %d of the %d nodes of 'cluster.size' have called node %d."
                    .formatted(emptyNodes.size(), size, config.id()));
        }
        return founders.isListening() && founders.isFounder()
                ? notYet("Node %d has just started, and listens for the nodes of an existing cluster."
                        .formatted(config.id()))
                : null;
    }

    private static BraidException clusterExists(int node, long cluster) {
        return new BraidException(
                ErrorCode.CONFLICT,
                ("Node %d has data of cluster %x, so no other is founded. Start that cluster's other nodes. To give it up"
                                + " instead, stop all nodes and start them on empty folders.")
                        .formatted(node, cluster));
    }

    private static BraidException notYet(String why) {
        return new BraidException(ErrorCode.UNAVAILABLE, why, RETRY_MILLIS);
    }
}
