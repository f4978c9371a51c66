package braid.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.CatalogCopy;
import braid.catalog.Schema;
import braid.catalog.Schema.Duty;
import braid.catalog.Schema.Member;
import braid.link.LinkProtocol.Done;
import braid.metadata.Census;
import braid.metadata.ControlProtocol.Missing;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.metadata.RequestOrdering;
import braid.metadata.Surveyor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.DrainNode;
import braid.protocol.AdminProtocol.RemoveNode;
import braid.shard.Shards;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the catalog's leader: records which nodes are draining, lost or removed. The {@link ReplicaAssigner} acts on that.
 */
public final class NodeLifecycle {
    private static final Logger LOG = LoggerFactory.getLogger(NodeLifecycle.class);
    private static final int REMOVE_RETRY_MILLIS = 250;

    private final CatalogCopy catalog;
    private final Editor editor;
    private final Surveyor surveyor;

    public NodeLifecycle(CatalogCopy catalog, Editor editor, Surveyor surveyor) {
        this.catalog = catalog;
        this.editor = editor;
        this.surveyor = surveyor;
    }

    public void start(Shards shards) {
        editor.serve(
                DrainNode.class,
                drain -> (drain.forRemoval() ? requireLiveSuccessors(drain.node(), false) : completedFuture(null))
                        .thenCompose(enough -> editor.order(
                                RequestOrdering.node(drain.node()),
                                drain.ticket(),
                                draft -> setDraining(draft, drain.node(), drain.draining()))));
        editor.serve(
                RemoveNode.class,
                remove -> requireLiveSuccessors(remove.node(), !remove.force())
                        .thenCompose(enough -> editor.decide(draft -> {
                            long held = remove(draft, remove.node(), remove.force());
                            editor.orders().confirm(draft, RequestOrdering.node(remove.node()), remove.ticket());
                            return held;
                        }))
                        .thenApply(held -> requireEmpty(remove.node(), held)));
        shards.serve(
                Missing.class,
                (shard, missing) -> surveyor.survey(List.of(missing.node()))
                        .thenCompose(census -> editor.edit(draft -> lose(draft, missing.node(), census))));
    }

    /** The reporter may be the one that was cut off, so the leader has looked for itself. */
    private void lose(Draft draft, int node, Census census) {
        Member member = catalog.member(node);
        if (member != null && !member.lost() && !census.isUp(node)) {
            LOG.warn("Node {} has stayed dead, so its replicas will be rebuilt elsewhere", node);
            draft.put(new Member(member.card(), member.duty(), true));
        }
    }

    private void setDraining(Draft draft, int node, boolean draining) {
        Member member = catalog.member(node);
        if (member == null) {
            throw new BraidException(ErrorCode.NOT_FOUND, "There is no node " + node + ". See 'braid cluster status'.");
        }
        Duty duty = draining ? Duty.DRAINING : Duty.SERVING;
        if (duty == member.duty()) {
            return;
        }
        int others = successorsOf(node).size();
        if (draining && areTooFew(others) && heldBy(node) > 0) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "Without node %d, only %d would be left to hold replicas, and shards would lose a copy. Add a node first."
                            .formatted(node, others));
        }

        draft.put(new Member(member.card(), duty, member.lost()));
    }

    /** A node that is down counts as a member until it is marked as lost, but may never take a replica again. */
    private CompletableFuture<?> requireLiveSuccessors(int node, boolean guardsLostFiles) {
        Member member = catalog.member(node);
        List<Integer> others = successorsOf(node);
        boolean beginsOrEnds = member != null && (member.takesReplicas() || heldBy(node) == 0);
        boolean isRefusedAnyway = areTooFew(others.size()) && heldBy(node) > 0;
        if (!beginsOrEnds || isRefusedAnyway) {
            return completedFuture(null);
        }
        return surveyor.surveyAll().thenAccept(census -> {
            List<Integer> down =
                    others.stream().filter(other -> !census.isUp(other)).toList();
            if (census.isUp(node) && !areTooFew(others.size()) && areTooFew(others.size() - down.size())) {
                throw new BraidException(
                        ErrorCode.UNAVAILABLE,
                        "Without node %d, too few would be left to hold replicas, since the nodes %s are down. Start them, or add a node first."
                                .formatted(node, down));
            }
            if (guardsLostFiles && !census.lossesOf(node).files().isEmpty()) {
                throw stillToSalvage(node);
            } else if (guardsLostFiles && !census.lossesOf(node).setAside().isEmpty()) {
                throw new BraidException(
                        ErrorCode.UNAVAILABLE,
                        "Node %d may have changes that a forced recovery lost. See 'braid cluster status', or add --force."
                                .formatted(node));
            }
        });
    }

    private List<Integer> successorsOf(int node) {
        return catalog.members().stream()
                .filter(other -> other.node() != node && other.takesReplicas())
                .map(Member::node)
                .toList();
    }

    private boolean areTooFew(int nodes) {
        return nodes < Math.min(ReplicaSets.COPIES, catalog.nodes());
    }

    /** Returns how many replicas the node still holds. */
    private long remove(Draft draft, int node, boolean force) {
        long held = heldBy(node);
        boolean isDue = catalog.member(node) != null || (force && node >= 0 && !catalog.wasRemoved(node));
        if (isDue && held == 0) {
            retire(draft, catalog, List.of(node));
        } else if (!catalog.wasRemoved(node)) {
            setDraining(draft, node, true);
        }
        return held;
    }

    /** Once the node is removed, nothing would remind the operator of its files. */
    private BraidException stillToSalvage(int node) {
        Member member = catalog.member(node);
        String drained = member != null && member.duty() == Duty.DRAINING
                ? " It stays drained until 'braid node drain %d --cancel'.".formatted(node)
                : "";
        return new BraidException(
                ErrorCode.CONFLICT,
                ("Node %d was not removed, since it has files of lost changes. Run 'braid node salvage FOLDER/lost.*' there,"
                                + " and then delete those files. Or add --force.%s")
                        .formatted(node, drained));
    }

    /** Keeps nothing of nodes but their ids. */
    public static void retire(Draft draft, CatalogCopy catalog, List<Integer> nodes) {
        nodes.forEach(node -> draft.remove(Schema.MEMBER, node));
        draft.put(
                Schema.RETIRED,
                "",
                new Schema.Retired(Stream.concat(catalog.retired().stream(), nodes.stream())
                        .toList()));
    }

    private static Done requireEmpty(int node, long held) {
        if (held > 0) {
            throw new BraidException(
                    ErrorCode.BUSY,
                    "Node %d is draining, and still holds %d replicas.".formatted(node, held),
                    REMOVE_RETRY_MILLIS);
        }
        return new Done();
    }

    private long heldBy(int node) {
        return catalog.holdings().stream()
                .filter(holding -> holding.nodes().contains(node))
                .count();
    }
}
