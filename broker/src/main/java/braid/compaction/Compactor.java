package braid.compaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.DroppedTables;
import braid.catalog.Keeping;
import braid.catalog.RangeMove;
import braid.compaction.CompactionProtocol.ListValueTroubles;
import braid.compaction.CompactionProtocol.ReadImportState;
import braid.compaction.CompactionProtocol.RecallKeeping;
import braid.compaction.CompactionProtocol.ValueTrouble;
import braid.compaction.CompactionProtocol.ValueTroubles;
import braid.compaction.TableValues.Gap;
import braid.compaction.TableValues.Lane;
import braid.history.Manifest;
import braid.latest.ValueFile;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.model.TableStamps;
import braid.peer.NodeContext;
import braid.shard.Registers;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a leader rewrites. A table's changes are flushed once their history file has ended, so that a trim seldom waits,
 * or when a snapshot needs them. It looks at a shard's tables only after a file has ended, a trim, or a change of what is kept.
 */
final class Compactor {

    /** Rewrites that only erase take at most one part in this many of a table's time, however often it is trimmed. */
    private static final int ERASURE_PART_OF_TIME = 4;

    /** A merge leaves this many windows of room for writes. */
    private static final int SPARE_WINDOWS = 64;

    /** How often an ended shard asks whether it can give up its files. */
    private static final long ASK_SUCCESSORS_MICROS = 10_000_000;

    private static final long STALLED_MICROS = 60_000_000;

    /** The end of a file concerns all of a shard's tables at once. So they are reviewed a few at a time, and rewritten in turns. */
    private static final int REVIEWS_A_STEP = 32;

    private static final long STEP_MICROS = 5_000;
    private static final int REWRITES_OF_A_LANE = 4;

    /** All that can make work for a table that had none. */
    private record Trigger(long term, long openStart, TableStamps trims, long drops, long erasuresAsOf, long period) {}

    private record Job(TableValues values, Lane lane) {}

    private record Stall(long sinceMicros, String obstacle) {}

    private final NodeContext context;
    private final Shards shards;
    private final ValueFolder folder;
    private final ValueHandover handover;

    private final Rewriter rewriter;
    private final ValueAging aging;
    private final IdleMarks idleMarks;

    private final Map<Shard, Trigger> seen = new LinkedHashMap<>();
    private final Set<TableValues> due = new LinkedHashSet<>();
    private final Set<TableValues> toReview = new LinkedHashSet<>();
    private final Map<Shard, Map<Lane, JobLimit>> turns = new HashMap<>();
    private final Map<Job, CompletableFuture<?>> running = new HashMap<>();
    private final Map<TableValues, Long> nextErasureAt = new HashMap<>();
    private final Map<Job, Stall> stalls = new HashMap<>();
    private final Set<TableValues> incomplete = new HashSet<>();

    /** The inputs of the merges that are under way. */
    private final Map<Job, List<ValueFile>> merging = new HashMap<>();

    private @Nullable List<Integer> keptTables;
    private long drops;
    private boolean isStepDue;

    Compactor(NodeContext context, Shards shards, ValueFolder folder, SnapshotHolds holds) {
        this.context = context;
        this.shards = shards;
        this.folder = folder;
        this.handover = new ValueHandover(context.loop(), context.catalog(), context.leaders());
        this.rewriter = new Rewriter(context, folder, handover, holds);
        this.idleMarks = new IdleMarks(
                context.loop(),
                context.catalog(),
                context.config().tuning().moves().areOn());
        this.aging = new ValueAging(context, this::isLed);
        shards.serve(
                ReadImportState.class, (shard, read) -> ValueHandover.stateOf(new TableValues(shard, read.table())));
        context.dispatcher()
                .serve(ListValueTroubles.class, (link, list) -> completedFuture(new ValueTroubles(troubles())));

        context.catalog().onChange(DroppedTables.KIND, all -> drops++);
        context.catalog().onChange(Keeping.KIND, table -> {
            keptTables = null;
            seen.keySet().forEach(shard -> due.add(new TableValues(shard, Integer.parseInt(table))));
        });
        shards.observe(new Shards.Observer() {
            @Override
            public void onRegisters(Shard shard, List<Registers.Register> changed) {
                TableValues.tablesOf(changed).forEach(table -> due.add(new TableValues(shard, table)));
            }
        });
    }

    void round() {
        seen.keySet().removeIf(shard -> !isLed(shard));
        incomplete.removeIf(values -> !isLed(values.shard()));
        nextErasureAt.values().removeIf(at -> at <= context.loop().nowMicros());
        shards.all().stream().filter(this::isLed).forEach(this::lookForWork);
        turns.keySet().retainAll(seen.keySet());
        toReview.addAll(due);
        due.clear();
        reviewSome();
        aging.round();
        idleMarks.round(seen.keySet());

        stalls.keySet().retainAll(running.keySet()); // The others were not tried again.
    }

