package braid.control;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Takeover;
import braid.host.Disk;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.model.Words;
import braid.peer.NodeContext;
import braid.raft.Eras;
import braid.raft.Members;
import braid.replication.ReplicaStatus;
import braid.replication.Replicas;
import braid.shard.Shard;
import braid.shard.Shards;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes this node's replicas that have moved away, or that a forced recovery has left out. The catalog only says which
 * those are, and may itself have been recovered from an old copy. So a replica goes only once the shard's own nodes show
 * that they hold it. Until then one that was left out is <em>set aside</em>: it serves nobody, but a recovery can use it.
 */
final class ReplicaDisposer {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaDisposer.class);
    private static final long TICK_MICROS = 250_000;

    /** The file by which an operator gives up the replicas that no recovery knew of. It counts for one start. */
    private static final String CONSENT = "accept-recovery";

    /** The file by which an operator says that shards are about to be recovered from such replicas. It gives up none of the others. */
    private static final String GO_BACK = "go-back";

    private final NodeContext context;
    private final Shards shards;
    private final Replicas replicas;
    private final CatalogCopy catalog;
    private final Surveyor surveyor;
    private final Spreader spreader;
    private final ClockLag lag;
    private final LostReplicas lost;

    /** By shard, the highest term of a later era in a message that has come. */
    private final Map<Integer, Long> heard = new HashMap<>();

    /** With the word {@link #GO_BACK}: by shard, the present term at this start. */
    private final Map<Integer, Long> termsBeforeGoingBack = new HashMap<>();

    private boolean consent;
    private boolean asking;
    private boolean freeing;

    /** Whether a replica has been discarded since the lag was last forgotten. A start may not know yet that it is left out. */
    private boolean rejoining;

    ReplicaDisposer(
            NodeContext context,
            Shards shards,
            CatalogCopy catalog,
            Surveyor surveyor,
            Spreader spreader,
            LostReplicas lost) {
        this.context = context;
        this.shards = shards;
        this.replicas = shards.replicas();
        this.catalog = catalog;
        this.surveyor = surveyor;
        this.spreader = spreader;
        this.lost = lost;
        this.lag = new ClockLag(context);
    }

    /** Blocks. */
    void start() {
        consent = takeWord(context.host().disk(), CONSENT);
        if (consent) {
            takeWord(context.host().disk(), ClockLag.FILE.name());
        }
        lag.start();
        if (takeWord(context.host().disk(), GO_BACK)) {
            replicas.shards().forEach(shard -> termsBeforeGoingBack.put(shard, presentTerm(shard)));
        }
        replicas.onSuperseded(this::onLaterEra);
        catalog.onChange(this::setAside);
        context.loop().every(TICK_MICROS, this::look);
        setAside();
    }

    private static boolean takeWord(Disk disk, String name) {
        try {
            boolean given = disk.list(name).contains(name);
            if (given) {
                disk.delete(name);
                disk.syncFolder();
            }
            return given;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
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
        List<Integer> lostByRestore = lost.list();
        for (ReplicaStatus replica : replicas.statuses()) {
            int shard = replica.shard();
            replicas.setAside(
                    shard,
                    isLeftOut(replica)
                            || lostByRestore.contains(shard)
                            || isOverruled(replica)
                            || isBeingGivenUp(catalog, context.self(), replica)
                            || (isBeingTakenOver(shard) && isBefore(replica, heard.getOrDefault(shard, 0L))));
        }
    }

    private void look() {
        for (ReplicaStatus replica : replicas.statuses()) {
            if (isOverruled(replica)) {
                context.loop().fail(ShardFinder.conflict(requireNonNull(catalog.holding(replica.shard()))));
                return;
            }
        }
        if (rejoining && !asking && !freeing && hasRejoined()) {
            rejoining = false;
            Futures.whenDone(context.loop(), lag.forget(), done -> {}, refusal -> {});
        }
        if (asking && (freeing || !replicas.isDiskFull())) {
            return;
        }
        List<Integer> due = replicas.statuses().stream()
                .filter(this::isUnwanted)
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
        return replicas.statuses().stream()
                .noneMatch(replica -> isLeftOut(replica) || isBeingTakenOver(replica.shard()));
    }

    /**
     * A replica goes as a whole only once the copy that says so is durable, or a restart would bring it back empty. That takes room,
     * as its tombstone does. So on a full disk its history goes first.
     */
    private CompletableFuture<?> dispose(List<Integer> due, boolean wholly) {
        return catalog.refresh()
                .handle((done, behind) -> behind == null)
                .thenCompose(fresh -> (wholly ? catalog.save() : CompletableFuture.completedFuture(null))
                        .thenCompose(saved -> surveyor.survey(due.stream()
                                .flatMap(shard -> catalog.replicasOf(shard).stream())
                                .distinct()
                                .toList()))
                        .thenCompose(census -> compareClocks(due, census)
                                .thenAccept(compared -> dispose(compared, census, fresh, wholly))));
    }

    /** Returns the shards to decide on: none if a further recovery is heard of meanwhile. */
    private CompletableFuture<List<Integer>> compareClocks(List<Integer> due, Census census) {
        List<Long> terms = due.stream().map(this::presentTerm).toList();
        long latest = lastTermLeftOutOf();
        return (latest == 0 || consent
                        ? CompletableFuture.completedFuture(null)
                        : lag.measure(clocksOfRecoveries(census), latest))
                .thenApply(measured ->
                        terms.equals(due.stream().map(this::presentTerm).toList()) ? due : List.of());
    }

    /** Returns the survivors, whose clocks have dated the recoveries. For one that is down, the shard's other nodes stand in. */
    private List<Integer> clocksOfRecoveries(Census census) {
        return replicas.statuses().stream()
                .filter(this::isLeftOut)
                .flatMap(replica -> Succession.lastSurvivor(catalog, replica.shard())
                        .filter(census::isUp)
                        .map(List::of)
                        .orElseGet(() -> catalog.replicasOf(replica.shard()))
                        .stream())
                .filter(census::isUp)
                .distinct()
                .toList();
    }

    /** Returns the highest term of a recovery that has left out one of this node's replicas, or 0. */
    private long lastTermLeftOutOf() {
        return replicas.statuses().stream()
                .filter(this::isLeftOut)
                .mapToLong(replica -> presentTerm(replica.shard()))
                .reduce(0, Math::max);
    }

    private void dispose(List<Integer> due, Census census, boolean fresh, boolean wholly) {
        List<ReplicaStatus> unwanted = replicas.statuses().stream()
                .filter(replica -> due.contains(replica.shard()) && isUnwanted(replica))
                .toList();
        List<ReplicaStatus> rivals =
                unwanted.stream().filter(replica -> isRival(replica, census)).toList();
        for (ReplicaStatus replica : rivals) {
            if (isHeldInLaterEra(replica, census)) {
                context.loop().fail(conflict(rivals, census));
                return;
            }
        }
        for (ReplicaStatus replica : unwanted) {
            // The rivals' history is of no use without its catalog and its other shards.
            boolean held = isLeftOut(replica)
                    ? rivals.isEmpty() && isHeldInLaterEra(replica, census)
                    : fresh && isHeldWithout(replica, census);
            if (held && replicas.isDiskFull()) {
                requireNonNull(shards.get(replica.shard())).logs().history().abandonBefore(Long.MAX_VALUE);
            }
            if (!held || !wholly) {
                continue;
            }
            if (isLeftOut(replica)) {
                discard(replica);
            } else {
                LOG.info("Dropping the replica of shard {}, which has moved away", replica.shard());
                replicas.remove(replica.shard());
            }
        }
    }

    private void discard(ReplicaStatus replica) {
        int shard = replica.shard();
        LOG.warn("Discarding shard {}: it was recovered by force without this node", shard);
        rejoining = true;
        Holding holding = requireNonNull(catalog.holding(shard));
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
                && lost.list().isEmpty()
                && !isBeingTakenOver(replica.shard())
                && (isLeftOut(replica) || !(stillNeeded || holding.nodes().contains(context.self())));
    }

    private boolean isLeftOut(ReplicaStatus replica) {
        return isBefore(replica, presentTerm(replica.shard()));
    }

    /** Returns whether a replica's era, which an earlier release began, is above the shard's only by its number. */
    private boolean isOverruled(ReplicaStatus replica) {
        int shard = replica.shard();
        if (!Eras.isCounted(replica.term()) || isBeingTakenOver(shard)) {
            return false;
        }
        long present = Succession.of(catalog, shard).term();
        return present != 0
                && Eras.of(replica.term()) > Eras.of(present)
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
                ? recorded.then(told, 0, List.of(), List.of())
                : recorded;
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

    /**
     * Returns whether a replica has a history that no operator chose to give up. Only clocks say that it is the older, so it
     * yields to nothing but a shard with more voters, and not at all if it may have saved changes since it was left out.
     */
    private boolean isRival(ReplicaStatus replica, Census census) {
        if (consent || !isLeftOut(replica) || isRecoveredFromItsLike(replica)) {
            return false;
        }
        return mayHaveGoneOn(replica)
                || !(replica.shard() == Catalog.SHARD
                        || successionOf(replica.shard()).hasGivenUp(replica)
                        || isOutvoted(replica, census));
    }

    private boolean mayHaveGoneOn(ReplicaStatus leftOut) {
        return mayHaveGoneOn(leftOut, true);
    }

    private boolean mayHaveGoneOn(ReplicaStatus leftOut, boolean withLag) {
        Succession succession = successionOf(leftOut.shard());
        long last = lastChangeIn(leftOut);
        boolean lags = withLag && last > surelyKeptIn(leftOut.shard());
        return succession.hasEndedUndated(leftOut.term())
                || succession.wasOutlivedBy(
                        leftOut.lastTerm(), last, catalog.dates(), term -> lags ? lag.millisAt(term) : 0);
    }

    /** Returns a stamp up to which every recovery of a shard has kept its changes. Of the catalog, only lost ones are looked at. */
    private long surelyKeptIn(int shard) {
        return shard == Catalog.SHARD
                ? Stamps.NONE
                : Catalog.Recovery.concerning(List.of(shard), catalog.recoveries()).stream()
                        .mapToLong(recovery -> recovery.keptIn(shard))
                        .min()
                        .orElse(Stamps.NONE);
    }

    /** Throws if this node's log of the catalog has a table to keep that the copy lacks. A recovery puts the copy in its place. */
    void requireCatalogDispensable() {
        ReplicaStatus own = replicas.status(Catalog.SHARD);
        if (consent || own == null || !isLeftOut(own)) {
            return;
        }
        List<String> tables = List.copyOf(leftOutCatalog().tablesOnlyHere().keySet());
        if (!tables.isEmpty() && (termsBeforeGoingBack.containsKey(Catalog.SHARD) || mayHaveGoneOn(own))) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    ("Nothing was changed: node %d has a catalog that an earlier recovery has left out, with tables that would"
                                    + " be lost: %s. To give them up, restart it with an empty file named %s in its data folder. To"
                                    + " keep them, see 'Two histories' in docs/nodes.md.")
                            .formatted(context.self(), tables.stream().limit(10).toList(), CONSENT));
        }
    }

    /** Returns whether the operator is going back to a replica's history, and has since recovered its shard from a log of that. */
    private boolean isRecoveredFromItsLike(ReplicaStatus replica) {
        Succession succession = successionOf(replica.shard());
        Long before = termsBeforeGoingBack.get(replica.shard());
        return before != null
                && before != succession.term()
                && Eras.isDated(succession.term())
                && (replica.shard() == Catalog.SHARD
                        ? leftOutCatalog().tablesOnlyHere().isEmpty()
                        : succession.hasLastKept(replica.lastTerm()));
    }

    /** Any log of the present era shows its voters, also in the moment between two leaders. */
    private boolean isOutvoted(ReplicaStatus replica, Census census) {
        int shard = replica.shard();
        return catalog.replicasOf(shard).stream()
                .map(node -> census.replica(node, shard))
                .filter(other -> other != null && Eras.of(other.lastTerm()) == Eras.of(presentTerm(shard)))
                .anyMatch(other -> requireNonNull(other).members().voters().size()
                        > replica.members().voters().size());
    }

    private long lastChangeIn(ReplicaStatus replica) {
        Shard shard = shards.get(replica.shard());
        if (shard == null) {
            return Stamps.NONE;
        }
        return shard.id() == Catalog.SHARD ? leftOutCatalog().lastChangeOnlyHere() : shard.lastLoggedChange();
    }

    private LeftOutCatalog leftOutCatalog() {
        return new LeftOutCatalog(requireNonNull(shards.get(Catalog.SHARD)), catalog);
    }

    /** Without a leader, most of the others will do: they may need this node's vote to elect one. */
    private boolean isHeldInLaterEra(ReplicaStatus replica, Census census) {
        int shard = replica.shard();
        long era = Eras.of(presentTerm(shard));
        ReplicaStatus leader = census.leaderOf(shard);
        List<Integer> others = requireNonNull(catalog.holding(shard)).replicas().stream()
                .filter(node -> node != context.self())
                .toList();
        long holders = others.stream()
                .map(node -> census.replica(node, shard))
                .filter(Objects::nonNull)
                .filter(other -> Eras.of(other.lastTerm()) == era)
                .count();
        return leader != null ? Eras.of(leader.term()) == era : 2 * holders > others.size();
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

    private BraidException conflict(List<ReplicaStatus> rivals, Census census) {
        List<Integer> shards = rivals.stream().map(ReplicaStatus::shard).toList();
        List<Integer> holders = shards.stream()
                .flatMap(shard -> catalog.replicasOf(shard).stream().filter(node -> !hasEndedOn(node, shard, census)))
                .filter(node -> node != context.self())
                .distinct()
                .sorted()
                .toList();
        String why = rivals.stream().anyMatch(rival -> mayHaveGoneOn(rival) && !mayHaveGoneOn(rival, false))
                ? " Its clock was behind the survivor's, so its changes may be later than they are dated."
                : "";
        return new BraidException(
                ErrorCode.CONFLICT,
                ("This node has a history of %s that a forced recovery did not know of, or that may have gone on after it,"
                                + " and the cluster now has another, on nodes %s. Both may have acknowledged writes, and this"
                                + " node's is kept.%s To give it up, create an empty file named %s in the data folder and start the node. To go back to it,"
                                + " see 'Two histories' in docs/nodes.md.")
                        .formatted(Words.shards(shards), holders, why, CONSENT));
    }
}
