package braid.retention;

import braid.catalog.DeletedRecords;
import braid.catalog.RetentionRules;
import braid.history.History;
import braid.link.Futures;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.peer.NodeContext;
import braid.replication.Replica;
import braid.retention.RetentionProtocol.CountKept;
import braid.retention.RetentionProtocol.HeadStart;
import braid.retention.RetentionProtocol.MeasureTable;
import braid.retention.RetentionProtocol.TrimPending;
import braid.retention.RetentionProtocol.Wish;
import braid.shard.Command;
import braid.shard.Shard;
import braid.shard.ShardProtocol.FixStart;
import braid.shard.ShardProtocol.GivenEarliest;
import braid.shard.ShardProtocol.GivenUp;
import braid.shard.ShardProtocol.KnownAges;
import braid.shard.ShardProtocol.LastingEarliest;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.ShardProtocol.StampsInStep;
import braid.shard.Shards;
import braid.shard.TrimNotes;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Trims history by age and by size. Each replica tells its leader what it would drop, and the leader proposes it.
 *
 * <p>Neither stamps nor wall clocks say anything sure of age. So a replica measures a file's age on its node's {@link
 * braid.history.RunningClock}, from when it saw the file end, and the leader goes by the majority. Nothing is trimmed, or
 * passed over, until the {@link SettingsCheck} has confirmed the settings that call for it.
 *
 * <p>A reader that starts at the earliest change gets a head start in two ways. Its start passes over the files that are
 * past retention, though those stay for a grace period. And no trim, not even by size, overtakes it for a few seconds.
 * So that the node stays within its size meanwhile, what steady writes would push out in that time goes before the reader starts.
 */
public final class Retention {
    public static final long ROUND_MICROS = 1_000_000;

    /** Files go whole, so one takes changes for at most this part of the retention, and of a shard's share of the size. */
    static final int FILES_PER_RETENTION = 8;

    /** The grace is this part of the retention. */
    static final int GRACES_PER_RETENTION = 100;

    /** A restart keeps files longer by at most this part of the retention, and the time for which the node is down. */
    private static final int SAVES_PER_RETENTION = 200;

    /** A start that would pass over changes within retention waits if they leave it this soon, and else is refused. */
    private static final long START_PATIENCE_MILLIS = 3_000;

    private final NodeContext context;
    private final Shards shards;
    private final SegmentCleaner cleaner;
    private final SettingsCheck settingsCheck;
    private final GrowthForecast growth;
    private final TrimNotes notes;
    private boolean isMeasuring;
    private final Map<Integer, TrimProposer> ledgers = new TreeMap<>();

    public Retention(NodeContext context, Shards shards, SegmentCleaner cleaner) {
        this.cleaner = cleaner;
        this.context = context;
        this.shards = shards;
        context.dispatcher().on(KnownAges.class, (link, told) -> {
            Shard shard = shards.get(told.shard());
            if (shard != null) {
                shard.writeAges().onTold(told);
            }
        });
        shards.serve(StampsInStep.class, (shard, told) -> {
            shard.writeAges().onStampsInStep();
            return CompletableFuture.completedFuture(new Stamped(shard.closedStamp()));
        });
        this.settingsCheck = new SettingsCheck(context, shards);
        this.notes = new TrimNotes(context, shards);
        shards.serve(MeasureTable.class, KeptChanges::measure);
        shards.serve(
                CountKept.class,
                (shard, count) -> KeptChanges.count(
                        shard, count, count.onlyLasting() ? ledgerOf(shard).going() : TableStamps.NONE));
        this.growth = new GrowthForecast((int) (context.config().tuning().headStartMicros() / ROUND_MICROS));
        shards.all().stream() // A reader may have started just before this node did.
                .filter(shard -> shard.logs().lastStamp() > 0)
                .forEach(shard -> ledgerOf(shard).holdTrims());
    }

