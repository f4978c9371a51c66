package braid.recovery;

import static braid.protocol.Arguments.require;

import braid.catalog.Catalog;
import braid.catalog.Catalog.Recovery;
import braid.catalog.CatalogCopy;
import braid.catalog.Schema;
import braid.catalog.Schema.Forced;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.metadata.ControlProtocol;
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
import braid.shard.RecoveryNote;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

    private final NodeContext context;
    private final Shards shards;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final Surveyor surveyor;
    private boolean warned;
    private @Nullable CompletableFuture<Done> recording;

    public Restores(NodeContext context, Shards shards, CatalogCopy catalog, Editor editor, Surveyor surveyor) {
        this.context = context;
        this.shards = shards;
        this.catalog = catalog;
        this.editor = editor;
        this.surveyor = surveyor;
    }

    public void start() {
        context.dispatcher().serve(ReadLastStart.class, (link, read) -> lastStartOf(shards.ledOrHeld(read.shard())));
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
                IntStream.range(0, catalog.shards())
                        .filter(shard -> doubted.stream().anyMatch(recovery -> recovery.concerns(shard)))
                        .boxed()
                        .toList(),
                catalog.checksumOfRecovery(all.size()));
    }

    private void look() {
        Runnable again = () -> context.loop().scheduleAbout(LOOK_MICROS, this::look);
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
            recording = askAll().thenCompose(starts -> editor.edit(draft -> record(draft, starts, List.of(), 0)));
        }
        return recording.copy();
    }

    private CompletableFuture<Restored> recordAnnounced(RecordRestore request) {
        require(catalog.charter().formed(), "The cluster has not formed yet, so nothing was restored.");
        CompletableFuture<Restored> recorded = nodesInUse().thenCompose(running -> announce(request, running));
        return request.preview()
                ? recorded
                : recorded.thenCompose(restored -> awaitNotes().thenApply(noted -> restored));
    }

    /** Any other node may return on a folder that did not go back with the rest. */
    private CompletableFuture<List<Integer>> nodesInUse() {
        return surveyor.surveyAll()
                .thenApply(census -> Stream.concat(
                                census.reports().stream().map(ControlProtocol.Report::node),
                                catalog.holdings().stream().flatMap(holding -> holding.replicas().stream()))
                        .distinct()
                        .sorted()
                        .toList());
    }

    private CompletableFuture<Restored> announce(RecordRestore request, List<Integer> running) {
        return askAll().thenCompose(starts -> editor.decide(draft -> {
            if (!request.preview() && !isRecorded(request.ticket())) {
                record(draft, starts, running, request.ticket());
            }
            long kept = starts.values().stream()
                    .mapToLong(LastStart::coldStartAfter)
                    .max()
                    .orElseThrow();
            return new Restored(kept, catalog.dates().millisOf(kept));
        }));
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
     * Spares the shards whose last start has its record, since a second would void the offsets given out after it.
     *
     * @param running the cluster's nodes if an operator announces the restore afterwards, and otherwise none
     */
    private void record(Draft draft, SortedMap<Integer, LastStart> starts, List<Integer> running, long ticket) {
        boolean announced = !running.isEmpty();
        if (!announced && !catalog.hasNamedRestore()) {
            return;
        }
        if (!starts.keySet().containsAll(shardsWithReplicas())
                || !starts.values().stream().allMatch(start -> start.note().isKnownTo(catalog))) {
            throw new BraidException(
                    ErrorCode.UNAVAILABLE, "The catalog is getting back records that it had lost.", 100);
        }
        List<Long> kept = new ArrayList<>();
        List<Long> recordedAt = new ArrayList<>();
        List<Integer> noticedIn = new ArrayList<>();
        for (int shard = 0; shard <= starts.lastKey(); shard++) {
            LastStart start = starts.get(shard);
            if (start == null) {
                kept.add(Recovery.SPARED);
                noticedIn.add(0);
                recordedAt.add(Stamps.NONE);
                continue;
            }
            LogMarks.Restore restore = start.restore();
            long stamp = Recovery.SPARED;
            int termId = 0;
            if (restore != null && !catalog.hasRecorded(shard, restore.id())) {
                stamp = restore.after();
                termId = restore.id();
            } else if (announced && !catalog.wasRestoredAfter(start.coldStartAfter(), shard)) {
                stamp = start.shared();
                draft.noteLoss();
            }
            kept.add(stamp);
            noticedIn.add(termId);
            recordedAt.add(stamp == Recovery.SPARED ? Stamps.NONE : start.closed());
        }
        boolean wentBack = kept.stream().anyMatch(stamp -> stamp != Recovery.SPARED);
        Schema.Branch branch = announced ? catalog.branch().next() : catalog.branch();
        if (catalog.hasNamedRestore()) {
            draft.put(Schema.BRANCH, "", branch.named(catalog.historyName(), List.of()));
        } else if (wentBack) {
            String name = "restore-%016x".formatted(context.loop().random().nextLong());
            draft.put(Schema.BRANCH, "", branch.named(name, running));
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
                            .amid(
                                    catalog.shardMap(),
                                    shard -> !(starts.containsKey(shard)
                                            && starts.get(shard).hasInherited())),
                    catalog.recoveries().size());
        }
    }

    private boolean isRecorded(long ticket) {
        return catalog.all(Schema.RECOVERY, "").stream().anyMatch(forced -> forced.ticket() == ticket);
    }
}
