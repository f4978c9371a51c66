package braid.recovery.forced;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import braid.catalog.AdoptedVersion;
import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.catalog.Edition;
import braid.catalog.LossMargin;
import braid.catalog.RangeMove;
import braid.catalog.Schema;
import braid.catalog.Schema.Forced;
import braid.catalog.Schema.Holding;
import braid.catalog.Schema.Takeover;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.link.LinkProtocol.Hello;
import braid.metadata.CatalogSync;
import braid.metadata.Census;
import braid.metadata.ControlProtocol.Report;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.metadata.NewestCensus;
import braid.metadata.Surveyor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Words;
import braid.peer.NodeContext;
import braid.protocol.AdminProtocol.FindSilentNodes;
import braid.protocol.AdminProtocol.PlanRecovery;
import braid.protocol.AdminProtocol.Recover;
import braid.protocol.AdminProtocol.Recovered;
import braid.protocol.AdminProtocol.Recoveries;
import braid.protocol.AdminProtocol.SilentNode;
import braid.protocol.AdminProtocol.SilentNodes;
import braid.recovery.RecoveryProtocol.Outcome;
import braid.recovery.RecoveryProtocol.RecordRecoveries;
import braid.recovery.RecoveryProtocol.ResumeCatalog;
import braid.recovery.RecoveryProtocol.TakeOverCatalog;
import braid.recovery.RecoveryProtocol.TakenOver;
import braid.recovery.Succession;
import braid.recovery.salvage.ReplicaDisposer;
import braid.shard.Shards;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The operator's override for shards that have lost their majority. The node that is asked makes a plan, which the client
 * sends back to have it carried out. It is {@linkplain PlanCheck checked} then, and never made anew.
 *
 * <p>The {@linkplain CatalogRecovery catalog comes first}. One change of it then records all other recoveries, so that
 * readers are told, and each {@link Survivor} takes its shards over.
 */
public final class ShardRecovery {
    private static final long WAIT_MICROS = 5_000_000;

    private final NodeContext context;
    private final Shards shards;
    private final CatalogCopy catalog;
    private final Editor editor;
    private final NewestCensus newest;
    private final CatalogSync spreader;
    private final RecoveryBroadcaster herald;

    public ShardRecovery(
            NodeContext context,
            Shards shards,
            CatalogCopy catalog,
            Editor editor,
            Surveyor surveyor,
            CatalogSync spreader) {
        this.context = context;
        this.shards = shards;
        this.catalog = catalog;
        this.editor = editor;
        this.newest = new NewestCensus(context.self(), catalog, surveyor, spreader);
        this.spreader = spreader;
        this.herald = new RecoveryBroadcaster(context.peers(), context.dispatcher(), context.self(), catalog, spreader);
    }

    public void start(ReplicaDisposer disposer) {
        context.dispatcher()
                .serve(
                        PlanRecovery.class,
                        (link, asked) ->
                                patiently(() -> survey().thenApply(census -> plan(asked, census, link.remote()))));
        context.dispatcher()
                .serve(Recover.class, (link, asked) -> survey().thenCompose(census -> carryOut(asked.plan(), census)));
        context.dispatcher()
                .serve(FindSilentNodes.class, (link, asked) -> newest.take().thenApply(this::silentIn));
        shards.serve(RecordRecoveries.class, (shard, request) -> editor.edit(draft -> record(draft, request.steps())));
        shards.serve(TakenOver.class, (shard, request) -> editor.edit(draft -> finish(draft, request.outcomes())));
        herald.start();
        new CatalogRecovery(context, shards, catalog, editor, disposer).start();
        new Survivor(context.loop(), context.leaders(), context.self(), shards, catalog).start();
        new LostRecoveries(context.loop(), context.leaders(), shards, catalog).start(editor);
        new LostMoves(context, catalog).start(shards, editor);
    }

    private CompletableFuture<Census> survey() {
        return catalog.refresh().exceptionally(behind -> null).thenCompose(fresh -> newest.take());
    }

    private SilentNodes silentIn(Census census) {
        Set<String> reached = census.reports().stream().map(Report::address).collect(toSet());
        return new SilentNodes(
                catalog.cluster(),
                catalog.members().stream()
                        .map(Schema.Member::node)
                        .filter(node -> !census.isUp(node))
                        .map(node -> new SilentNode(node, requireNonNull(catalog.addressOf(node))))
                        .filter(node -> !reached.contains(node.address()))
                        .toList());
    }

    private Recoveries plan(PlanRecovery asked, Census census, @Nullable Hello asker) {
        RecoveryPlanner planner = new RecoveryPlanner(catalog, census);
        List<Recovered> steps = asked.shards().isEmpty()
                ? planner.planAll(context.self())
                : asked.shards().stream()
                        .map(shard -> planner.plan(shard, context.self()))
                        .toList();
        boolean hasVersion9 = asker != null && Math.min(asker.version(), AdoptedVersion.in(catalog)) >= 9;
        return new Recoveries(steps.stream()
                .map(step -> hasVersion9 && planner.lacksFiles(step) ? step.lackingFiles() : step)
                .toList());
    }

