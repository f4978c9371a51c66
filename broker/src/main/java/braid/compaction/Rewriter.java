package braid.compaction;

import static java.util.Objects.requireNonNull;

import braid.catalog.Keeping;
import braid.catalog.Schema;
import braid.compaction.CompactionProtocol.CopyValueFile;
import braid.compaction.CompactionProtocol.Legacy;
import braid.compaction.TableValues.Gap;
import braid.compaction.TableValues.Lane;
import braid.compaction.TableValues.Listing;
import braid.config.NodeConfig;
import braid.host.HeapShare;
import braid.host.Host;
import braid.host.Worker;
import braid.latest.Horizon;
import braid.latest.KeyTable;
import braid.latest.Rewrite;
import braid.latest.ValueFile;
import braid.latest.ValueImport;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.CompactionRules;
import braid.model.ErasedKeys;
import braid.model.ErrorCode;
import braid.model.Piece;
import braid.model.Position;
import braid.model.SearchTime;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.raft.Members;
import braid.replication.Replica;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Carries out a leader's rewrites. Each claims a name in the log, makes the file, waits until a majority of the replicas have
 * it, and lists it by a second entry. A rewrite that is cut short leaves nothing: a later claim makes its file obsolete.
 */
final class Rewriter {
    private static final int SHARE_BYTES_A_KEY = 256;
    private static final int MOST_KEYS = 1 << 20;

    /** What a change takes in memory beyond its bytes, while a part of the log is sorted. */
    private static final int BYTES_A_CHANGE = 64;

    private static final int BYTES_A_READ = 1 << 20;

    /** Two of a kind, so that one can wait for the disk, and a long one does not hold up all others. */
    private static final int AT_ONCE = 2;

    private static final long ASK_AGAIN_MICROS = 100_000;

    /** A replica that lacks a listed file is not healthy, so the last gets a moment to finish its copy. */
    private static final long STRAGGLER_MICROS = 200_000;

    /** A rewrite that may still be listed, as long as this node leads in this term. */
    private record Claim(TableValues values, Lane lane, long term, ValueFile.Name name) {
        boolean isHeld() {
            Replica replica = values.shard().replica();
            return replica.isLeader() && replica.term() == term && values.claimOf(lane) == name.claim();
        }

        void requireHeld() {
            if (!isHeld()) {
                throw lost();
            }
        }

        BraidException lost() {
            return new BraidException(ErrorCode.NOT_LEADER, "Shard " + name.shard() + " has called off a compaction.");
        }
    }

    /** How far the log has been read for a flush, and what that takes in memory. */
    private record Progress(long through, long bytes) {}

    /** What a rewrite has left, and under which {@link Horizon#bytesEach}. */
    private record Made(Optional<ValueFile> file, Rewrite.GivenUp givenUp, long bytesEach) {}

    private final NodeContext context;
    private final ValueFolder folder;
    private final ValueHandover handover;
    private final SnapshotHolds holds;

    private final Map<Lane, JobLimit> limits = new EnumMap<>(Lane.class);
    private final Map<Lane, KeyTable> keyTables = new EnumMap<>(Lane.class);

    private long bytesWritten;

    Rewriter(NodeContext context, ValueFolder folder, ValueHandover handover, SnapshotHolds holds) {
        this.holds = holds;
        this.context = context;
        this.folder = folder;
        this.handover = handover;
        context.counters().add("latest_written_bytes_total", () -> bytesWritten);
    }

    static KeyTable newKeyTable(Host host) {
        return new KeyTable(
                (int) Math.min(MOST_KEYS, HeapShare.LATEST_VALUES.ampleOf(host) / SHARE_BYTES_A_KEY),
                host.loop().random().nextLong());
    }

