package braid.retention;

import braid.history.History;
import braid.link.Futures;
import braid.model.ClusterSettings;
import braid.model.ErrorCode;
import braid.model.PartitionSet;
import braid.model.Stamps;
import braid.partition.PartitionLogs;
import braid.peer.NodeContext;
import braid.replication.Replica;
import braid.retention.RetentionProtocol.HeadStart;
import braid.retention.RetentionProtocol.TrimPending;
import braid.retention.RetentionProtocol.Wish;
import braid.shard.Command;
import braid.shard.Shard;
import braid.shard.ShardProtocol.FindTrim;
import braid.shard.ShardProtocol.GivenEarliest;
import braid.shard.ShardProtocol.GivenUp;
import braid.shard.ShardProtocol.LastingEarliest;
import braid.shard.ShardProtocol.Stamped;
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

    private final NodeContext context;
    private final Shards shards;
    private final SegmentCleaner cleaner;
    private final SettingsCheck settingsCheck;
    private final GrowthForecast growth;
    private final TrimNotes notes;
    private final UnsavedSizes unsaved;
    private final Map<Integer, TrimProposer> ledgers = new TreeMap<>();

    /** The sum of the shards' last stamps, which changes with each write. */
    private long writtenBefore;

    public Retention(NodeContext context, Shards shards, SegmentCleaner cleaner) {
        this.cleaner = cleaner;
        this.context = context;
        this.shards = shards;
        this.settingsCheck = new SettingsCheck(context, shards);
        ReplicaAges.serve(context, shards);
        EndCloser.start(context, shards);
        this.notes = new TrimNotes(context, shards);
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
            shards.storage().clock().saveWithin(context.catalog().retentionMillis() / SAVES_PER_RETENTION);
        }
        ClusterSettings settings = settings();
        if (settings == null) {
            return;
        }
        unsaved.round(settings);
        long[] excess = excessOf(all, settings, 0);
        long[] excessSoon = settings.limitsSize() ? excessOf(all, settings, growth.afterRound(all)) : excess;
        for (int i = 0; i < all.size(); i++) {
            Shard shard = all.get(i);
            ledgerOf(shard).watchOpenFile(shard);
            ledgerOf(shard).watchStamps(shard, settings);
            Wish wish = wishFor(shard, settings, excess[i], excessSoon[i], all.size());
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
        if (shard != null && shard.replica().isLeader() && wish.settings().equals(settings())) {
            ledgerOf(shard)
                    .onWish(
                            shard,
                            node,
                            wish,
                            !shards.replicas().fullDisksStalling(shard.id()).isEmpty());
        }
    }

    /** Passes over what is about to be trimmed, and delays the trim after that. None waits for ever. */
    public CompletableFuture<GivenUp> lastingEarliest(Shard shard, LastingEarliest request) {
        TrimProposer ledger = ledgerOf(shard);
        CompletableFuture<Long> promised = ledger.promise(shard);
        long lapsed = ledger.lapsedThrough(shard); // It may be forgotten while the promise is confirmed.
        return promised.thenCompose(toBeTrimmed -> earliest(shard, request.partitions(), toBeTrimmed))
                .thenCompose(through -> remember(shard, request, through).thenApply(noted -> through))
                .thenApply(through -> {
                    long old = Math.max(lapsed, ledger.lapsedThrough(shard));
                    return new GivenUp(
                            through,
                            Math.min(through, old),
                            ClosedEnds.of(shard).silentAt(old),
                            through > old && !ledger.isPastRetention(through) && mayBeTrimmedBySize(through));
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
        return through > shard.logs().history().trimmedThrough() ? noted : CompletableFuture.completedFuture(null);
    }

    private static CompletableFuture<Long> earliest(Shard shard, PartitionSet partitions, long toBeTrimmed) {
        PartitionLogs logs = shard.logs();
        return logs.earliest(partitions)
                .thenCompose(trimmed -> toBeTrimmed <= trimmed
                        ? CompletableFuture.completedFuture(trimmed)
                        : logs.countThrough(partitions, trimmed)
                                .thenCombine(
                                        logs.countThrough(partitions, toBeTrimmed),
                                        (gone, going) -> gone.equals(going) ? trimmed : toBeTrimmed)
                                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED)
                                        ? Futures.refused(
                                                ErrorCode.BUSY, "History was trimmed while its start was looked for.")
                                        : CompletableFuture.failedFuture(error)));
    }

    /**
     * Moves the start for new readers past what is trimmed or about to be, and delays the trim after that. If a trim
     * that was passed over has been called off, the start moves back.
     */
    public CompletableFuture<Stamped> fixStart(Shard shard) {
        return ledgerOf(shard)
                .promise(shard)
                .thenCompose(toBeTrimmed -> {
                    long through = Math.max(toBeTrimmed, shard.logs().history().trimmedThrough());
                    return through == shard.marks().startAt(Long.MAX_VALUE)
                            ? CompletableFuture.completedFuture(null)
                            : shard.submit(new Command.MoveStart(through, true));
                })
                .thenApply(done -> new Stamped(shard.marks().startMovedAt()));
    }

    /** Tells what a start at the earliest lacks, whatever has removed it. What the start passes over counts as removed. */
    public CompletableFuture<Stamped> findTrim(Shard shard, FindTrim request) {
        return earliest(shard, request.partitions(), shard.marks().startAt(request.earliestAt()))
                .thenApply(Stamped::new);
    }

    /** A trim by age can be ahead of its record, as on full disks. So where a limit may only have been lifted, the date must agree. */
    private boolean mayBeTrimmedBySize(long stamp) {
        ClusterSettings settings = context.catalog().settings();
        long ageMillis = context.clock().millis() - context.catalog().dates().millisOf(stamp);
        return settings == null || settings.limitsSize() || ageMillis < settings.retentionMillis();
    }

    /** Returns for each shard the end of the last file that must go, once so many more bytes have come. */
    private long[] excessOf(List<Shard> all, ClusterSettings settings, long comingBytes) {
        return !settings.limitsSize() || unsaved.areAwaited()
                ? new long[all.size()]
                : SizeLimit.excessThrough(
                        all.stream()
                                .map(shard -> SizeLimit.Retained.of(
                                        shard.logs().history(), start -> unsaved.bytesOf(shard, start)))
                                .toList(),
                        Math.max(0, roomForHistory(settings.retentionBytes()) - comingBytes));
    }

    /** What the journal keeps in vain counts too, up to the share beyond which it is the cleaner's job to make room. */
    private long roomForHistory(long limitBytes) {
        return limitBytes - Math.min(cleaner.wastedBytes(), limitBytes / SegmentCleaner.WASTE_DIVISOR);
    }

    private Wish wishFor(
            Shard shard, ClusterSettings settings, long excessThrough, long excessSoonThrough, int shardCount) {
        History history = shard.logs().history();
        boolean tooLarge = settings.limitsSize()
                && history.openFileBytes() > settings.retentionBytes() / shardCount / FILES_PER_RETENTION;
        long retention = settings.retentionMillis();
        ClosedEnds ends = ClosedEnds.of(shard);
        return new Wish(
                shard.id(),
                ends.olderThan(retention, retention / GRACES_PER_RETENTION, history),
                excessThrough,
                excessSoonThrough,
                tooLarge,
                history.latest().openStart(),
                Math.min(ends.through(), ends.olderThan(retention, 0, history)),
                settings);
    }

    /** The copy of the catalog on a returning node's disk may have a shorter retention than the cluster has now. */
    private @Nullable ClusterSettings settings() {
        return context.catalog().hasBeenCurrent() ? context.catalog().settings() : null;
    }

    private TrimProposer ledgerOf(Shard shard) {
        return ledgers.computeIfAbsent(shard.id(), id -> new TrimProposer(context, settingsCheck, notes));
    }
}
