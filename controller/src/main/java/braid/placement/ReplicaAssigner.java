package braid.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Member;
import braid.host.Worker;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.metadata.Census;
import braid.metadata.ControlProtocol.Arrived;
import braid.metadata.ControlProtocol.CaughtUp;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.metadata.Surveyor;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.placement.PlacementPlanner.Copy;
import braid.placement.ShardSpread.Wanted;
import braid.replication.ReplicaStatus;
import braid.shard.Shards;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the catalog's leader: sets the targets that the {@link PlacementPlanner} chooses, and records when a shard has arrived. Each
 * shard's own leader does the moving, in its {@link braid.control.ReplicaReconciler}.
 *
 * <p>If moves are switched on, it copies history only to restore three copies. The shards that take changes then reach their nodes by a
 * {@link RangeMove}, as the {@link Balancer} wants, or where their number is set, the {@link ShardSpread}.
 */
public final class ReplicaAssigner {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaAssigner.class);
    private static final long ROUND_MICROS = 250_000;

    /** When what the catalog wants waits for a node that is down, only another survey can tell that it is back. */
    private static final long BLOCKED_MICROS = 2_000_000;

    /** Nodes are usually added together, and make a better replica set if they are planned for together. */
    private static final long GATHER_MICROS = 3_000_000;

    /** For so long the {@link Balancer} may take the open shards off a draining node. What is still there then is copied. */
    private static final long HEAD_START_MICROS = 10_000_000;

    private record Plan(List<Member> members, List<Holding> holdings, List<Holding> changes, List<Wanted> moves) {}

    private final NodeContext context;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final Surveyor surveyor;
    private final RangeMover mover;

    /** Whether a leader is of an era that the cluster may yet overrule. */
    private final Predicate<ReplicaStatus> isRival;

    private final StalledCopies stalls = new StalledCopies();
    private int nodesSeen = Integer.MAX_VALUE;
    private long gatherUntil = Long.MIN_VALUE;
    private Set<Integer> leftToBalancer = Set.of();
    private long headStartUntil;
    private long plannedVersion = Stamps.NONE;
    private long planAgainAt = Long.MAX_VALUE;

    public ReplicaAssigner(
            NodeContext context,
            CatalogCopy catalog,
            Editor editor,
            Surveyor surveyor,
            RangeMover mover,
            Predicate<ReplicaStatus> isRival) {
        this.isRival = isRival;
        this.context = context;
        this.catalog = catalog;
        this.editor = editor;
        this.surveyor = surveyor;
        this.mover = mover;
    }

    public void start(Shards shards) {
        shards.serve(Arrived.class, (shard, arrived) -> editor.edit(draft -> arrive(draft, arrived)));
        shards.serve(CaughtUp.class, (shard, caughtUp) -> editor.edit(draft -> admit(draft, caughtUp)));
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
            return surveyor.surveyAll().thenCompose(census -> {
                Set<Copy> stalled =
                        stalls.find(catalog.holdings(), census, context.loop().nowMicros());
                return plan(
                                node -> census.isUp(node) && census.canSave(node),
                                shard -> canBeCopied(shard, census),
                                stalled,
                                TableRoom.mostReplicas(catalog, census.reports()))
                        .thenCompose(plan -> editor.edit(draft -> carryOut(draft, plan))
                                .thenCompose(done -> startMoves(plan, census)));
            });
        });
    }

    /** No copy gets past damage in a shard's only replica, so such a move must not keep other shards from their turn. */
    private boolean canBeCopied(int shard, Census census) {
        ReplicaStatus leader = census.leaderOf(shard);
        return leader != null
                && !isRival.test(leader)
                && !leader.members().voters().stream().allMatch(node -> census.lacksHistory(node, shard));
    }

    private CompletableFuture<Boolean> isQuiet() {
        return !stalls.shunned().isEmpty()
                        || mover.hasFailedLately()
                        || !leftToBalancer().isEmpty()
                        || catalog.holdings().stream().anyMatch(Holding::isMoving)
                ? completedFuture(false)
                : plan(node -> true, shard -> true, Set.of(), Map.of())
                        .thenApply(plan -> plan.changes.isEmpty() && plan.moves.isEmpty());
    }

    /** Plans off the loop. For a thousand nodes that can take seconds, and this node may lead shards as well. */
    private CompletableFuture<Plan> plan(
            IntPredicate isFit, IntPredicate isLed, Set<Copy> stalled, Map<Integer, Long> mostReplicas) {
        List<Member> members = List.copyOf(catalog.members());
        List<Holding> holdings = List.copyOf(catalog.holdings());
        Set<Integer> shunned = stalls.shunned();
        Function<List<Holding>, PlacementPlanner> planner = some ->
                new PlacementPlanner(members, some, isFit, isLed, shunned::contains, stalled).within(mostReplicas);
        Worker worker = context.host().worker(PlacementPlanner.WORKER);
        if (!context.config().tuning().moves().areOn()) {
            return worker.submit(
                    () -> new Plan(members, holdings, planner.apply(holdings).plan(), List.of()));
        }
        ShardSpread spread = ShardSpread.of(catalog, isFit);
        boolean followsLoad = context.config().tuning().moves().followLoad();
        boolean mayMove = !followsLoad && !mover.isMoving() && !mover.hasFailedLately();
        boolean isStill = holdings.stream().noneMatch(Holding::isMoving);
        Set<Integer> leaving =
                followsLoad ? leftToBalancer() : mover.hasFailedLately() ? Set.of() : spread.onDrainingNodes();
        // These take no changes, but keep groups and intakes. Where shards are spread by count, their history stays
        // put.
        List<Holding> homes = holdings.stream()
                .filter(holding -> holding.shard() != Catalog.SHARD
                        && holding.shard() < catalog.foundingShards()
                        && (followsLoad
                                ? !catalog.shardMap().isOpen(holding.shard())
                                : catalog.shardMap().range(holding.shard()) == null))
                .toList();
        return worker.submit(() -> {
            List<Holding> repairs = new PlacementPlanner(
                            members,
                            holdings,
                            isFit,
                            isLed.and(shard -> !leaving.contains(shard)),
                            shunned::contains,
                            stalled)
                    .within(mostReplicas)
                    .repairs();
            boolean mayEvenOut = isStill && repairs.isEmpty() && leaving.isEmpty();
            List<Wanted> moves = !mayMove
                    ? List.of()
                    : spread.plan().stream()
                            .filter(wanted -> isLed.test(wanted.id()) && (mayEvenOut || leaving.contains(wanted.id())))
                            .toList();
            return new Plan(members, holdings, mayEvenOut ? planner.apply(homes).plan() : repairs, moves);
        });
    }

    private Set<Integer> leftToBalancer() {
        if (!context.config().tuning().moves().followLoad()) {
            return Set.of();
        }
        Set<Integer> draining = ShardSpread.of(catalog, node -> true).onDrainingNodes();
        if (!leftToBalancer.containsAll(draining)) {
            headStartUntil = context.loop().nowMicros() + HEAD_START_MICROS;
        }
        leftToBalancer = draining;
        return context.loop().nowMicros() < headStartUntil ? draining : Set.of();
    }

    private CompletableFuture<Done> startMoves(Plan plan, Census census) {
        CompletableFuture<Done> all = completedFuture(new Done());
        for (Wanted wanted : plan.moves) {
            all = all.thenCompose(earlier -> startMove(wanted, plan, census));
        }
        return all;
    }

    /** A shard that can never pass its partitions on is copied instead. */
    private CompletableFuture<Done> startMove(Wanted wanted, Plan plan, Census census) {
        Holding basis = Holding.at(wanted.id(), wanted.shard().nodes());
        List<Integer> target = wanted.successors().get(0).nodes();
        CompletableFuture<Boolean> canMove = !wanted.needsMove()
                ? completedFuture(false)
                : mover.requireFit(wanted.successors())
                        .thenApply(fits -> true)
                        .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.TOO_LARGE)
                                        || Futures.isRefusal(error, ErrorCode.CONFLICT)
                                ? completedFuture(false)
                                : CompletableFuture.failedFuture(error));
        return canMove.thenCompose(byMove -> editor.edit(draft -> {
            if (!plan.members.equals(List.copyOf(catalog.members()))
                    || !basis.equals(catalog.holding(basis.shard()))
                    || !TableRoom.haveHeapsFor(wanted.successors(), catalog, census.reports())) {
                return;
            }
            if (byMove) {
                mover.plan(draft, List.of(basis.shard()), wanted.successors(), wanted.reason(plan.members));
            } else if (!basis.replicas().containsAll(target)) {
                draft.put(new Holding(basis.shard(), basis.replicas(), target));
            } else if (!basis.replicas().equals(target)) {
                draft.put(Holding.at(basis.shard(), target));
            }
        }));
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

    private void admit(Draft draft, CaughtUp caughtUp) {
        Holding holding = catalog.holding(caughtUp.moved());
        if (holding != null && !editor.hasChangedSince(caughtUp.edition(), Schema.HOLDING, caughtUp.moved())) {
            List<Integer> all = Stream.concat(
                            holding.caughtUp().stream(),
                            holding.newcomers().stream().filter(caughtUp.nodes()::contains))
                    .toList();
            draft.put(new Holding(holding.shard(), holding.replicas(), holding.target(), all));
        }
    }

    private void arrive(Draft draft, Arrived arrived) {
        Holding holding = catalog.holding(arrived.moved());
        if (holding != null
                && holding.isMoving()
                && holding.target().equals(arrived.target())
                && !editor.hasChangedSince(arrived.edition(), Schema.HOLDING, arrived.moved())) {
            draft.put(Holding.at(holding.shard(), holding.target()));
        }
    }
}