    public void round() {
        ledgers.keySet().removeIf(id -> shards.get(id) == null);
        List<Shard> all = shards.all();
        if (all.stream().anyMatch(shard -> shard.logs().history().hasEndedFiles())) {
            shards.storage().clock().saveWithin(shortestRetentionMillis() / SAVES_PER_RETENTION);
        }
        RetentionRules rules = rules();
        if (rules == null || isMeasuring) {
            return;
        }
        isMeasuring = true;
        TrimWishes wishes = new TrimWishes(rules, DeletedRecords.trimmableIn(context.catalog()), all);
        Futures.whenDone(
                context.loop(),
                wishes.measure(),
                measured -> {
                    isMeasuring = false;
                    if (all.equals(shards.all())) {
                        tellLeaders(all, wishes, rules);
                    }
                },
                context.loop()::fail);
    }

    private void tellLeaders(List<Shard> all, TrimWishes wishes, RetentionRules rules) {
        long room = roomForHistory(rules.cluster().retentionBytes());
        boolean canRewrite = !shards.replicas().isDiskFull();
        List<TableStamps> excess = wishes.excess(room, canRewrite);
        List<TableStamps> excessSoon = rules.cluster().limitsSize()
                ? wishes.excess(Math.max(0, room - growth.afterRound(all)), canRewrite)
                : excess;
        for (int i = 0; i < all.size(); i++) {
            Shard shard = all.get(i);
            ledgerOf(shard).watchOpenFile(shard);
            shard.logs().history().rewriter().rewriteDue(rules.dropped()::contains);
            Wish wish = wishes.wishFor(shard, excess.get(i), excessSoon.get(i));
            if (shard.replica().isLeader()) {
                onWish(context.self(), wish);
                tellFullReplicasOfTrims(shard);
                continue;
            }
            ledgerOf(shard).follow();
            if (!wish.isEmpty() && shard.replica().leader() != Replica.NO_LEADER) {
                context.peers().send(shard.replica().leader(), wish);
            }
        }
    }

    /**
     * A full replica can neither save the entry that would make room nor copy a checkpoint, so the files go first. A trim ends
     * where a file does, and all replicas end their files at the same stamps.
     */
    public void onTrimPending(TrimPending pending) {
        Shard shard = shards.get(pending.shard());
        if (shard == null) {
            return;
        }
        Replica replica = shard.replica();
        boolean leftBehind =
                shards.replicas().isDiskFull() && replica.leader() != Replica.NO_LEADER && !replica.isInTouch();
        History history = shard.logs().history();
        if (leftBehind || shards.replicas().isWaitingForRoom()) {
            history.foreseeTrim(pending.throughStamp());
            history.deleteTrimmedEarly();
        }
        if (leftBehind) {
            history.abandonBefore(pending.throughStamp());
        }
    }

    private void tellFullReplicasOfTrims(Shard shard) {
        long through = shard.logs().history().latest().trimmedThrough();
        for (int node : shard.replica().members().all()) {
            if (through > 0 && shards.replicas().isDiskFull(node)) {
                context.peers().send(node, new TrimPending(shard.id(), through));
            }
        }
    }

    public void onHeadStart(HeadStart headStart) {
        Shard shard = shards.get(headStart.shard());
        if (shard != null) {
            ledgerOf(shard).holdTrims();
        }
    }

    /** A replica whose copy of the catalog is behind may go by a retention that has since been raised. */
    public void onWish(int node, Wish wish) {
        Shard shard = shards.get(wish.shard());
        RetentionRules rules = rules();
        if (shard != null
                && shard.replica().isLeader()
                && rules != null
                && wish.settings().equals(rules.cluster())
                && wish.tableRules() == rules.digest()) {
            ledgerOf(shard)
                    .onWish(
                            shard,
                            node,
                            wish,
                            rules,
                            !shards.replicas().fullDisksStalling(shard.id()).isEmpty());
        }
    }