    private void reviewSome() {
        for (int i = 0; i < REVIEWS_A_STEP && !toReview.isEmpty(); i++) {
            TableValues next = toReview.iterator().next();
            toReview.remove(next);
            review(next);
        }
        if (!toReview.isEmpty() && !isStepDue) {
            isStepDue = true;
            context.loop().schedule(STEP_MICROS, () -> {
                isStepDue = false;
                reviewSome();
            });
        }
    }

    /** Completes once the files have all of a table's changes up to a closed stamp. */
    CompletableFuture<?> flushThrough(TableValues values, long stamp) {
        return Steps.repeat(
                context.loop(),
                values,
                each -> each.reach(stamp),
                each -> flush(each).thenApply(done -> each));
    }

    /** Returns what is wrong with the tables of the shards that this node leads. */
    private List<ValueTrouble> troubles() {
        return Stream.concat(
                        incomplete.stream().map(values -> new ValueTrouble(values.nameIn(context.catalog()), true, "")),
                        stalls.entrySet().stream()
                                .filter(stall ->
                                        context.loop().nowMicros() - stall.getValue().sinceMicros > STALLED_MICROS)
                                .map(stall -> new ValueTrouble(
                                        stall.getKey().values.nameIn(context.catalog()),
                                        false,
                                        stall.getValue().obstacle)))
                .distinct()
                .sorted(Comparator.comparing(ValueTrouble::toString))
                .toList();
    }

    private boolean isLed(Shard shard) {
        return shard.id() != Catalog.SHARD
                && shards.get(shard.id()) == shard
                && shard.replica().isLeader()
                && !shard.isHeld()
                && shard.span().isSettled()
                && context.catalog().shardMap().range(shard.id()) != null;
    }

    private void lookForWork(Shard shard) {
        Manifest history = shard.logs().history().latest();

        Trigger now = new Trigger(
                shard.replica().term(),
                history.openStart(),
                history.trims(),
                drops,
                shard.erased().asOf(),
                shard.span().hasEnded() && TableValues.remainIn(shard)
                        ? context.loop().nowMicros() / ASK_SUCCESSORS_MICROS
                        : 0);
        if (!now.equals(seen.put(shard, now))) {
            Stream.concat(TableValues.tablesIn(shard).stream(), keptTables().stream())
                    .forEach(table -> due.add(new TableValues(shard, table)));
        }
    }

    private List<Integer> keptTables() {
        if (keptTables == null) {
            keptTables = Keeping.tablesIn(context.catalog());
        }
        return keptTables;
    }

    private void review(TableValues values) {
        if (!isLed(values.shard())) {
            return;
        }

        aging.review(values);
        incomplete.remove(values);
        Gap gap = values.unacceptedGap(context.catalog());
        // A topic's own retention is no trouble, unless somebody wants its snapshots.
        if (gap != null
                && (gap.isLoss()
                        || !(values.expire(context.catalog())
                                || Keeping.of(context.catalog(), values.table()).bytesInForce() > 0))) {
            incomplete.add(values);
        }
        if (values.areDiscarded(context.catalog())) {
            start(values, Lane.FLUSH, () -> values.shard().update(values.toRemoveAll()));
            return;
        }
        recallIfForgotten(values);
        RangeMove move = values.shard().span().endedFor();
        if (values.areKept(context.catalog())
                && !values.reach(values.shard().logs().history().latest().openStart())) {
            var unused = flush(values);
        } else if (move != null && values.remain() && values.claimOf(Lane.FLUSH) == Stamps.NONE) {
            Futures.whenDone(context.loop(), handover.releaseIfDue(values, move), released -> {}, refusal -> {});
        } else {
            releaseIfAbandoned(values, Lane.FLUSH);
        }
        for (Lane lane : List.of(Lane.MERGE, Lane.SECOND_MERGE)) {
            if (!toMerge(values, lane, values.files()).isEmpty()) {
                start(values, lane, () -> inTurn(values, lane, () -> merge(values, lane)));
            } else {
                releaseIfAbandoned(values, lane);
            }
        }
        if (nextErasureAt.containsKey(values)) {
            due.add(values);
        }
    }

    /** A recovery of the catalog can lose the request to keep the values. They would then stay for ever, and nobody could see them. */
    private void recallIfForgotten(TableValues values) {
        Catalog catalog = context.catalog();
        TableValues.Listing listing = Keeping.of(catalog, values.table()).latest() ? null : values.listing();
        if (listing != null
                && !listing.isReleased()
                && catalog.table(values.table()) != null
                && Keeping.hasAllFields(catalog)) {
            Futures.whenDone(
                    context.loop(),
                    context.leaders().call(new RecallKeeping(values.table(), listing.discarded())),
                    done -> {},
                    refusal -> due.add(values));
        }
    }

