package braid.retention;

import braid.catalog.AdoptedVersion;
import braid.catalog.DeletedRecords;
import braid.catalog.RetentionRules;
import braid.compaction.UnflushedTables;
import braid.history.History;
import braid.link.Futures;
import braid.model.ClusterSettings;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.model.TableRetention;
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
import braid.shard.ShardProtocol.FindTrim;
import braid.shard.ShardProtocol.FixStart;
import braid.shard.ShardProtocol.GivenEarliest;
import braid.shard.ShardProtocol.GivenUp;
import braid.shard.ShardProtocol.LastingEarliest;
import braid.shard.ShardProtocol.Stamped;
import braid.shard.Shards;
import braid.shard.subscription.TrimNotes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Trims each table's history by age, by size and after its drop. Each replica tells its leader what it would drop, and the leader proposes it.
 *
 * <p>Neither stamps nor wall clocks say anything sure of age. So a replica measures a file's age on its node's {@link
 * braid.history.RunningClock}, from when it saw the file end or {@linkplain ClosedEnds the others closed it}, and the leader goes by the majority. Nothing is trimmed, or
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

    /** Partitions whose tables have one rule, and are past retention up to one stamp. */
    private record Alike(PartitionSet partitions, TableRetention rule, long lapsed) {}

    private final NodeContext context;
    private final Shards shards;
    private final SegmentCleaner cleaner;
    private final SettingsCheck settingsCheck;
    private final GrowthForecast growth;
    private final TrimNotes notes;
    private final UnflushedTables unflushed;
    private final UnsavedSizes unsaved;
    private final Map<Integer, TrimProposer> ledgers = new TreeMap<>();

    /** The sum of the shards' last stamps, which changes with each write. */
    private long writtenBefore;

    private boolean isMeasuring;

    public Retention(NodeContext context, Shards shards, SegmentCleaner cleaner) {
        this.cleaner = cleaner;
        this.context = context;
        this.shards = shards;
        this.settingsCheck = new SettingsCheck(context, shards);
        ReplicaAges.serve(context, shards);
        EndCloser.start(context, shards);
        shards.serve(CountKept.class, KeptChanges::count);
        shards.serve(MeasureTable.class, KeptChanges::measure);
        this.notes = new TrimNotes(context, shards);
        this.unflushed = new UnflushedTables(context.catalog(), shards);
        this.unsaved = new UnsavedSizes(context, shards);
        this.growth = new GrowthForecast((int) (context.config().tuning().headStartMicros() / ROUND_MICROS));
        shards.all().stream() // A reader may have started just before this node did.
                .filter(shard -> shard.logs().lastStamp() > 0)
                .forEach(shard -> ledgerOf(shard).holdTrims());
    }

    public void round() {
        ledgers.keySet().removeIf(id -> shards.get(id) == null);
        List<Shard> all = shards.all();
        // Also after a write, or the first file after an idle time could end far beyond the reading that a restart
        // finds.
        long written = all.stream().mapToLong(shard -> shard.logs().lastStamp()).sum();
        if (written != writtenBefore
                || all.stream().anyMatch(shard -> shard.logs().history().hasEndedFiles())) {
            writtenBefore = written;
            shards.storage().clock().saveWithin(context.catalog().shortestRetentionMillis() / SAVES_PER_RETENTION);
        }
        RetentionRules rules = rules();
        if (rules == null || isMeasuring) {
            return;
        }
        unsaved.round(rules.cluster());
        keepRoomForFreeing(all, rules);
        TrimWishes wishes = new TrimWishes(rules, DeletedRecords.trimmableIn(context.catalog()), all, unsaved);
        isMeasuring = true;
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

    /** One table that keeps only its changes needs no reserve, since its files go whole. Otherwise it is for a rewrite and a flush. */
    private void keepRoomForFreeing(List<Shard> all, RetentionRules rules) {
        long largest = 0;
        for (Shard shard : all) {
            History history = shard.logs().history();
            largest = Math.max(largest, history.largestFileBytes());
            if (history.rewriter().takeLackOfRoom()) {
                shards.diskSpace().borrowReserve();
            }
        }
        boolean isNeeded = TrimWishes.retainSeveralTables(all)
                || all.stream().anyMatch(shard -> shard.logs().history().sizes().hasTableTrims())
                || rules.keepAnyValues();
        long forFiles = Math.min(2 * largest, shards.storage().bytesStored());
        shards.diskSpace()
                .reserve(isNeeded ? forFiles + 2L * context.config().tuning().windowBytes() : 0);
    }

    private void tellLeaders(List<Shard> all, TrimWishes wishes, RetentionRules rules) {
        long room = roomForHistory(rules.cluster().retentionBytes());
        boolean canRewrite = !shards.replicas().isDiskFull();
        List<TableStamps> excess = wishes.excess(room, canRewrite);
        List<TableStamps> excessSoon = rules.cluster().limitsSize()
                ? wishes.excess(Math.max(0, room - growth.afterRound(all)), canRewrite)
                : excess;
        boolean hasVersion9 = AdoptedVersion.in(context.catalog()) >= 9;
        for (int i = 0; i < all.size(); i++) {
            Shard shard = all.get(i);
            ledgerOf(shard).watchOpenFile(shard, rules);
            ledgerOf(shard).watchStamps(shard, rules);
            shard.logs().history().rewriter().rewriteDue(rules.dropped()::contains, hasVersion9);
            Wish wish = wishes.wishFor(shard, excess.get(i), excessSoon.get(i), hasVersion9);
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

    /** A replica whose copy of the catalog is behind may go by a retention that has since been raised. Then only its votes on ages count. */
    public void onWish(int node, Wish wish) {
        Shard shard = shards.get(wish.shard());
        RetentionRules rules = rules();
        if (shard != null && shard.replica().isLeader() && rules != null) {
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
        PartitionSet partitions = request.partitions();
        CompletableFuture<TableStamps> promised = ledger.promise(shard);
        TableStamps lapsedBefore =
                ledger.lapsedThrough(shard, partitions); // It may be forgotten while the promise is confirmed.
        return promised.thenCompose(going -> {
            TableStamps lapsed = lapsedBefore.max(ledger.lapsedThrough(shard, partitions));
            return lastChanges(shard, alike(partitions, lapsed), going).thenCompose(lasts -> {
                long through = lasts.values().stream().reduce(Stamps.NONE, Math::max);
                TableStamps givenUp = going.max(shard.logs().history().trims())
                        .only(partitions::hasSomeOf)
                        .atMost(through);
                return remember(shard, request, through)
                        .thenApply(noted -> new GivenUp(
                                through,
                                givenUp,
                                lapsed.atMost(through),
                                lasts.keySet().stream()
                                        .flatMap(part -> ClosedEnds.of(shard).silentAt(part.lapsed).stream())
                                        .distinct()
                                        .toList(),
                                lasts.entrySet().stream()
                                        .anyMatch(last -> last.getValue() > last.getKey().lapsed
                                                && !ledger.isPastRetention(last.getValue(), last.getKey().rule)
                                                && mayBeTrimmedBySize(last.getValue(), last.getKey().rule))));
            });
        });
    }

    /** A reader of which nothing is logged is taken to know the present start. */
    public CompletableFuture<Stamped> givenEarliest(Shard shard, GivenEarliest request) {
        CompletableFuture<?> current =
                request.isExact() ? shard.close(Stamps.NONE) : CompletableFuture.completedFuture(null);
        return current.thenCompose(leading -> {
            OptionalLong given =
                    GivenStarts.furthest(shard, request.reader(), request.partitions(), request.sinceStamp());
            return given.isPresent()
                    ? shard.logs()
                            .earliest(request.partitions())
                            .thenApply(shard.span()::unlessInherited)
                            .thenApply(trimmed -> new Stamped(Math.max(trimmed, given.getAsLong())))
                    : lastingEarliest(shard, new LastingEarliest(shard.id(), request.partitions(), 0))
                            .thenApply(present -> new Stamped(present.through()));
        });
    }

    /** Only a start that passes over kept changes must be in the log before it is given. */
    private static CompletableFuture<?> remember(Shard shard, LastingEarliest request, long through) {
        if (request.reader() == 0) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<?> noted = GivenStarts.note(shard, request.reader(), request.partitions(), through);
        return through > shard.logs().history().trims().lowestIn(request.partitions())
                ? noted
                : CompletableFuture.completedFuture(null);
    }

    /** Divides partitions into those of which age and size say the same. */
    private List<Alike> alike(PartitionSet partitions, TableStamps lapsed) {
        RetentionRules rules = context.catalog().rules();
        List<Alike> parts = new ArrayList<>();
        (rules == null ? Map.of(TableRetention.DEFAULT, partitions) : rules.split(partitions))
                .forEach((rule, same) ->
                        lapsed.split(same).forEach((stamp, part) -> parts.add(new Alike(part, rule, stamp))));
        return parts;
    }

    /** Finds for each part the stamp of its last change that is trimmed, or that of a coming trim which takes more. */
    private static CompletableFuture<Map<Alike, Long>> lastChanges(Shard shard, List<Alike> parts, TableStamps going) {
        return Futures.all(parts.stream()
                        .map(part -> KeptChanges.earliestAfter(going, shard.logs(), part.partitions)
                                .thenApply(shard.span()::unlessInherited))
                        .toList())
                .thenApply(stamps -> {
                    Map<Alike, Long> lasts = new LinkedHashMap<>();
                    IntStream.range(0, parts.size()).forEach(at -> lasts.put(parts.get(at), stamps.get(at)));
                    return lasts;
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

    /** Tells what a start at the earliest lacks, whatever has removed it. What the start passes over counts as removed. */
    public CompletableFuture<Stamped> findTrim(Shard shard, FindTrim request) {
        return KeptChanges.earliestAfter(
                        shard.startsAt(request.earliestAt(), request.partitions()), shard.logs(), request.partitions())
                .thenApply(shard.span()::unlessInherited)
                .thenApply(Stamped::new);
    }

    /** A trim by age can be ahead of its record, as on full disks. So where a limit may only have been lifted, the date must agree. */
    private boolean mayBeTrimmedBySize(long stamp, TableRetention rule) {
        ClusterSettings settings = context.catalog().settings();
        long ageMillis = context.clock().millis() - context.catalog().dates().millisOf(stamp);
        return settings == null
                || settings.limitsSize()
                || rule.limitsSize()
                || ageMillis < rule.millisUnder(settings.retentionMillis());
    }

    /** What the journal keeps in vain counts too, up to the share beyond which it is the cleaner's job to make room. */
    private long roomForHistory(long limitBytes) {
        return limitBytes - Math.min(cleaner.wastedBytes(), limitBytes / SegmentCleaner.WASTE_DIVISOR);
    }

    /** The copy of the catalog on a returning node's disk may have a shorter retention than the cluster has now. */
    private @Nullable RetentionRules rules() {
        return context.catalog().hasBeenCurrent() ? context.catalog().rules() : null;
    }

    private TrimProposer ledgerOf(Shard shard) {
        return ledgers.computeIfAbsent(shard.id(), id -> new TrimProposer(context, settingsCheck, notes, unflushed));
    }
}
