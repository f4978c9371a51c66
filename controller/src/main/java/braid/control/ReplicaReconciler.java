package braid.control;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.RangeMove;
import braid.catalog.Schema;
import braid.catalog.Schema.Holding;
import braid.compaction.TableValues;
import braid.link.Futures;
import braid.metadata.ControlProtocol.Arrived;
import braid.metadata.ControlProtocol.CaughtUp;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.placement.LeaderHandover;
import braid.raft.FollowerView;
import braid.raft.Members;
import braid.raft.Role;
import braid.recovery.Succession;
import braid.replication.ReplicaStatus;
import braid.replication.Replicas;
import braid.shard.Shards;
import java.util.List;

/**
 * Brings this node's replicas in line with the catalog: it starts those that it should hold, moves those that it leads,
 * and hands each shard to its preferred leader. The {@link braid.recovery.ReplicaDisposer} sees to those that it should not hold.
 *
 * <p>The copy may be old, or from an old disk. Starting an untrusted replica and handing over leadership are harmless
 * then. For all else it asks the catalog's leader first.
 */
final class ReplicaReconciler {
    private static final long TICK_MICROS = 250_000;

    private final NodeContext context;
    private final Shards shards;
    private final Replicas replicas;
    private final CatalogCopy catalog;
    private final Joiner joiner;
    private final LeaderHandover handover;
    private boolean confirming;

    ReplicaReconciler(NodeContext context, Shards shards, CatalogCopy catalog, Joiner joiner, LeaderHandover handover) {
        this.context = context;
        this.shards = shards;
        this.replicas = shards.replicas();
        this.catalog = catalog;
        this.joiner = joiner;
        this.handover = handover;
    }

    void start() {
        catalog.onChange(() -> context.loop().execute(this::startReplicas));
        context.loop().execute(this::startReplicas);
        context.loop().every(TICK_MICROS, this::tick);
    }

    /** A node that is only a target starts one too: it may be a voter already, and have lost its disk since. */
    void startReplicas() {
        boolean isKnown = joiner.isKnownHere();
        List<Integer> forming = catalog.all(RangeMove.UNDER_WAY, "").stream()
                .filter(move -> move.isForming(catalog))
                .flatMap(move -> move.successors().stream().map(RangeMove.Successor::shard))
                .toList();
        for (Holding holding : catalog.holdings()) {
            // Recording a new address takes a leader of the catalog, and electing that may take this node's vote.
            if (!isKnown && (holding.shard() != Catalog.SHARD || catalog.member(context.self()) == null)) {
                continue;
            }
            boolean neverLed = forming.contains(holding.shard())
                    || (holding.shard() != Catalog.SHARD && !catalog.charter().formed());
            // An old copy can say that a shard is new when it has a history, and must not start a second.
            if (holding.nodes().contains(context.self()) && (!neverLed || catalog.hasBeenCurrent())) {
                replicas.ensure(holding.shard(), Members.of(holding.voters()), neverLed);
            }
        }
    }

    private void tick() {
        List<ReplicaStatus> held = replicas.statuses();
        held.forEach(handover::prefer);
        if (!confirming && held.stream().anyMatch(this::isOutOfPlace)) {
            confirming = true;
            Futures.whenDone(
                    context.loop(),
                    catalog.refresh().thenRun(this::align),
                    done -> confirming = false,
                    refusal -> confirming = false);
        }
    }

    private void align() {
        replicas.statuses().stream().filter(this::isOutOfPlace).forEach(this::move);
    }

    private void move(ReplicaStatus leader) {
        Holding holding = requireNonNull(catalog.holding(leader.shard()));
        if (isAt(leader, holding.wanted())) {
            Arrived arrived = new Arrived(holding.shard(), holding.target(), catalog.edition());
            // The members count only once committed, which a later entry proves. The next tick repeats a failure.
            var unused = requireNonNull(shards.get(holding.shard()))
                    .close(Stamps.NONE)
                    .thenCompose(committed -> context.leaders().callOnce(arrived));
        } else {
            replicas.changeMembers(holding.shard(), holding.wanted(), holding.newcomers());
            reportCaughtUp(leader, holding);
        }
    }

    /**
     * A newcomer votes only once the catalog says that it may. If it then loses its disk, it knows that its shard may need its
     * vote. Otherwise it would wait for the voters that it was to join, of which one may be dead.
     */
    private void reportCaughtUp(ReplicaStatus leader, Holding holding) {
        List<Integer> nodes = leader.followers().stream()
                .filter(FollowerView::trusted)
                .map(FollowerView::node)
                .filter(holding.newcomers()::contains)
                .toList();
        for (int node : nodes) {
            CaughtUp report = new CaughtUp(holding.shard(), List.of(node), catalog.edition());
            var unused = TableValues.requireAllOn(node, requireNonNull(shards.get(holding.shard())), context.peers())
                    .thenCompose(whole -> context.leaders().callOnce(report));
        }
    }

    private boolean isOutOfPlace(ReplicaStatus replica) {
        Holding holding = catalog.holding(replica.shard());
        return replica.role() == Role.LEADER
                && holding != null
                && (holding.isMoving() || !isAt(replica, holding.replicas()))
                && !isBeingTakenOver(replica)
                && !Succession.isUnrecorded(catalog, replica);
    }

    private static boolean isAt(ReplicaStatus leader, List<Integer> nodes) {
        Members members = leader.members();
        return members.learners().isEmpty()
                && members.voters().size() == nodes.size()
                && members.voters().containsAll(nodes);
    }

    /** Until the {@link braid.recovery.Survivor} is done, the shard does not grow. */
    private boolean isBeingTakenOver(ReplicaStatus replica) {
        return catalog.get(Schema.TAKEOVER, replica.shard()) != null;
    }
}
