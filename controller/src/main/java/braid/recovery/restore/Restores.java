package braid.recovery.restore;

import static braid.protocol.Arguments.require;

import braid.catalog.Catalog;
import braid.catalog.Catalog.Recovery;
import braid.catalog.CatalogCopy;
import braid.catalog.HistoryId;
import braid.catalog.LossMargin;
import braid.catalog.Schema;
import braid.catalog.Schema.Folder;
import braid.catalog.Schema.Forced;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.metadata.Surveyor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Stamps;
import braid.peer.NodeContext;
import braid.placement.Assessment;
import braid.protocol.AdminProtocol.AcceptNewGroups;
import braid.protocol.AdminProtocol.GroupDoubt;
import braid.protocol.AdminProtocol.RecordRestore;
import braid.protocol.AdminProtocol.Restored;
import braid.recovery.RecoveryProtocol.LastStart;
import braid.recovery.RecoveryProtocol.ReadLastStart;
import braid.recovery.RecoveryProtocol.RestoreNoticed;
import braid.shard.LogMarks;
import braid.shard.Shard;
import braid.shard.Shards;
import braid.shard.loss.RecoveryNote;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records a restore, which is how the clients that carry no epoch learn of it. A shard that has started from copies is
 * {@linkplain Shard#isHeld held} until then. The record takes an operator's word: a name that was given to the folders
 * beforehand, or a request afterwards. One record covers all shards, so it takes an answer from each. An operator also says here when the
 * groups that a restore or a recovery has lost are all back.
 */
public final class Restores {
    private static final Logger LOG = LoggerFactory.getLogger(Restores.class);
    private static final long LOOK_MICROS = 100_000;
    private static final long NOTE_MICROS = 3_000_000;
    /** A node that misses an announcement needs an empty folder, so one that is just restarting gets this long. */
    private static final long STRAGGLER_MICROS = 5_000_000;

    private final NodeContext context;
    private final Shards shards;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final FolderMarks marks;
    private boolean warned;
    private @Nullable CompletableFuture<Done> recording;

    public Restores(NodeContext context, Shards shards, CatalogCopy catalog, Editor editor, Surveyor surveyor) {
        this.context = context;
        this.shards = shards;
        this.catalog = catalog;
        this.editor = editor;
        this.marks = new FolderMarks(context.loop(), context.peers(), context.dispatcher(), catalog);
    }

    public void start() {
        context.dispatcher().serve(ReadLastStart.class, (link, read) -> lastStartOf(shards.ledOrHeld(read.shard())));
        marks.serve(shards.replicas());
        shards.replicas().expectOneMomentWhile(catalog::isOfOneBackup);
        shards.serve(RestoreNoticed.class, (shard, noticed) -> recordNoticed());
        editor.serve(RecordRestore.class, this::recordAnnounced);
        editor.serve(AcceptNewGroups.class, accept -> editor.decide(draft -> acceptNewGroups(draft, accept)));
        look();
    }

    /** The request names a recovery, so a late copy of it says nothing about a later one. */
    private GroupDoubt acceptNewGroups(Draft draft, AcceptNewGroups accept) {
        List<Recovery> all = catalog.recoveries();
        int through = catalog.recoveriesThrough(accept.checksum());
        if (through < 0) {
            throw new BraidException(ErrorCode.CONFLICT, "The catalog has gone back meanwhile. Look again.");
        }
        if (through > catalog.recoveriesAccepted()) {
            draft.put(Schema.GROUPS_ACCEPTED, "", new Schema.GroupsAccepted(all.get(through - 1)));
        }
        List<Recovery> doubted = catalog.recoveriesWithGroupsInDoubt();
        return new GroupDoubt(
                IntStream.range(0, catalog.foundingShards())
                        .filter(shard -> doubted.stream().anyMatch(recovery -> recovery.concerns(shard)))
                        .boxed()
                        .toList(),
                catalog.checksumOfRecovery(all.size()));
    }

    private void look() {
        Runnable again = () -> context.loop().scheduleOnGrid(LOOK_MICROS, this::look);
        if ((catalog.hasNamedRestore() && editor.isLeading())
                || shards.all().stream()
                        .anyMatch(shard -> shard.isHeld()
                                && catalog.holding(shard.id()) != null
                                && shard.replica().isLeader())) {
            Futures.whenDone(
                    context.loop(),
                    context.leaders().callOnce(new RestoreNoticed()),
                    done -> again.run(),
                    refusal -> again.run());
        } else {
            again.run();
        }
    }

    private static CompletableFuture<LastStart> lastStartOf(Shard shard) {
        if (shard.span().hasUnknownSuccessors()) {
            return Futures.refused(
                    ErrorCode.UNAVAILABLE, "The catalog is getting back the successors of shard " + shard.id() + ".");
        }
        return shard.closeForRecord()
                .thenApply(closed -> new LastStart(
                        shard.marks().coldStartAfter(),
                        shard.marks().sharedAtColdStart(),
                        shard.marks().restore(),
                        closed,
                        RecoveryNote.in(shard.registers()),
                        shard.marks().partialRestart(),
                        shard.span().hasBegunInLog()));
    }

    private CompletableFuture<Done> recordNoticed() {
        if (!catalog.hasNamedRestore()) {
            if (!warned) {
                LOG.warn("Some shards are {}", Assessment.whyHeld(catalog));
                warned = true;
            }
            return Futures.refused(ErrorCode.UNAVAILABLE, "No restore was named.");
        }
        if (recording == null || recording.isDone()) {
            recording = askAll().thenCompose(starts -> marks.collect(0)
                    .thenCompose(running -> editor.edit(draft -> record(draft, starts, running, null))));
        }
        return recording.copy();
    }

    private CompletableFuture<Restored> recordAnnounced(RecordRestore request) {
        require(catalog.charter().formed(), "The cluster has not formed yet, so nothing was restored.");
        for (int shard : request.shards()) {
            require(shardsWithReplicas().contains(shard), "There is no shard %d.", shard);
        }
        CompletableFuture<Restored> recorded = askAll().thenCompose(starts -> announce(request, starts));
        return request.preview()
                ? recorded
                : recorded.thenCompose(restored -> awaitNotes().thenApply(noted -> restored));
    }

    private CompletableFuture<Restored> announce(RecordRestore request, SortedMap<Integer, LastStart> starts) {
        long dueFrom = Collections.min(keptBy(starts, request));
        long kept = dueFrom != Recovery.SPARED
                ? dueFrom
                : catalog.recoveries().stream()
                        .filter(Recovery::isRestore)
                        .mapToLong(Recovery::stamp)
                        .reduce(Stamps.NONE, (earlier, later) -> later);
        boolean isDue = !request.preview()
                && !isRecorded(request.ticket())
                && (catalog.hasNamedRestore() || dueFrom != Recovery.SPARED);
        CompletableFuture<List<Folder>> marked =
                isDue ? marks.collect(STRAGGLER_MICROS) : CompletableFuture.completedFuture(List.of());
        return marked.thenCompose(running -> askAll().thenCompose(latest -> editor.decide(draft -> {
            if (isDue && !isRecorded(request.ticket())) {
                record(draft, latest, running, request);
            }
            return new Restored(kept, catalog.dates().millisOf(kept));
        })));
    }

    /** Until a shard has its note, nothing but the catalog knows of the restore. */
    private CompletableFuture<Void> awaitNotes() {
        return Futures.retrying(
                context.loop(),
                NOTE_MICROS,
                () -> askAll().thenAccept(starts -> {
                    for (Map.Entry<Integer, LastStart> start : starts.entrySet()) {
                        if (start.getValue().note().records().size()
                                < catalog.recoveries().size()) {
                            throw new BraidException(
                                    ErrorCode.UNAVAILABLE,
                                    "Shard " + start.getKey() + " has not heard of the restore yet.",
                                    50);
                        }
                    }
                }));
    }

    private CompletableFuture<SortedMap<Integer, LastStart>> askAll() {
        SortedMap<Integer, LastStart> starts = new TreeMap<>();
        return Futures.all(shardsWithReplicas().stream()
                        .map(shard -> context.leaders()
                                .call(new ReadLastStart(shard))
                                .thenAccept(start -> starts.put(shard, start)))
                        .toList())
                .thenApply(all -> starts);
    }

    /** That includes the successors of a move that is under way. */
    private List<Integer> shardsWithReplicas() {
        return catalog.holdings().stream()
                .map(Schema.Holding::shard)
                .filter(shard -> shard != Catalog.SHARD)
                .toList();
    }

    /**
     * Returns the stamp up to which each shard is sure to be as it was. Spares the shards whose last start has its record,
     * since a second would void the offsets given out after it.
     */
    private List<Long> keptBy(SortedMap<Integer, LastStart> starts, @Nullable RecordRestore announcement) {
        // Disks that go back must start anew. So where others have, a shard that has run since its log began is sound.
        boolean anyRestarted = starts.values().stream().anyMatch(Restores::hasRestarted);
        List<Long> kept = new ArrayList<>();
        for (int shard = 0; shard <= highestOf(starts); shard++) {
            LastStart start = starts.get(shard);
            if (start == null) {
                kept.add(Recovery.SPARED);
                continue;
            }
            LogMarks.Restore restore = unrecordedIn(shard, start);
            boolean isAnnounced = announcement != null
                    && (announcement.shards().isEmpty() || announcement.shards().contains(shard));
            kept.add(
                    restore != null
                            ? restore.after()
                            : isAnnounced ? keptAtUnrecordedStart(shard, start, anyRestarted) : Recovery.SPARED);
        }
        return kept;
    }

    private static int highestOf(SortedMap<Integer, LastStart> starts) {
        return starts.isEmpty() ? -1 : starts.lastKey();
    }

    private long keptAtUnrecordedStart(int shard, LastStart start, boolean anyRestarted) {
        if ((start.coldStartAfter() != Stamps.NONE || !anyRestarted)
                && !catalog.wasRestoredAfter(start.coldStartAfter(), shard)) {
            return start.shared();
        }
        LogMarks.Restart partial = start.partial();
        return partial == null || catalog.wasRestoredAfter(partial.after(), shard) ? Recovery.SPARED : partial.shared();
    }

    private static boolean hasRestarted(LastStart start) {
        return start.coldStartAfter() != Stamps.NONE || start.restore() != null || start.partial() != null;
    }

    private LogMarks.@Nullable Restore unrecordedIn(int shard, LastStart start) {
        LogMarks.Restore restore = start.restore();
        return restore == null || catalog.hasRecorded(shard, restore.id()) ? null : restore;
    }

    private void record(
            Draft draft,
            SortedMap<Integer, LastStart> starts,
            List<Folder> running,
            @Nullable RecordRestore announcement) {
        boolean announced = announcement != null;
        long ticket = announcement == null ? 0 : announcement.ticket();
        if (!announced && !catalog.hasNamedRestore()) {
            return;
        }
        if (!starts.keySet().containsAll(shardsWithReplicas())
                || !starts.values().stream().allMatch(start -> start.note().isKnownTo(catalog))) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE, "The catalog is getting back records that it had lost.", 100);
        }
        List<Long> kept = keptBy(starts, announcement);
        List<Long> recordedAt = new ArrayList<>();
        List<Integer> noticedIn = new ArrayList<>();
        for (int shard = 0; shard < kept.size(); shard++) {
            LastStart start = starts.get(shard);
            LogMarks.Restore restore = start == null ? null : unrecordedIn(shard, start);
            boolean isSpared = kept.get(shard) == Recovery.SPARED;
            if (restore == null && !isSpared) {
                draft.noteLoss();
            }
            noticedIn.add(restore == null ? 0 : restore.id());
            recordedAt.add(start == null || isSpared ? Stamps.NONE : start.closed());
        }
        long id = HistoryId.draw(context.loop().random());
        boolean wentBack = kept.stream().anyMatch(stamp -> stamp != Recovery.SPARED);
        Schema.Branch branch = announced ? catalog.branch().next() : catalog.branch();
        if (catalog.hasNamedRestore()) {
            draft.put(Schema.BRANCH, "", branch.named(catalog.historyName(), id, running, false));
        } else if (wentBack) {
            Set<Integer> marked = running.stream().map(Folder::node).collect(Collectors.toSet());
            requireMostOfEachShard(marked);
            requireAllThatRun(marked);
            requireAFounder(marked);
            String name = "restore-%016x".formatted(context.loop().random().nextLong());
            draft.put(Schema.BRANCH, "", branch.named(name, id, running, true));
        }
        if (wentBack) {
            long shift = Recovery.newShift(catalog, context.loop());
            Recovery restore = Recovery.ofAll(kept, recordedAt, noticedIn, shift)
                    .at(context.loop().wallMicros() / 1000);
            LOG.warn(
                    "Recording a restore, which keeps all up to {}",
                    catalog.dates().timeOf(restore.stamp()));
            draft.put(
                    new Forced(0, restore, context.self(), List.of(), ticket)
                            .measuredAgainst(
                                    LossMargin.exceededBy(
                                            List.of(restore),
                                            catalog,
                                            context.config().tuning().moves().areOn()),
                                    catalog)
                            .amid(
                                    catalog.shardMap(),
                                    shard -> !(starts.containsKey(shard)
                                            && starts.get(shard).hasInherited())),
                    catalog.recoveries().size());
        }
    }

    /** The other nodes are shut out, since they may return on folders that did not go back with the rest. */
    private void requireMostOfEachShard(Set<Integer> nodes) {
        for (Schema.Holding holding : catalog.holdings()) {
            List<Integer> silent = holding.replicas().stream()
                    .filter(node -> !nodes.contains(node))
                    .toList();
            if (2 * silent.size() >= holding.replicas().size()) {
                throw new BraidException(
                        ErrorCode.UNAVAILABLE,
                        "Nodes %s do not answer, or have full disks. The record of a restore needs most of each shard's nodes."
                                .formatted(silent));
            }
        }
    }

    private void requireAllThatRun(Set<Integer> marked) {
        List<Integer> answering = context.peers().answering();
        List<Integer> stuck = catalog.members().stream()
                .map(Schema.Member::node)
                .filter(node -> !marked.contains(node) && (node == context.self() || answering.contains(node)))
                .toList();
        if (!stuck.isEmpty()) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE,
                    "Nodes %s run, but their disks hang or are full. Mend those, or stop the nodes, which then need empty folders."
                            .formatted(stuck));
        }
    }

    /** If all founders were shut out, their return would stop the nodes of the new history. */
    private void requireAFounder(Set<Integer> marked) {
        List<Integer> founders = IntStream.range(0, catalog.seeds().size())
                .mapToObj(this::founderAt)
                .toList();
        if (Collections.disjoint(founders, marked)
                && catalog.holdings().stream()
                        .anyMatch(holding -> !Collections.disjoint(founders, holding.replicas()))) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE,
                    "The record of a restore needs a founder, and nodes %s do not answer. Start one, or list running nodes in 'cluster.founders'."
                            .formatted(founders));
        }
    }

    /** An address that no node gives as its own is another name for the node whose id is its place in the list. */
    private int founderAt(int place) {
        return catalog.members().stream()
                .map(Schema.Member::node)
                .filter(node -> catalog.seeds().get(place).equals(catalog.addressOf(node)))
                .findFirst()
                .orElse(place);
    }

    private boolean isRecorded(long ticket) {
        return catalog.all(Schema.RECOVERY, "").stream().anyMatch(forced -> forced.ticket() == ticket);
    }
}