    /** Puts the table's next changes from the log into a new file, as many as fit in memory. */
    CompletableFuture<?> flush(TableValues values) {
        return claim(values, Lane.FLUSH).thenCompose(claim -> {
            long[] through = {values.through()};
            LongAccumulator keyless = new LongAccumulator(Math::min, Long.MAX_VALUE);
            return inTurn(claim, () -> {
                        List<Piece> pieces = new ArrayList<>();
                        return readLog(claim, pieces).thenCompose(read -> {
                            through[0] = read.through;
                            return make(
                                    claim,
                                    values.files().isEmpty(),
                                    (target, keys) -> Rewrite.ofLog(pieces, target, keys, keyless::accumulate));
                        });
                    })
                    // An acceptance that this node has not heard of must not seem to cover a later record.
                    .thenCompose(made -> keyless.get() == Long.MAX_VALUE
                            ? CompletableFuture.completedFuture(made)
                            : context.catalog().refresh().thenApply(fresh -> made))
                    .thenCompose(made -> list(
                            claim,
                            made.file,
                            listing -> withLosses(withKeyless(listing, values, keyless.get()), claim, made, List.of())
                                    .replacing(List.of(), made.file.orElse(null), through[0])))
                    .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED)
                            ? passTrimmed(claim)
                            : CompletableFuture.failedFuture(error));
        });
    }

    /** Makes one file of those that a policy chooses. */
    CompletableFuture<?> merge(TableValues values, Lane lane, UnaryOperator<List<ValueFile>> policy) {
        return claim(values, lane).thenCompose(claim -> {
            List<ValueFile> inputs = policy.apply(values.files());
            if (inputs.isEmpty()) {
                return list(claim, Optional.empty(), listing -> listing);
            }
            boolean isOldest = inputs.size() == values.files().size();

            return inTurn(claim, () -> make(claim, isOldest, (target, keys) -> Rewrite.ofFiles(inputs, target, keys)))
                    .thenCompose(made -> list(
                            claim,
                            made.file,
                            listing -> withLosses(listing, claim, made, inputs)
                                    .replacing(inputs, made.file.orElse(null), Stamps.NONE)));
        });
    }

    /** Notes the rows that have gone for their age. It calls the rewrite off if they are wanted by now. */
    private Listing withLosses(Listing listing, Claim claim, Made made, List<ValueFile> inputs) {
        TableValues values = claim.values;
        List<Position> expired = made.givenUp.expired();
        Horizon now = values.horizon(context.catalog());
        boolean isAsLimited = made.bytesEach > 0 && made.bytesEach == now.bytesEach();
        if ((!isAsLimited && expired.stream().anyMatch(row -> row.stamp() > now.valuesThrough()))
                || made.givenUp.deletes().stream().anyMatch(row -> row.stamp() > now.tombstonesThrough())) {
            throw claim.lost();
        }
        CompactionRules rules = values.compaction(context.catalog());
        // Every tombstone stays for a grace too. The rest of that is left for a consumer to commit what it read just
        // before the trim.
        long keptMillis = rules == null
                ? 0
                : Math.min(rules.tombstoneMillis() + ValueAges.GRACE_MILLIS / 3, Stamps.toMillis(claim.name.claim()));
        long trimmedBy = claim.name.claim() - Stamps.ofMillis(keptMillis);
        boolean isPinned = values.isPinned(context.catalog());
        long lead = Stamps.ofMillis(Math.min(
                SearchTime.MOST_LEAD_MILLIS,
                inputs.stream().mapToLong(ValueFile::timeLead).reduce(0, Math::max)));
        Listing noted = listing.withExpired(expired.stream()
                        .filter(row -> isPinned)
                        .map(row -> new Position(row.stamp() + lead, row.partition(), row.sequence()))
                        .toList())
                .withForgotten(made.givenUp.deletes().stream()
                        .filter(row -> isPinned && values.shard().registers().version() >= 9)
                        .map(row -> new Position(Math.max(trimmedBy, row.stamp()), row.partition(), row.sequence()))
                        .toList());
        long lastExpired = expired.stream().mapToLong(Position::stamp).reduce(Stamps.NONE, Math::max);
        return lastExpired == Stamps.NONE
                ? noted
                : noted.withFound(new Gap(
                        lastExpired,
                        Keeping.of(context.catalog(), values.table()).accepted(),
                        false,
                        false));
    }

    /** The first record without a key since the operator's last acceptance decides which snapshots are refused. */
    private Listing withKeyless(Listing listing, TableValues values, long stamp) {
        if (stamp == Long.MAX_VALUE) {
            return listing;
        }
        Gap found = new Gap(stamp, Keeping.of(context.catalog(), values.table()).accepted(), true, false);
        return listing.withFound(found);
    }

    private CompletableFuture<Claim> claim(TableValues values, Lane lane) {
        long term = values.shard().replica().term();
        return values.endOfSnapshots()
                .thenCompose(trimmed -> values.update(() -> values.toClaim(lane, trimmed), context.loop()))
                .thenApply(stamp -> new Claim(
                        values,
                        lane,
                        term,
                        new ValueFile.Name(
                                values.shard().id(),
                                values.table(),
                                stamp,
                                context.loop().random().nextInt())));
    }

    private <T> CompletableFuture<T> inTurn(Claim claim, Supplier<CompletableFuture<T>> job) {
        return limits.computeIfAbsent(claim.lane, lane -> new JobLimit(context.loop(), AT_ONCE))
                .run(job);
    }

    /** It stops at the claim, since a snapshot that is reserved later may need any value that was replaced after that. */
    private CompletableFuture<Progress> readLog(Claim claim, List<Piece> pieces) {
        TableValues values = claim.values;
        long end = claim.name.claim();
        NodeConfig.Tuning tuning = context.config().tuning();
        long bytesAFlush = Math.min(
                HeapShare.LATEST_VALUES.of(context.host()) / 3, (long) tuning.windowBytes() * tuning.windowsPerFile());
        return Steps.repeat(
                context.loop(),
                new Progress(values.through(), 0),
                read -> read.through >= end || read.bytes >= bytesAFlush,
                read -> {
                    claim.requireHeld();
                    return values.shard()
                            .logs()
                            .read(values.partitions(), Position.endOf(read.through), end, (int)
                                    Math.min(BYTES_A_READ, bytesAFlush))
                            .thenApply(slice -> {
                                pieces.addAll(slice.pieces());
                                long bytes = slice.pieces().stream()
                                        .mapToLong(piece -> piece.rawBytes() + (long) BYTES_A_CHANGE * piece.changes())
                                        .sum();
                                return new Progress(slice.through(), read.bytes + bytes);
                            });
                });
    }

    private CompletableFuture<Made> make(
            Claim claim, boolean isOldest, BiFunction<Rewrite.Target, KeyTable, Rewrite> begin) {
        claim.requireHeld();
        Worker worker = folder.worker(TableValues.nameOf(claim.lane));
        KeyTable keys = keyTables.computeIfAbsent(claim.lane, lane -> newKeyTable(context.host()));
        Rewrite.Target target = new Rewrite.Target(
                folder.disk(),
                claim.name,
                holds.pointsOf(claim.values),
                claim.values.replacedRows(context.catalog(), claim.name.claim()),
                isOldest,
                claim.values.horizon(context.catalog()),
                claim.values.shard().erased());
        int version = claim.values.shard().registers().version();
        CompletableFuture<Made> made = worker.submit(() -> begin.apply(target, keys))
                .thenCompose(rewrite -> Steps.repeat(context.loop(), true, more -> !more, more -> {
                            claim.requireHeld();
                            return worker.submit(rewrite::step);
                        })
                        .thenCompose(done -> worker.submit(() -> new Made(
                                Optional.ofNullable(rewrite.finish()).map(file -> file.inVersion(version)),
                                rewrite.givenUp(),
                                target.horizon().bytesEach()))));
        return folder.track(claim.name, worker, made, result -> result.file.isPresent());
    }

    /** The log lacks the next changes. Unless they are those of the shard's predecessors, they are lost. */
    private CompletableFuture<Long> passTrimmed(Claim claim) {
        TableValues values = claim.values;
        return values.lastTrimmed()
                .thenCompose(lost -> values.listing() != null || lost > values.inheritedThrough()
                        ? noteGap(claim, lost)
                        : inherit(claim, lost)
                                .exceptionallyCompose(error -> Futures.isRefusal(error, ErrorCode.CURSOR_EXPIRED)
                                        ? noteGap(claim, lost)
                                        : CompletableFuture.failedFuture(error)));
    }

    /** It takes no turn, since it holds little, and may wait for a flush of a predecessor on this node. */
    private CompletableFuture<Long> inherit(Claim claim, long through) {
        Worker worker = folder.worker(TableValues.nameOf(Lane.MERGE));
        int version = claim.values.shard().registers().version();
        ValueImport file = new ValueImport(folder.disk(), claim.name);
        CompletableFuture<Legacy> fetched = handover.fetch(claim.values, pieces -> {
            claim.requireHeld();
            ErasedKeys erased = claim.values.shard().erased();
            return worker.submit(() -> {
                file.add(erased.applyTo(pieces, Stamps.NONE));
                return true;
            });
        });
        return folder.track(
                        claim.name,
                        worker,
                        fetched.thenCompose(legacy -> inheritAges(claim.values, legacy))
                                .thenCompose(all -> worker.submit(
                                        () -> Optional.ofNullable(file.finish()).map(made -> made.inVersion(version)))),
                        Optional::isPresent)
                .thenCompose(made -> list(
                        claim,
                        made,
                        listing -> new Listing(
                                        made.stream().toList(),
                                        through,
                                        listing.discarded(),
                                        fetched.join().gap(),
                                        List.of())
                                .withExpired(fetched.join().expired())
                                .withForgotten(version >= 9 ? fetched.join().forgotten() : List.of())));
    }

    private CompletableFuture<?> inheritAges(TableValues values, Legacy legacy) {
        return legacy.ages().equals(ValueAges.NONE)
                ? CompletableFuture.completedFuture(null)
                : values.update(() -> List.of(values.toSet(legacy.ages())), context.loop());
    }

    /** Goes on after the changes that retention has removed. An acceptance from before counts only for a table's beginning. */
    private CompletableFuture<Long> noteGap(Claim claim, long lost) {
        TableValues values = claim.values;
        return values.lastChangesThrough(lost, context.catalog())
                .thenCompose(expired -> list(claim, Optional.empty(), listing -> {
                    Gap before = listing.gap();
                    boolean isAtStart = listing.through() == (before == null ? Stamps.NONE : before.through());
                    long accepted = !isAtStart
                            ? Keeping.of(context.catalog(), values.table()).accepted()
                            : before == null ? 0 : before.accepted();
                    boolean isFirst = isAtStart && listing.files().isEmpty() && (before == null || !before.isLoss());
                    return listing.replacing(List.of(), null, lost)
                            .with(new Gap(lost, accepted, false, !isFirst))
                            .withExpired(isFirst ? expired : List.of());
                }));
    }

    private CompletableFuture<Long> list(Claim claim, Optional<ValueFile> made, UnaryOperator<Listing> change) {
        TableValues values = claim.values;
        CompletableFuture<Void> copied = new CompletableFuture<>();
        made.ifPresentOrElse(
                file -> {
                    bytesWritten += file.bytes();
                    spread(claim, file, new HashSet<>(Set.of(context.self())), new HashSet<>(), copied);
                },
                () -> copied.complete(null));
        return copied.thenCompose(enough -> values.update(
                () -> {
                    if (!claim.isHeld() || !values.areKept(context.catalog())) {
                        throw claim.lost();
                    }
                    Listing first = new Listing(
                            List.of(),
                            Stamps.NONE,
                            Keeping.of(context.catalog(), values.table()).discarded(),
                            null,
                            List.of());
                    return List.of(
                            values.toSet(change.apply(Objects.requireNonNullElse(values.listing(), first))),
                            values.toRelease(claim.lane, claim.name.claim()));
                },
                context.loop()));
    }

    /** Has the other replicas copy a file, until a majority of the voters have it, and of those that the shard is moving to. */
    private void spread(
            Claim claim, ValueFile file, Set<Integer> having, Set<Integer> asked, CompletableFuture<Void> copied) {
        if (copied.isDone() || !claim.isHeld() || !folder.hasSound(file.name())) {
            copied.completeExceptionally(claim.lost());
            return;
        }
        Members members = claim.values.shard().replica().members();
        for (int node : members.all()) {
            if (!having.contains(node) && asked.add(node)) {
                Futures.whenDone(
                        context.loop(),
                        context.peers().call(node, new CopyValueFile(file)),
                        done -> {
                            having.add(node);
                            spread(claim, file, having, asked, copied);
                        },
                        refusal -> context.loop().schedule(ASK_AGAIN_MICROS, () -> {
                            asked.remove(node);
                            spread(claim, file, having, asked, copied);
                        }));
            }
        }
        Schema.Holding holding = context.catalog().get(Schema.HOLDING, claim.name.shard());
        // A newcomer votes only once it has all that is listed, but it may have been found to before this file is.
        boolean mayVoteSoon =
                holding != null && holding.isMoving() && members.all().containsAll(holding.target());
        if (isMajority(having, members.voters())
                && (!mayVoteSoon || isMajority(having, requireNonNull(holding).target()))) {
            if (members.voters().stream()
                    .allMatch(node -> having.contains(node) || !context.peers().isReachable(node))) {
                copied.complete(null);
            } else {
                context.loop().schedule(STRAGGLER_MICROS, () -> copied.complete(null));
            }
        }
    }

    private static boolean isMajority(Set<Integer> nodes, List<Integer> of) {
        return 2 * of.stream().filter(nodes::contains).count() > of.size();
    }
}
