package braid.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.CatalogCopy;
import braid.catalog.Schema;
import braid.catalog.Schema.Duty;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Member;
import braid.control.ControlProtocol.Arrived;
import braid.control.ControlProtocol.Missing;
import braid.link.LinkProtocol.Done;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.protocol.AdminProtocol.DrainNode;
import braid.protocol.AdminProtocol.RemoveNode;
import braid.shard.Shards;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the catalog's leader: records which nodes are draining, lost or removed, and sets the targets that the
 * {@link Planner} chooses. Each shard's own leader does the moving, in its {@link Keeper}.
 */
final class Steward {
    private static final Logger LOG = LoggerFactory.getLogger(Steward.class);
    private static final long ROUND_MICROS = 250_000;

    /** When what the catalog wants waits for a node that is down, only another survey can tell that it is back. */
    private static final long BLOCKED_MICROS = 2_000_000;

    /** Nodes are usually added together, and make a better cell if they are planned for together. */
    private static final long GATHER_MICROS = 3_000_000;

    private static final int REMOVE_RETRY_MILLIS = 250;

    private record Plan(List<Member> members, List<Holding> holdings, List<Holding> changes) {}

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final Surveyor surveyor;
    private int nodesSeen = Integer.MAX_VALUE;
    private long gatherUntil = Long.MIN_VALUE;
    private long plannedVersion = Stamps.NONE;
    private long planAgainAt = Long.MAX_VALUE;

    Steward(NodeContext context, CatalogCopy catalog, Editor editor, Surveyor surveyor) {
        this.context = context;
        this.catalog = catalog;
        this.editor = editor;
        this.surveyor = surveyor;
    }

    void start(Shards shards) {
        editor.serve(
                DrainNode.class, drain -> editor.edit(draft -> setDraining(draft, drain.node(), drain.draining())));
        editor.serve(
                RemoveNode.class,
                remove -> editor.decide(draft -> remove(draft, remove.node()))
                        .thenApply(held -> requireEmpty(remove.node(), held)));
        shards.serve(Arrived.class, (shard, arrived) -> editor.edit(draft -> arrive(draft, arrived)));
        shards.serve(
                Missing.class,
                (shard, missing) -> surveyor.survey(List.of(missing.node()))
                        .thenCompose(census -> editor.edit(draft -> lose(draft, missing.node(), census))));
        editor.whileLeading(ROUND_MICROS, this::round);
    }

    /** A cluster with nothing to do costs a comparison a round, and no message. */
    private CompletableFuture<?> round() {
        long now = context.loop().nowMicros();
        if (catalog.nodes() > nodesSeen) {
            gatherUntil = now + GATHER_MICROS;
        }
        nodesSeen = catalog.nodes();
        if (!catalog.charter().formed()
                || now < gatherUntil
                || (catalog.version() == plannedVersion && now < planAgainAt)) {
            return completedFuture(null);
        }
        plannedVersion = catalog.version();
        planAgainAt = now + BLOCKED_MICROS;
        return isQuiet().thenCompose(quiet -> {
            if (quiet) {
                planAgainAt = Long.MAX_VALUE;
                return completedFuture(new Done());
            }
            return surveyor.surveyAll()
                    .thenCompose(census -> plan(node -> census.isUp(node) && !census.isDiskFull(node), census::isLed))
                    .thenCompose(plan -> editor.edit(draft -> carryOut(draft, plan)));
        });
    }

    private CompletableFuture<Boolean> isQuiet() {
        return catalog.holdings().stream().anyMatch(Holding::isMoving)
                ? completedFuture(false)
                : plan(node -> true, shard -> true).thenApply(plan -> plan.changes.isEmpty());
    }

    /** Plans off the loop. For a thousand nodes that can take seconds, and this node may lead shards as well. */
    private CompletableFuture<Plan> plan(IntPredicate isFit, IntPredicate isLed) {
        List<Member> members = List.copyOf(catalog.members());
        List<Holding> holdings = List.copyOf(catalog.holdings());
        return context.host()
                .worker(Planner.WORKER)
                .submit(() -> new Plan(members, holdings, new Planner(members, holdings, isFit, isLed).plan()));
    }

    /** Leaves out what the catalog has overtaken since the plan was made. The next round sees to that. */
    private void carryOut(Draft draft, Plan plan) {
        if (!plan.members.equals(List.copyOf(catalog.members()))) {
            return;
        }
        Set<Holding> basis = new HashSet<>(plan.holdings);
        for (Holding holding : plan.changes) {
            if (basis.contains(catalog.holding(holding.shard()))) {
                if (holding.isMoving()) {
                    LOG.info(
                            "Moving shard {} from nodes {} to {}",
                            holding.shard(),
                            holding.replicas(),
                            holding.target());
                }
                draft.put(holding);
            }
        }
    }

    private void arrive(Draft draft, Arrived arrived) {
        Holding holding = catalog.holding(arrived.moved());
        if (holding != null && holding.isMoving() && holding.target().equals(arrived.target())) {
            draft.put(Holding.at(holding.shard(), holding.target()));
        }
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
        long others = catalog.members().stream()
                .filter(other -> other.node() != node && other.takesReplicas())
                .count();
        if (draining && others < Math.min(Cells.COPIES, catalog.nodes()) && heldBy(node) > 0) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "Without node %d, only %d would be left to hold replicas, and shards would lose a copy. Add a node first."
                            .formatted(node, others));
        }
        draft.put(new Member(member.card(), duty, member.lost()));
    }

    /** Returns how many replicas the node still holds. */
    private long remove(Draft draft, int node) {
        Member member = catalog.get(Schema.MEMBER, node);
        long held = heldBy(node);
        if (member != null && held == 0) {
            draft.put(new Member(member.card(), Duty.REMOVED, member.lost()));
        } else {
            setDraining(draft, node, true);
        }
        return held;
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
