package braid.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Edition;
import braid.catalog.Schema;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Takeover;
import braid.link.Futures;
import braid.metadata.CatalogSync;
import braid.metadata.Census;
import braid.metadata.Editor;
import braid.metadata.Surveyor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.model.Words;
import braid.peer.NodeContext;
import braid.raft.Eras;
import braid.raft.Members;
import braid.raft.Role;
import braid.recovery.LogComparer.Finding;
import braid.replication.ReplicaStatus;
import braid.replication.Replicas;
import braid.shard.Shards;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes this node's replicas that have moved away, or that a forced recovery has left out. The catalog only says which
 * those are, and may itself have been recovered from an old copy. So a replica goes only once the shard's own nodes show
 * that they hold it. Until then one that was left out is <em>set aside</em>: it serves nobody, but a recovery can use it.
 *
 * <p>A left-out replica with a change, table, feed, token or setting that the cluster lacks goes only with the operator's
 * {@link Consent}. Without that the node stops and keeps all its replicas, so that they can be {@linkplain LeftOutFolder salvaged}.
 */
public final class ReplicaDisposer {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaDisposer.class);
    private static final long TICK_MICROS = 250_000;

    /** An unused consent lasts at least so long, since the node may catch up with others that were left out before it hears of the recovery. */
    private static final long LEAST_CONSENT_MICROS = 10_000_000;

    private final NodeContext context;
    private final Shards shards;
    private final Replicas replicas;
    private final CatalogCopy catalog;
    private final Surveyor surveyor;
    private final CatalogSync spreader;
    private final LogComparer comparer;
    private final Consent consent;
    private final ConsentWaits waits;

    /** By shard, the highest term of a later era in a message that has come. */
    private final Map<Integer, Long> heard = new HashMap<>();

    /** By shard, the era of a recovery that the cluster has no record of, and has gone on without. */
    private final Map<Integer, Long> overruled = new HashMap<>();

    private final long startedMicros;
    private @Nullable BraidException joinRefusal;
    private boolean stopping;
    private boolean asking;
    private boolean freeing;

    /** Whether a replica has been discarded since the start. */
    private boolean rejoining;

    /** Blocks. */
    public ReplicaDisposer(
            NodeContext context, Shards shards, CatalogCopy catalog, Surveyor surveyor, CatalogSync spreader) {
        this.context = context;
        this.shards = shards;
        this.replicas = shards.replicas();
        this.catalog = catalog;
        this.surveyor = surveyor;
        this.spreader = spreader;
        this.comparer = new LogComparer(shards, context.peers());
        this.consent = new Consent(context.host());
        this.waits = new ConsentWaits(context.self(), context.loop(), context.leaders(), catalog);
        this.startedMicros = context.loop().nowMicros();
    }

    public void start(Editor editor) {
        comparer.serve(context.dispatcher());
        waits.serve(shards, editor);
        consent.shown().stream()
                .flatMap(each -> Stream.ofNullable(replicas.status(each.shard())))
                .filter(this::isUnrecorded)
                .forEach(this::markOverruled);
        replicas.onSuperseded(this::onLaterEra);
        catalog.onChange(this::setAside);
        context.loop().every(TICK_MICROS, this::look);
        setAside();
    }

    /** Stops a node that may not join. One that was removed first compares its left-out replicas, or they could never be salvaged. */
    public void stopAsRefused(BraidException refusal) {
        joinRefusal = refusal;
        var unused = catalog.refresh()
                .thenCompose(fresh -> {
                    List<Integer> due =
                            leftOut().stream().map(ReplicaStatus::shard).toList();
                    return catalog.wasRemoved(context.self()) && !due.isEmpty()
                            ? dispose(due, !replicas.isDiskFull()).thenRun(() -> {})
                            : completedFuture(null);
                })
                .whenComplete((compared, unanswered) -> {
                    if (!stopping) {
                        context.loop().fail(refusal);
                    }
                });
    }

    /** The message alone proves nothing: its sender may follow a recovery that the cluster has since overruled. */
    private void onLaterEra(int shard, int node, long term) {
        if (Eras.of(term) > Eras.of(heard.getOrDefault(shard, 0L))) {
            heard.put(shard, term);
            setAside();
            spreader.compareWith(node);
        }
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

        if ((consent.isOpen() || waits.isListed()) && hasRejoined()) {
            consent.end();
            waits.withdraw();
        }
        if (stopping || (asking && (freeing || !replicas.isDiskFull()))) {
            return;
        }
        List<Integer> due = replicas.statuses().stream()
                .filter(replica -> isUnwanted(replica) || isUnrecorded(replica))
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

    private boolean hasRejoined() {
        return catalog.hasBeenCurrent()
                && (rejoining || context.loop().nowMicros() - startedMicros > LEAST_CONSENT_MICROS)
                && replicas.statuses().stream()
                        .noneMatch(replica ->
                                isLeftOut(replica) || isUnrecorded(replica) || isBeingTakenOver(replica.shard()));
    }

    /**
     * A replica goes as a whole only once the copy that says so is durable, or a restart would bring it back empty. That takes room,
     * as its tombstone does. So on a full disk its history goes first.
     */
    private CompletableFuture<?> dispose(List<Integer> due, boolean wholly) {
        return catalog.refresh()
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
                                    .thenAccept(found -> decide(stillValid(found, due), census, wholly));
                        }));
    }

    /** The {@link ShardFinder} puts an unknown era on record, unless the shard has a leader in another, or its tables' ids are in use again. */
    private void findOverruled(List<Integer> due, Census census) {
        for (ReplicaStatus replica : replicas.statuses()) {
            int shard = replica.shard();
            if (due.contains(shard)
                    && isUnrecorded(replica)
                    && (Ids.mayClash(catalog, replica)
                            || presentLeader(shard, census).isPresent())) {
                markOverruled(replica);
                setAside();
            }
        }
    }

    private void markOverruled(ReplicaStatus replica) {
        overruled.put(replica.shard(), Eras.of(replica.term()));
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
    private CompletableFuture<Optional<Finding>> compare(ReplicaStatus leftOut, Census census) {
        int shard = leftOut.shard();
        Optional<Integer> holder = isUnwanted(leftOut) ? presentHolder(shard, census) : Optional.empty();
        if (holder.isEmpty()) {
            return completedFuture(Optional.empty());
        }
        if (shard != Catalog.SHARD && comparer.hasChanges(leftOut)) {
            return comparer.compare(leftOut, successionOf(shard), holder.get(), soundCopiesOf(shard, census) < 2)
                    .handle((found, unanswered) -> Optional.ofNullable(found));
        }
        boolean lacking = shard == Catalog.SHARD && !onlyInOwnCatalog().isEmpty();
        return completedFuture(Optional.of(
                new Finding(new Comparison(shard, presentTerm(shard), lacking ? Stamps.NONE : Comparison.ALL), true)));
    }

    /** A further recovery may have been heard of while the answers came. */
    private List<Finding> stillValid(List<Optional<Finding>> found, List<Integer> due) {
        List<Integer> unwanted = leftOut().stream()
                .filter(this::isUnwanted)
                .map(ReplicaStatus::shard)
                .filter(due::contains)
                .toList();
        return found.stream()
                .flatMap(Optional::stream)
                .filter(each -> unwanted.contains(each.comparison().shard()) && isOfPresentEra(each.comparison()))
                .toList();
    }

    private boolean isOfPresentEra(Comparison comparison) {
        return comparison.term() == presentTerm(comparison.shard());
    }

    /**
     * While one replica is to be kept, the node keeps those too that the cluster has whole, so that a whole cluster can go back to
     * them. It stops only once it has compared them all, so that one salvage finds everything.
     */
    private void decide(List<Finding> found, Census census, boolean wholly) {
        if (stopping) {
            return;
        }
        List<Comparison> compared = found.stream().map(Finding::comparison).toList();
        List<Comparison> toKeep = compared.stream()
                .filter(each -> each.isLacking() && !consent.covers(each, lastRecovery()))
                .toList();
        List<ReplicaStatus> uncompared = uncompared(compared);
        boolean keepsAll =
                !toKeep.isEmpty() || (!consent.isGiven() && uncompared.stream().anyMatch(this::mayBeLacking));
        List<Comparison> toDiscard = found.stream()
                .filter(Finding::filesAreSpare)
                .map(Finding::comparison)
                .filter(each -> each.isLacking() ? consent.covers(each, lastRecovery()) : !keepsAll)
                .toList();
        for (Comparison each : toDiscard) {
            makeRoom(each.shard());
            if (wholly) {
                discard(each.shard());
            }
        }
        if (!toKeep.isEmpty() && uncompared.isEmpty() && toDiscard.isEmpty()) {
            stop(compared, toKeep, census);
        }
    }

    private List<ReplicaStatus> uncompared(List<Comparison> compared) {
        return replicas.statuses().stream()
                .filter(replica -> isLeftOut(replica)
                        || isBeingGivenUp(catalog, context.self(), replica)
                        || hasYetToHearOfItsEra(replica))
                .filter(replica -> compared.stream()
                        .noneMatch(each -> each.shard() == replica.shard() && each.term() == presentTerm(each.shard())))
                .toList();
    }

    /**
     * Saves what a salvage needs. Neither a disk nor a catalog that does not answer keeps the node from stopping. A salvage holds the
     * comparisons against the last copy of the catalog, so the node runs on if that has come to leave out more in the meantime.
     */
    private void stop(List<Comparison> compared, List<Comparison> toKeep, Census census) {
        stopping = true;
        List<Integer> lacking = toKeep.stream().map(Comparison::shard).toList();
        BraidException why = conflict(lacking, census);
        int lastRecovery = lastRecovery();
        CompletableFuture<Boolean> voided = consent.voidFileUnlessAbout(toKeep, lastRecovery);
        CompletableFuture<Boolean> marked = replicas.isDiskFull()
                ? voided.thenCompose(done -> consent.askWithoutRoom(lastRecovery))
                : completedFuture(false);
        CompletableFuture<Boolean> saved = catalog.save()
                .thenCompose(done -> voided)
                .thenCompose(done -> consent.askFor(compared))
                .exceptionally(failure -> false);
        CompletableFuture<Boolean> both =
                CompletableFuture.allOf(marked, saved, waits.report(lacking)).handle((done, refusal) -> true);
        BraidException unsaved = new BraidException(
                why.code(),
                why.getMessage() + " The disk is full or stuck. Before a salvage, mend that and start the node again.");
        var unused = Futures.within(context.loop(), ConsentWaits.REPORT_MICROS, both, false)
                .thenRun(() -> {
                    if (!saved.getNow(false)) {
                        context.loop().fail(unsaved);
                    } else if (uncompared(compared).isEmpty()) {
                        context.loop().fail(why);
                    } else {
                        cancelStop();
                    }
                });
    }

    /** The operator has not seen the comparisons that were just saved, so no consent may cover them. */
    private void cancelStop() {
        stopping = false;
        var unused = consent.askFor(List.copyOf(consent.shown()));
        if (joinRefusal != null) {
            stopAsRefused(joinRefusal);
        }
    }

    private int lastRecovery() {
        return catalog.checksumOfRecovery(catalog.recoveries().size());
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
        rejoining = true;
        Holding holding = requireNonNull(catalog.holding(shard));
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
        return holding != null
                && !isBeingTakenOver(replica.shard())
                && (isLeftOut(replica) || !(stillNeeded || holding.nodes().contains(context.self())));
    }

    private boolean isLeftOut(ReplicaStatus replica) {
        return isBefore(replica, presentTerm(replica.shard())) || isOverruled(replica);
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
    static boolean isBeingGivenUp(CatalogCopy catalog, int node, ReplicaStatus replica) {
        Takeover unfinished = catalog.get(Schema.TAKEOVER, replica.shard());
        return unfinished != null
                && node != unfinished.survivor()
                && unfinished.missing().contains(node)
                && replica.lastIndex() > 0;
    }

    /** Until the {@link Survivor} is done, no other copy of the shard is given up. */
    private boolean isBeingTakenOver(int shard) {
        return catalog.get(Schema.TAKEOVER, shard) != null;
    }

    /** Guesses, for a replica that cannot be compared yet, from the safe points of its shard's recoveries. It deletes nothing of that one. */
    private boolean mayBeLacking(ReplicaStatus leftOut) {
        int shard = leftOut.shard();
        return shard == Catalog.SHARD
                ? !onlyInOwnCatalog().isEmpty()
                : Catalog.Recovery.concerning(List.of(shard), catalog.recoveries()).stream()
                        .anyMatch(recovery -> recovery.keptIn(shard) < comparer.lastChangeIn(leftOut));
    }

    /** Must be done before {@link #requireCatalogDispensable} refuses, since the operator may then stop the node at once. */
    CompletableFuture<Boolean> askForConsentToCatalog() {
        if (lostWithoutConsent().isEmpty()) {
            return completedFuture(true);
        }
        Comparison whole = wholeCatalog();
        return consent.voidFileUnlessAbout(List.of(whole), lastRecovery())
                .thenCompose(done -> consent.askAlsoFor(whole));
    }

    private Comparison wholeCatalog() {
        return new Comparison(Catalog.SHARD, presentTerm(Catalog.SHARD), Stamps.NONE);
    }

    private List<String> lostWithoutConsent() {
        ReplicaStatus own = replicas.status(Catalog.SHARD);
        return consent.covers(wholeCatalog(), lastRecovery()) || own == null || !isLeftOut(own)
                ? List.of()
                : onlyInOwnCatalog();
    }

    /** Throws if this node's log of the catalog has something that the copy lacks. A recovery puts the copy in its place. */
    void requireCatalogDispensable() {
        List<String> lacking = lostWithoutConsent();
        if (!lacking.isEmpty()) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    ("Nothing was changed: node %d has a catalog that an earlier recovery has left out, and these would be lost: %s."
                                    + " Stop it, and see 'braid node salvage FOLDER'. To give them up, start it with an empty file named"
                                    + " %s in its data folder. See 'Two histories' in docs/nodes.md.")
                            .formatted(
                                    context.self(), lacking.stream().limit(10).collect(joining("; ")), Consent.FILE));
        }
    }

    private List<String> onlyInOwnCatalog() {
        return new LeftOutCatalog(
                        requireNonNull(shards.get(Catalog.SHARD)).loggedRegisters(""), catalog.factsAfter(Edition.NONE))
                .onlyHere();
    }

    /** Returns a node with the shard's present log. Without a leader, most of the others must have it: they may need this node's vote. */
    private Optional<Integer> presentHolder(int shard, Census census) {
        List<Integer> holders = holdersOf(shard, census);
        return presentLeader(shard, census)
                .or(() -> holders.stream()
                        .filter(any -> 2 * holders.size() > othersOf(shard).size())
                        .findFirst());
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

    /** The catalog may already be moving the shard to nodes that have the other history too, or have just stopped for it. */
    private boolean hasEndedOn(int node, int shard, Census census) {
        ReplicaStatus replica = census.replica(node, shard);
        return replica == null
                ? !requireNonNull(catalog.holding(shard)).replicas().contains(node)
                : isLeftOut(replica);
    }

    private BraidException conflict(List<Integer> lacking, Census census) {
        List<Integer> holders = lacking.stream()
                .flatMap(shard -> catalog.replicasOf(shard).stream().filter(node -> !hasEndedOn(node, shard, census)))
                .filter(node -> node != context.self())
                .distinct()
                .sorted()
                .toList();
        return new BraidException(
                ErrorCode.CONFLICT,
                ("This node has changes of %s that the cluster lacks since a forced recovery, and that may have been acknowledged."
                                + " The cluster's history is on nodes %s, and this node's is kept. 'braid node salvage FOLDER' gets the"
                                + " changes out. To give them up, create an empty file named %s in the data folder and start the"
                                + " node. See 'Two histories' in docs/nodes.md.")
                        .formatted(Words.shards(lacking), holders, Consent.FILE));
    }
}
