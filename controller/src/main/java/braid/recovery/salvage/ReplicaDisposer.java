package braid.recovery.salvage;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Takeover;
import braid.compaction.StoredValues;
import braid.link.Futures;
import braid.metadata.CatalogSync;
import braid.metadata.Census;
import braid.metadata.Surveyor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.raft.Eras;
import braid.raft.Members;
import braid.raft.Role;
import braid.recovery.Ids;
import braid.recovery.Succession;
import braid.recovery.salvage.LogComparer.Comparison;
import braid.replication.ReplicaStatus;
import braid.replication.Replicas;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes this node's replicas that have moved away, or that a forced recovery has left out. The catalog only says which
 * those are, and may itself have been recovered from an old copy. So a replica goes only once the shard's own nodes show
 * that they hold it. Until then one that was left out is <em>set aside</em>: it serves nobody, but a recovery can use it.
 *
 * <p>What the cluster lacks of a left-out replica is first saved in a {@link LostFile}. If that fails the replica stays set aside,
 * and the node goes on serving its other shards.
 */
public final class ReplicaDisposer {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaDisposer.class);
    private static final long TICK_MICROS = 250_000;

    private final NodeContext context;
    private final Shards shards;
    private final Replicas replicas;
    private final CatalogCopy catalog;
    private final Surveyor surveyor;
    private final CatalogSync spreader;
    private final LogComparer comparer;
    private final LostFiles lostFiles;
    private final LostSuccessors lostSuccessors;

    /** By shard, the highest term of a later era in a message that has come. */
    private final Map<Integer, Long> heard = new HashMap<>();

    /** By shard, the era of a recovery that the cluster has no record of, and has gone on without. */
    private final Map<Integer, Long> overruled = new HashMap<>();

    private boolean asking;
    private boolean freeing;

    public ReplicaDisposer(
            NodeContext context,
            Shards shards,
            CatalogCopy catalog,
            Surveyor surveyor,
            CatalogSync spreader,
            LostFiles lostFiles) {
        this.context = context;
        this.shards = shards;
        this.replicas = shards.replicas();
        this.catalog = catalog;
        this.surveyor = surveyor;
        this.spreader = spreader;
        this.comparer = new LogComparer(shards, context.peers(), catalog);
        this.lostFiles = lostFiles;
        this.lostSuccessors = new LostSuccessors(catalog, context.leaders());
    }

    public void start() {
        comparer.serve(context.dispatcher());
        lostFiles.start();
        replicas.onSuperseded(this::onLaterEra);
        replicas.guardEras(this::mayJoinUncompared);
        catalog.onChange(this::setAside);
        context.loop().every(TICK_MICROS, this::look);
        setAside();
    }

    /** Stops a node that may not join. One that was removed first saves what the cluster lacks of its left-out replicas. */
    public void stopAsRefused(BraidException refusal) {
        var unused = catalog.refresh()
                .thenCompose(fresh -> {
                    List<Integer> due =
                            leftOut().stream().map(ReplicaStatus::shard).toList();
                    return catalog.wasRemoved(context.self()) && !due.isEmpty()
                            ? dispose(due, !replicas.isDiskFull()).thenRun(() -> {})
                            : completedFuture(null);
                })
                .whenComplete((compared, unanswered) -> context.loop().fail(withLostFiles(refusal)));
    }

    private BraidException withLostFiles(BraidException refusal) {
        return lostFiles.losses().files().isEmpty() && leftOut().isEmpty()
                ? refusal
                : new BraidException(
                        refusal.code(),
                        refusal.getMessage()
                                + " Its folder may have what a forced recovery lost: see 'braid node salvage'.");
    }

    /** The message alone proves nothing: its sender may follow a recovery that the cluster has since overruled. */
    private void onLaterEra(int shard, int node, long term) {
        if (Eras.of(term) > Eras.of(heard.getOrDefault(shard, 0L))) {
            heard.put(shard, term);
            setAside();
            spreader.compareWith(node);
        }
    }

    /**
     * A recovery may have kept a replica's whole log, but not the latest values that it names. Only a node that took part is sure to
     * have been asked for those.
     */
    private boolean mayJoinUncompared(int shard, long term) {
        Shard own = shards.get(shard);
        return own == null
                || !StoredValues.areListedIn(own)
                || (catalog.replicasOf(shard).contains(context.self())
                        && (isBeingTakenOver(shard) || Eras.of(presentTerm(shard)) == Eras.of(term)));
    }

    private void setAside() {
        for (ReplicaStatus replica : replicas.statuses()) {
            int shard = replica.shard();
            replicas.setAside(
                    shard,
                    isLeftOut(replica)
                            || isBeingGivenUp(catalog, context.self(), replica)
                            || (isBeingTakenOver(shard) && isBefore(replica, heard.getOrDefault(shard, 0L))));
        }
    }

    private void look() {
        lostFiles.onLeftOut(leftOut().stream().map(ReplicaStatus::shard).toList());
        if (asking && (freeing || !replicas.isDiskFull())) {
            return;
        }
        List<Integer> due = replicas.statuses().stream()
                .filter(replica ->
                        isUnwanted(replica) || isUnrecorded(replica) || lostSuccessors.mayInclude(replica.shard()))
                .map(ReplicaStatus::shard)
                .toList();
        if (due.isEmpty()) {
            return;
        }
        if (!asking) {
            asking = true;
            Futures.whenDone(context.loop(), dispose(due, true), done -> asking = false, refusal -> asking = false);
        } else {
            freeing = true;
            Futures.whenDone(context.loop(), dispose(due, false), done -> freeing = false, refusal -> freeing = false);
        }
    }

    /**
     * A replica goes as a whole only once the copy that says so is durable, or a restart would bring it back empty. That takes room,
     * as its tombstone does. So on a full disk its history goes first.
     */
    private CompletableFuture<?> dispose(List<Integer> due, boolean wholly) {
        return catalog.refresh()
                .thenCompose(current -> lostSuccessors.confirm(due))
                .handle((done, behind) -> behind == null)
                .thenCompose(fresh -> (wholly ? catalog.save() : completedFuture(null))
                        .thenCompose(saved -> surveyor.survey(due.stream()
                                .flatMap(shard -> catalog.replicasOf(shard).stream())
                                .distinct()
                                .toList()))
                        .thenCompose(census -> {
                            if (fresh) {
                                findOverruled(due, census);
                                dropMoved(due, census, wholly);
                            }
                            return Futures.all(leftOut().stream()
                                            .map(replica -> compare(replica, census))
                                            .toList())
                                    .thenCompose(found -> saveAndDiscard(
                                            found.stream()
                                                    .flatMap(Optional::stream)
                                                    .filter(each -> due.contains(each.shard()))
                                                    .toList(),
                                            wholly));
                        }));
    }

    /** The {@link braid.recovery.forced.ShardFinder} puts an unknown era on record, unless the shard has a leader in another, or its tables' ids are in use again. */
    private void findOverruled(List<Integer> due, Census census) {
        for (ReplicaStatus replica : replicas.statuses()) {
            int shard = replica.shard();
            if (due.contains(shard)
                    && isUnrecorded(replica)
                    && (Ids.mayClash(catalog, replica)
                            || presentLeader(shard, census).isPresent())) {
                overruled.put(shard, Eras.of(replica.term()));
                setAside();
            }
        }
    }

    private void dropMoved(List<Integer> due, Census census, boolean wholly) {
        for (ReplicaStatus replica : replicas.statuses()) {
            if (due.contains(replica.shard())
                    && isUnwanted(replica)
                    && !isLeftOut(replica)
                    && isHeldWithout(replica, census)) {
                makeRoom(replica.shard());
                if (wholly) {
                    LOG.info("Dropping the replica of shard {}, which has moved away", replica.shard());
                    replicas.remove(replica.shard());
                }
            }
        }
    }

    /** Yields nothing while no node is seen to hold the shard's present history. */
    private CompletableFuture<Optional<Comparison>> compare(ReplicaStatus leftOut, Census census) {
        int shard = leftOut.shard();
        if (lostSuccessors.include(shard)) {
            long kept = comparer.hasChanges(leftOut) ? Stamps.NONE : Comparison.ALL;
            return completedFuture(Optional.of(new Comparison(leftOut, presentTerm(shard), kept)));
        }
        Optional<Integer> holder = isUnwanted(leftOut) ? presentHolder(shard, census) : Optional.empty();
        if (holder.isEmpty()) {
            return completedFuture(Optional.empty());
        }
        if (shard != Catalog.SHARD && comparer.hasChanges(leftOut)) {
            return comparer.compare(leftOut, successionOf(shard), holder.get(), soundCopiesOf(shard, census) < 2)
                    .handle((found, unanswered) -> Optional.ofNullable(found));
        }
        return completedFuture(Optional.of(new Comparison(leftOut, presentTerm(shard), Comparison.ALL)));
    }

    private CompletableFuture<?> saveAndDiscard(List<Comparison> compared, boolean wholly) {
        List<Comparison> valid = compared.stream().filter(this::stillHolds).toList();
        return lostFiles.save(valid, isCatalogLeftOut()).thenRun(() -> {
            for (Comparison each : valid) {
                if (stillHolds(each) && each.filesAreSpare() && lostFiles.covers(each) && !namesTables(each.shard())) {
                    makeRoom(each.shard());
                    if (wholly) {
                        discard(each.shard());
                    }
                }
            }
        });
    }

    /** A further recovery may have been heard of since, or the replica may have been taken back or replaced. */
    private boolean stillHolds(Comparison comparison) {
        ReplicaStatus now = replicas.status(comparison.shard());
        ReplicaStatus then = comparison.replica();
        return now != null
                && isLeftOut(now)
                && isUnwanted(now)
                && comparison.term() == presentTerm(now.shard())
                && now.lastTerm() == then.lastTerm()
                && now.lastIndex() == then.lastIndex();
    }

    /** Only the left-out catalog knows the names of lost tables, so it goes after the replicas that may have their changes. */
    private boolean namesTables(int shard) {
        return shard == Catalog.SHARD
                && replicas.statuses().stream()
                        .filter(replica -> replica.shard() != Catalog.SHARD && comparer.hasChanges(replica))
                        .anyMatch(replica -> isLeftOut(replica)
                                || isUnrecorded(replica)
                                || isBeingGivenUp(catalog, context.self(), replica)
                                || lostSuccessors.mayInclude(replica.shard())
                                || hasYetToHearOfItsEra(replica));
    }

    private boolean isCatalogLeftOut() {
        ReplicaStatus own = replicas.status(Catalog.SHARD);
        return own != null && isLeftOut(own);
    }

    private void makeRoom(int shard) {
        if (replicas.isDiskFull()) {
            requireNonNull(shards.get(shard)).logs().history().abandonBefore(Long.MAX_VALUE);
        }
    }

    private List<ReplicaStatus> leftOut() {
        return replicas.statuses().stream().filter(this::isLeftOut).toList();
    }

    private void discard(int shard) {
        LOG.warn("Discarding shard {}: it was recovered by force without this node", shard);
        Holding holding = catalog.holding(shard);
        if (holding == null) {
            replicas.remove(shard);
            return;
        }
        if (isOverruled(requireNonNull(replicas.status(shard)))) {
            replicas.removeOverruled(shard, presentTerm(shard), Members.of(holding.replicas()));
        }
        if (holding.nodes().contains(context.self())) {
            replicas.startAnew(shard, presentTerm(shard), Members.of(holding.replicas()));
        } else {
            replicas.remove(shard);
        }
    }

    private boolean isUnwanted(ReplicaStatus replica) {
        Holding holding = catalog.holding(replica.shard());
        boolean stillNeeded = replica.inTouch() && replica.members().isVoter(context.self());
        return holding == null
                ? lostSuccessors.include(replica.shard())
                : !isBeingTakenOver(replica.shard())
                        && (isLeftOut(replica)
                                || !(stillNeeded || holding.nodes().contains(context.self())));
    }

    private boolean isLeftOut(ReplicaStatus replica) {
        return isBefore(replica, presentTerm(replica.shard()))
                || isOverruled(replica)
                || lostSuccessors.include(replica.shard());
    }

    /** Returns whether a replica's era is above the shard's only by its number. Up to release 0.4.0, that was a count. */
    private boolean isOverruled(ReplicaStatus replica) {
        return isUnrecorded(replica)
                && (overruled.getOrDefault(replica.shard(), 0L) == Eras.of(replica.term())
                        || (Eras.isCounted(replica.term())
                                && Succession.of(catalog, replica.shard()).term() != 0));
    }

    /** Returns whether a replica is of a recovery that ranks above all that the catalog knows of. */
    private boolean isUnrecorded(ReplicaStatus replica) {
        int shard = replica.shard();
        return Eras.of(replica.term()) != 0
                && shard != Catalog.SHARD
                && catalog.holding(shard) != null
                && !isBeingTakenOver(shard)
                && Eras.of(replica.term()) > Eras.of(presentTerm(shard))
                && !Succession.isLastCounted(catalog, shard, replica.term());
    }

    private long presentTerm(int shard) {
        return successionOf(shard).term();
    }

    /** An era that an earlier release began is on record only once it has had a leader, which may take this node's vote. */
    private Succession successionOf(int shard) {
        Succession recorded = Succession.of(catalog, shard);
        long told = heard.getOrDefault(shard, 0L);
        return recorded.steps().isEmpty() && Succession.isLastCounted(catalog, shard, told)
                ? recorded.then(told)
                : recorded;
    }

    /** Returns whether a recovery of a release up to 0.4.0 has given this replica up. Their records have no time, and name no era. */
    private boolean hasYetToHearOfItsEra(ReplicaStatus replica) {
        return presentTerm(replica.shard()) == 0
                && Eras.of(replica.term()) == 0
                && catalog.all(Schema.RECOVERY, "").stream()
                        .anyMatch(each -> each.recovery().shard() == replica.shard()
                                && replica.shard() != Catalog.SHARD
                                && each.recovery().millis() == 0
                                && each.missing().contains(context.self()));
    }

    /** An empty replica has nothing to keep, and enters an era by itself. */
    private static boolean isBefore(ReplicaStatus replica, long term) {
        return replica.lastIndex() > 0 && Eras.of(replica.term()) < Eras.of(term);
    }

    /** Returns whether an unfinished recovery does without a node's log. Its survivor may already serve another history. */
    public static boolean isBeingGivenUp(CatalogCopy catalog, int node, ReplicaStatus replica) {
        Takeover unfinished = catalog.get(Schema.TAKEOVER, replica.shard());
        return unfinished != null
                && node != unfinished.survivor()
                && unfinished.missing().contains(node)
                && replica.lastIndex() > 0;
    }

    /** Until the {@link braid.recovery.forced.Survivor} is done, no other copy of the shard is given up. */
    private boolean isBeingTakenOver(int shard) {
        return catalog.get(Schema.TAKEOVER, shard) != null;
    }

    /** Tries to save what only this node's log of the catalog has, since a recovery puts the copy in its place. */
    public CompletableFuture<?> saveCatalog() {
        return isCatalogLeftOut() ? lostFiles.save(List.of(wholeCatalog()), true) : completedFuture(null);
    }

    /** Throws unless that has succeeded. */
    public void requireCatalogSaved() {
        if (isCatalogLeftOut() && !lostFiles.covers(wholeCatalog())) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE,
                    "Node %d must first save what an earlier recovery has lost of its catalog. Free some room on its disk."
                            .formatted(context.self()));
        }
    }

    private Comparison wholeCatalog() {
        return new Comparison(
                requireNonNull(replicas.status(Catalog.SHARD)), presentTerm(Catalog.SHARD), Comparison.ALL);
    }

    /** Returns a node with the shard's present log. Without a leader, most of the others must have it: they may need this node's vote. */
    private Optional<Integer> presentHolder(int shard, Census census) {
        List<Integer> holders = holdersOf(shard, census);
        return presentLeader(shard, census)
                .or(() -> holders.stream()
                        .filter(any -> 2 * holders.size() > othersOf(shard).size())
                        .min(Comparator.comparing(node -> census.lacksHistory(node, shard))));
    }

    private Optional<Integer> presentLeader(int shard, Census census) {
        return catalog.replicasOf(shard).stream()
                .filter(node -> {
                    ReplicaStatus other = census.replica(node, shard);
                    return other != null
                            && other.role() == Role.LEADER
                            && other.inTouch()
                            && Eras.of(other.term()) == Eras.of(presentTerm(shard));
                })
                .findFirst();
    }

    private List<Integer> othersOf(int shard) {
        return requireNonNull(catalog.holding(shard)).replicas().stream()
                .filter(node -> node != context.self())
                .toList();
    }

    private List<Integer> holdersOf(int shard, Census census) {
        return othersOf(shard).stream()
                .filter(node -> {
                    ReplicaStatus other = census.replica(node, shard);
                    return other != null && Eras.of(other.lastTerm()) == Eras.of(presentTerm(shard));
                })
                .toList();
    }

    private long soundCopiesOf(int shard, Census census) {
        return holdersOf(shard, census).stream()
                .filter(node -> !census.lacksHistory(node, shard))
                .count();
    }

    private boolean isHeldWithout(ReplicaStatus stray, Census census) {
        ReplicaStatus leader = census.leaderOf(stray.shard());
        return stray.lastIndex() == 0
                || (leader != null
                        && leader.term() >= stray.lastTerm()
                        && Eras.of(leader.term()) == Eras.of(stray.term())
                        && !leader.members().isVoter(context.self()));
    }
}