    /** No file is an input of two merges, since the later one takes only what follows the other's. */
    private List<ValueFile> toMerge(TableValues values, Lane lane, List<ValueFile> files) {
        List<ValueFile> others = merging.get(new Job(values, lane == Lane.MERGE ? Lane.SECOND_MERGE : Lane.MERGE));
        if (others != null) {
            return MergePolicy.after(others, files);
        } else if (lane == Lane.SECOND_MERGE) {
            return List.of();
        }
        long erasedAt = values.shard().erased().lastNotedIn(values.table());
        return !nextErasureAt.containsKey(values)
                        && (files.stream().anyMatch(file -> file.name().claim() < erasedAt)
                                || MergePolicy.isErasureDue(
                                        files, values.trimmedThrough(), values.horizon(context.catalog())))
                ? files
                : MergePolicy.bySize(files);
    }

    private CompletableFuture<?> flush(TableValues values) {
        BraidException full = shards.lackOfRoom(values.shard());
        return run(
                values,
                Lane.FLUSH,
                () -> full == null || shards.diskSpace().borrowReserve()
                        ? inTurn(values, Lane.FLUSH, () -> rewriter.flush(values))
                        : CompletableFuture.failedFuture(full));
    }

    /** Each shard has its own turns, so one that is stuck holds up no other. */
    private CompletableFuture<?> inTurn(TableValues values, Lane lane, Supplier<CompletableFuture<?>> work) {
        return turns.computeIfAbsent(values.shard(), shard -> new EnumMap<>(Lane.class))
                .computeIfAbsent(lane, first -> new JobLimit(context.loop(), REWRITES_OF_A_LANE))
                .run(() -> isLed(values.shard())
                        ? work.get().thenRun(() -> {})
                        : Futures.refused(ErrorCode.NOT_LEADER, "The shard's leader has changed."));
    }

    private CompletableFuture<?> merge(TableValues values, Lane lane) {
        List<ValueFile> inputs = toMerge(values, lane, values.files());
        if (!inputs.stream().allMatch(file -> folder.hasSound(file.name()))) {
            return Futures.refused(ErrorCode.UNAVAILABLE, "A file is still to be copied.");
        }
        boolean isOfAll = inputs.size() == values.files().size();
        long room = inputs.stream().mapToLong(ValueFile::bytes).sum()
                + (long) SPARE_WINDOWS * context.config().tuning().windowBytes();
        long began = context.loop().nowMicros();
        return folder.worker()
                .submit(folder.disk()::freeBytes)
                .thenAccept(free -> {
                    if (free < room) {
                        throw new BraidException(ErrorCode.DISK_FULL, "There is no room to rewrite the files.");
                    }
                })
                // A copy of the catalog that is behind may have shorter times than the topic has now.
                .thenCompose(enough -> values.compaction(context.catalog()) == null
                        ? completedFuture(null)
                        : context.catalog().refresh())
                .thenCompose(current -> rewriter.merge(values, lane, files -> {
                    List<ValueFile> chosen = toMerge(values, lane, files);
                    merging.put(new Job(values, lane), chosen);
                    return chosen;
                }))
                .whenComplete((done, error) -> merging.remove(new Job(values, lane)))
                .thenRun(() -> {
                    if (isOfAll) {
                        nextErasureAt.put(
                                values,
                                began + ERASURE_PART_OF_TIME * (context.loop().nowMicros() - began));
                    }
                });
    }

    /** An earlier leader's claim keeps its file on the disks. */
    private void releaseIfAbandoned(TableValues values, Lane lane) {
        long claim = values.claimOf(lane);
        if (claim != Stamps.NONE) {
            start(values, lane, () -> values.shard().update(List.of(values.toRelease(lane, claim))));
        }
    }

    private void start(TableValues values, Lane lane, Supplier<CompletableFuture<?>> work) {
        var unused = run(values, lane, work);
    }

    /** Returns the job that the lane has, or else begins this one. Either way the table is reviewed afterwards. */
    private CompletableFuture<?> run(TableValues values, Lane lane, Supplier<CompletableFuture<?>> work) {
        Job job = new Job(values, lane);
        CompletableFuture<?> present = running.get(job);
        if (present != null) {
            return present;
        }
        CompletableFuture<?> ended = work.get().whenCompleteAsync((done, error) -> running.remove(job), context.loop());
        running.put(job, ended);
        Futures.whenDone(
                context.loop(),
                ended,
                done -> {
                    stalls.remove(job);
                    review(values);
                },
                refusal -> {
                    stalls.merge(
                            job,
                            new Stall(context.loop().nowMicros(), refusal.getMessage()),
                            (first, last) -> new Stall(first.sinceMicros, last.obstacle));
                    due.add(values);
                });
        return ended;
    }
}