    /** Passes over what is about to be trimmed, and delays the trim after that. None waits for ever. */
    public CompletableFuture<GivenUp> lastingEarliest(Shard shard, LastingEarliest request) {
        TrimProposer ledger = ledgerOf(shard);
        CompletableFuture<TableStamps> promised = ledger.promise(shard);
        long sooner = millisShortOfTheCluster(request.partitions());
        TableStamps lapsed = ledger.lapsedThrough(shard); // It may be forgotten while the promise is confirmed.
        return promised.thenCompose(
                        toBeTrimmed -> KeptChanges.earliestAfter(toBeTrimmed, shard.logs(), request.partitions()))
                .thenApply(shard.span()::unlessInherited)
                .thenCompose(through -> request.reader() == 0
                        ? CompletableFuture.completedFuture(through)
                        : GivenStarts.note(shard, request.reader(), through).thenApply(noted -> through))
                .thenApply(through -> new GivenUp(
                        through,
                        Math.min(
                                through, lapsed.max(ledger.lapsedThrough(shard)).highestIn(request.partitions())),
                        shard.writeAges().retainedAfter(shard, sooner),
                        shard.writeAges().retainedAfter(shard, sooner + START_PATIENCE_MILLIS)));
    }

    /** A reader of which nothing is logged may have asked an earlier release, and is taken to know the present start. */
    public CompletableFuture<Stamped> givenEarliest(Shard shard, GivenEarliest request) {
        CompletableFuture<?> current =
                request.isExact() ? shard.close(Stamps.NONE) : CompletableFuture.completedFuture(null);
        return current.thenCompose(leading -> {
            OptionalLong given = GivenStarts.furthest(shard, request.reader(), request.sinceStamp());
            return given.isPresent()
                    ? shard.logs()
                            .earliest(request.partitions())
                            .thenApply(shard.span()::unlessInherited)
                            .thenApply(trimmed -> new Stamped(Math.max(trimmed, given.getAsLong())))
                    : lastingEarliest(shard, new LastingEarliest(shard.id(), request.partitions(), 0))
                            .thenApply(present -> new Stamped(present.through()));
        });
    }

    /**
     * Moves the start for new readers past what is trimmed or about to be, and delays the trim after that. If a trim
     * that was passed over has been called off, the start moves back.
     */
    public CompletableFuture<Stamped> fixStart(Shard shard, FixStart request) {
        return ledgerOf(shard)
                .promise(shard)
                .thenCompose(toBeTrimmed -> {
                    Command move = shard.marks()
                            .moveTo(toBeTrimmed.max(shard.logs().history().trims()), request.tables());
                    return move == null ? CompletableFuture.completedFuture(null) : shard.submit(move);
                })
                .thenApply(done -> new Stamped(shard.marks().startMovedAt()));
    }

    /** What the journal keeps in vain counts too, up to the share beyond which it is the cleaner's job to make room. */
    private long roomForHistory(long limitBytes) {
        return limitBytes - Math.min(cleaner.wastedBytes(), limitBytes / SegmentCleaner.WASTE_DIVISOR);
    }

    /** The copy of the catalog on a returning node's disk may have a shorter retention than the cluster has now. */
    private @Nullable RetentionRules rules() {
        return context.catalog().hasBeenCurrent() ? settingsCheck.rules() : null;
    }

    private long shortestRetentionMillis() {
        RetentionRules rules = settingsCheck.rules();
        return rules == null ? Long.MAX_VALUE : rules.shortestMillis();
    }

    /** Returns by how much the changes of some partitions may pass retention before the cluster's would. */
    private long millisShortOfTheCluster(PartitionSet partitions) {
        RetentionRules rules = settingsCheck.rules();
        return rules == null
                ? 0
                : partitions
                        .tables()
                        .mapToLong(table -> rules.cluster().retentionMillis() - rules.millisOf(table))
                        .reduce(0, Math::max);
    }

    private TrimProposer ledgerOf(Shard shard) {
        return ledgers.computeIfAbsent(shard.id(), id -> new TrimProposer(context, settingsCheck, notes));
    }
}