    /** Leaves out the shards that have come back by themselves. */
    private CompletableFuture<Recoveries> carryOut(List<Recovered> plan, Census census) {
        PlanCheck check = new PlanCheck(catalog, census);
        Recovered interrupted = check.interrupted(plan).orElse(null);
        if (interrupted != null) {
            return context.peers()
                    .call(interrupted.survivor(), new ResumeCatalog(interrupted.silent()))
                    .thenCompose(told -> CompletableFuture.failedFuture(unsaved(List.of(interrupted))));
        }
        List<Recovered> due = check.due(plan);
        return takeOverCatalog(due)
                .thenCompose(led -> patiently(() -> record(due)))
                .thenCompose(recorded -> patiently(catalog::refresh))
                .thenCompose(fresh -> herald.tellAll(census))
                .thenCompose(told -> patiently(() -> catalog.refresh().thenRun(() -> requireFinished(plan))))
                .thenApply(done -> new Recoveries(check.applied(plan)));
    }

    private CompletableFuture<?> takeOverCatalog(List<Recovered> due) {
        for (Recovered step : due) {
            if (step.shard() == Catalog.SHARD) {
                return context.peers()
                        .call(step.survivor(), new TakeOverCatalog(step, catalog.factsAfter(Edition.NONE)))
                        .thenCompose(forced ->
                                patiently(() -> fetchFrom(step.survivor()).thenRun(() -> {
                                    if (!isRecorded(step)) {
                                        throw unsaved(List.of(step));
                                    }
                                })));
            }
        }
        return completedFuture(null);
    }

    private CompletableFuture<Done> record(List<Recovered> due) {
        List<Recovered> steps = due.stream().filter(step -> !isRecorded(step)).toList();
        return steps.isEmpty() ? completedFuture(new Done()) : context.leaders().callOnce(new RecordRecoveries(steps));
    }

    /** A successor that has not begun has nothing to lose. */
    private Catalog.Recovery recoveryBy(Recovered step, long shift) {
        Catalog.Recovery recovery = Catalog.Recovery.of(step.shard(), step.stamp(), shift, context.loop());
        boolean hasServed = step.shard() != Catalog.SHARD
                && (step.shard() < catalog.foundingShards() || !hasNotBegun(step.shard()));
        return step.lastTerm() == 0 && hasServed
                ? recovery.beganEmptyAt(catalog.edition().version())
                : recovery;
    }

    private void record(Draft draft, List<Recovered> steps) {
        int number = catalog.recoveries().size();
        long shift = Catalog.Recovery.newShift(catalog, context.loop());
        List<LossMargin> margins = LossMargin.exceededBy(
                steps.stream()
                        .filter(step -> !isRecorded(step))
                        .map(step -> recoveryBy(step, shift))
                        .toList(),
                catalog,
                context.config().tuning().moves().areOn());
        for (Recovered step : steps) {
            if (!isRecorded(step)) {
                int shard = step.shard();
                draft.put(
                        new Forced(0, recoveryBy(step, shift), step.survivor(), step.missing(), 0)
                                .amid(catalog.shardMap(), this::hasNotBegun)
                                .measuredAgainst(number == catalog.recoveries().size() ? margins : List.of(), catalog),
                        number++);
                draft.put(Holding.at(shard, step.voters()));
                draft.put(
                        Schema.TAKEOVER,
                        shard,
                        new Takeover(
                                shard,
                                step.survivor(),
                                step.lastTerm(),
                                step.lastStamp(),
                                step.voters(),
                                step.missing()));
            }
        }
    }

    /** Takes a shard that is not in the map. A catalog that has gone back may only have lost it. */
    private boolean hasNotBegun(int shard) {
        return shard < catalog.foundingShards()
                || catalog.all(RangeMove.UNDER_WAY, "").stream()
                        .anyMatch(move -> move.successor(shard) != null && move.history() == catalog.history());
    }

    private void finish(Draft draft, List<Outcome> outcomes) {
        for (Outcome outcome : outcomes) {
            Takeover over = outcome.takeover();
            if (over.equals(catalog.get(Schema.TAKEOVER, over.shard()))) {
                draft.remove(Schema.TAKEOVER, over.shard());
                draft.put(
                        Succession.KIND,
                        over.shard(),
                        Succession.of(catalog, over.shard()).then(outcome.term(), over, catalog));
            }
        }
    }

    private void requireFinished(List<Recovered> plan) {
        List<Recovered> unfinished = plan.stream()
                .filter(step -> isRecorded(step) && catalog.get(Schema.TAKEOVER, step.shard()) != null)
                .toList();
        if (!unfinished.isEmpty()) {
            throw unsaved(unfinished);
        }
    }

    private static BraidException unsaved(List<Recovered> steps) {
        return new BraidException(
                ErrorCode.UNAVAILABLE,
                "The recovery of %s has begun, and ends once node %d is up and has saved it. If that node has restarted, repeat the command."
                        .formatted(
                                Words.shards(
                                        steps.stream().map(Recovered::shard).toList()),
                                steps.get(0).survivor()),
                20);
    }

    private boolean isRecorded(Recovered step) {
        return catalog.wasRecoveredSince(step.recoveries(), step.shard());
    }

    private <T> CompletableFuture<T> patiently(Supplier<CompletableFuture<T>> attempt) {
        return Futures.retrying(context.loop(), WAIT_MICROS, attempt);
    }

    private CompletableFuture<Void> fetchFrom(int node) {
        return spreader.fetchFrom(node).thenRun(() -> {});
    }
}
