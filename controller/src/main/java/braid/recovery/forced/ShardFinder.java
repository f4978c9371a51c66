package braid.recovery.forced;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema;
import braid.catalog.Schema.Forced;
import braid.catalog.Schema.Holding;
import braid.link.Futures;
import braid.metadata.Census;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.metadata.Surveyor;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.placement.ReplicaSets;
import braid.raft.Eras;
import braid.raft.Members;
import braid.raft.Role;
import braid.recovery.Ids;
import braid.recovery.RecoveryProtocol.Found;
import braid.recovery.Succession;
import braid.replication.ReplicaStatus;
import braid.shard.Shards;
import braid.shard.loss.RecoveryNote;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Corrects a catalog that was recovered from an old copy, and so has missed a shard's move or its forced recovery. The
 * shard's leader knows better, and says so. It also puts on record an era that an earlier release began.
 */
public final class ShardFinder {
    private static final Logger LOG = LoggerFactory.getLogger(ShardFinder.class);
    private static final long TICK_MICROS = 250_000;

    private final NodeContext context;
    private final Shards shards;
    private final CatalogCopy catalog;
    private final Surveyor surveyor;

    private boolean reporting;

    public ShardFinder(NodeContext context, Shards shards, CatalogCopy catalog, Surveyor surveyor) {
        this.context = context;
        this.shards = shards;
        this.catalog = catalog;
        this.surveyor = surveyor;
    }

    public void start(Editor editor) {
        shards.serve(Found.class, (shard, found) -> editor.edit(draft -> record(draft, found)));
        context.loop().every(TICK_MICROS, this::look);
    }

    private void look() {
        if (!reporting && !unknown().isEmpty()) {
            reporting = true;
            Futures.whenDone(
                    context.loop(),
                    catalog.refresh()
                            .thenCompose(fresh -> Futures.all(
                                    unknown().stream().map(this::report).toList())),
                    done -> reporting = false,
                    refusal -> reporting = false);
        }
    }

    private List<Found> unknown() {
        return shards.replicas().statuses().stream()
                .filter(replica -> replica.role() == Role.LEADER && replica.inTouch())
                .flatMap(leader -> Stream.ofNullable(catalog.holding(leader.shard()))
                        .filter(holding -> isUnknown(leader, holding))
                        .map(holding -> new Found(holding, leader.term(), votersOf(leader), noteOf(leader))))
                .toList();
    }

    private RecoveryNote noteOf(ReplicaStatus leader) {
        return RecoveryNote.in(requireNonNull(shards.get(leader.shard())).registers());
    }

    private boolean isUnknown(ReplicaStatus leader, Holding holding) {
        // A voter that the report leaves out would lose its place, so those that are up must first have joined again.
        boolean joined = leader.followers().stream()
                .allMatch(follower -> !follower.reachable() || catalog.member(follower.node()) != null);
        return joined
                && isOpen(leader.shard(), leader.term())
                && (Succession.of(catalog, leader.shard()).lacks(leader.term())
                        || (catalog.charter().epoch() != 0
                                && !leader.members().hasMajority(holding.nodes()::contains)));
    }

    /** Returns whether the catalog may still learn something of a shard from a leader of this term. */
    private boolean isOpen(int shard, long term) {
        return shard != Catalog.SHARD
                && catalog.get(Schema.TAKEOVER, shard) == null
                && !Succession.of(catalog, shard).hasEnded(term);
    }

    /** Leaves out the nodes that the catalog has forgotten too. */
    private List<Integer> votersOf(ReplicaStatus leader) {
        return Stream.concat(Stream.of(context.self()), leader.members().voters().stream())
                .distinct()
                .filter(node -> catalog.member(node) != null)
                .limit(ReplicaSets.COPIES)
                .toList();
    }

    private CompletableFuture<Void> report(Found found) {
        int shard = found.instead().shard();
        return surveyor.survey(found.instead().nodes().stream()
                        .filter(node -> node != context.self())
                        .toList())
                .thenCompose(census -> {
                    ReplicaStatus other = census.leaderOf(shard);
                    ReplicaStatus own = shards.replicas().status(shard);
                    if (own == null || !isOpen(shard, found.term())) {
                        return completedFuture(null);
                    } else if (Succession.isLastCounted(catalog, shard, found.term())
                            && Succession.of(catalog, shard).lacks(found.term())) {
                        return context.leaders().callOnce(found).thenRun(() -> {});
                    } else if (other == null && !Ids.mayClash(catalog, own) && !mayBeAbandoned(found, census)) {
                        return context.leaders().callOnce(found).thenRun(() -> {});
                    }
                    return completedFuture(null);
                });
    }

    /** Returns whether an earlier release began the leader's era, and may then have recovered the shard on another node. */
    private boolean mayBeAbandoned(Found found, Census census) {
        Holding named = found.instead();
        int shard = named.shard();
        return Eras.isCounted(found.term())
                && Succession.of(catalog, shard).lacks(found.term())
                && Succession.lastSurvivor(catalog, shard).isPresent()
                && !Members.of(named.replicas()).hasMajority(found.voters()::contains)
                && named.replicas().stream().anyMatch(node -> {
                    ReplicaStatus replica = census.replica(node, shard);
                    return !census.isUp(node)
                            || (replica != null && Succession.isLastCounted(catalog, shard, replica.term()));
                });
    }

    private void record(Draft draft, Found found) {
        int shard = found.instead().shard();
        if (found.voters().isEmpty()
                || !isOpen(shard, found.term())
                || !found.instead().equals(catalog.holding(shard))) {
            return;
        }
        Succession succession = Succession.of(catalog, shard);
        if (Eras.isCounted(found.term()) && succession.lacks(found.term())) {
            // Kafka offsets follow from the list of recoveries, so that stays as the earlier release left it.
            draft.put(Succession.KIND, shard, succession.then(found.term()));
            return;
        }
        LOG.warn("Found shard {} on nodes {}", shard, found.voters());
        draft.put(Holding.at(shard, found.voters()));
        if (!succession.lacks(found.term())) {
            return;
        }
        draft.put(Succession.KIND, shard, succession.then(found.term()));
        // A shard that has a note of its recovery is held until that is on record again.
        if (!found.note().isOfEra(found.term())) {
            // Nobody knows any longer how much that recovery kept.
            Catalog.Recovery recovery = Catalog.Recovery.of(
                    shard, Stamps.NONE, Catalog.Recovery.newShift(catalog, context.loop()), context.loop());
            draft.put(
                    new Forced(0, recovery, found.voters().get(0), List.of(), 0),
                    catalog.recoveries().size());
        }
    }
}
