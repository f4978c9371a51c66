package braid.source;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.AdoptedVersion;
import braid.catalog.Catalog;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.link.LinkProtocol.Hello;
import braid.link.Request;
import braid.link.Versions;
import braid.metadata.Draft;
import braid.metadata.Editor;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Token;
import braid.peer.NodeContext;
import braid.protocol.SourceProtocol.AddSource;
import braid.protocol.SourceProtocol.DropSource;
import braid.protocol.SourceProtocol.ReplaceSettings;
import braid.protocol.SourceProtocol.SourceProgress;
import braid.protocol.SourceProtocol.SourceSpec;
import braid.protocol.SourceProtocol.SourceState;
import braid.protocol.SourceProtocol.SteerSource;
import braid.protocol.SourceProtocol.Steering;
import braid.shard.session.WriterNames;
import braid.source.Source.Beginning;
import braid.source.Source.Wish;
import braid.source.SourceNodeProtocol.CheckNewSource;
import braid.source.SourceNodeProtocol.CheckSettings;
import braid.source.SourceNodeProtocol.ClaimSource;
import braid.source.SourceNodeProtocol.RequireUnreadSlot;
import braid.wire.NeededVersion;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** On the catalog's leader: adds, changes, pauses, resumes, repairs and drops sources. */
public final class SourceEditor {
    static final int MOST_SOURCES = 64;

    /** A database must accept one node and another to fail over to. So many are tried for that. */
    private static final int NODES_CHECKED = 3;

    private static final long FORGET_MICROS = 2_000_000;

    private final NodeContext context;
    private final Catalog catalog;
    private final Editor editor;
    private final SourceStatuses statuses;
    private final SourcePlacer placer;
    private final WriterNames names;
    private final SourceRuns runs;

    public SourceEditor(NodeContext context, Editor editor, WriterNames names, SourceRuns runs) {
        this.names = names;
        this.runs = runs;
        this.context = context;
        this.catalog = context.catalog();
        this.editor = editor;
        this.statuses = new SourceStatuses(context);
        this.placer = new SourcePlacer(context.loop(), context.catalog(), context.peers(), editor, statuses);
    }

    public void start() {
        editor.serve(AddSource.class, this::add);
        editor.serve(ReplaceSettings.class, this::replace);
        editor.serve(SteerSource.class, this::steer);
        editor.serve(DropSource.class, this::drop);
        editor.serve(ClaimSource.class, claim -> editor.edit(draft -> claim(draft, claim)));
        statuses.serve();
        placer.start();
        names.reserveBy(this::refusalOfWriter);
    }

    /** Without security a source of release 0.7.0 shows no token, and so looks like any client of that release. */
    private @Nullable BraidException refusalOfWriter(Hello client, String name) {
        boolean mayBeAnOldSource =
                client.token().isEmpty() && Math.max(client.version(), AdoptedVersion.in(catalog)) == Versions.FIRST;
        return mayBeAnOldSource ? null : Source.refusalOfWriter(name, () -> Token.hashOf(client.token()), catalog);
    }

    /** A repeat may find the slot that its first attempt has led to, so the check's verdict counts only for a new name. */
    private CompletableFuture<Done> add(AddSource add) {
        SourceSpec spec = add.spec();
        spec.validate();
        CompletableFuture<Integer> checked = catalog.get(Source.KIND, spec.name()) == null
                ? findNodeBy(new CheckNewSource(spec))
                        .thenCompose(node -> requireFreeName(spec).thenApply(free -> node))
                : Futures.refused(ErrorCode.BUSY, "The name '" + spec.name() + "' is just being given up.");
        return checked.handle((node, refusal) -> spec)
                .thenCompose(
                        ended -> editor.order(subject(spec.name()), add.ticket(), draft -> add(draft, add, checked)));
    }

    private void add(Draft draft, AddSource add, CompletableFuture<Integer> checkedNode) {
        String name = add.spec().name();
        Source existing = catalog.get(Source.KIND, name);
        if (existing != null && existing.identity() != add.ticket()) {
            throw new BraidException(
                    ErrorCode.ALREADY_EXISTS,
                    "There is already a source named '" + name + "'. To give it these settings, add --replace.");
        } else if (existing != null) {
            return;
        } else if (Source.allIn(catalog).size() >= MOST_SOURCES) {
            throw new BraidException(ErrorCode.TOO_LARGE, "A cluster has at most " + MOST_SOURCES + " sources.");
        }
        Beginning beginning = Beginning.now(add.ticket(), catalog);
        draft.put(
                Source.KIND,
                name,
                new Source(add.spec(), add.ticket(), beginning, Wish.RUN, checkedNode.join(), draw(), ""));
    }

    private CompletableFuture<Done> replace(ReplaceSettings replace) {
        SourceSpec spec = replace.spec();
        spec.validate();
        return catalog.refresh()
                .thenApply(fresh -> replaceable(spec))
                .thenCompose(found -> findNodeBy(new CheckSettings(spec, found.spec())))
                .thenCompose(node -> editor.order(subject(spec.name()), replace.ticket(), draft -> {
                    Source source = replaceable(spec);
                    if (!source.spec().equals(spec)) {
                        draft.put(Source.KIND, spec.name(), source.revised(spec, node, draw()));
                    }
                }));
    }

    private Source replaceable(SourceSpec spec) {
        Source source = Source.named(spec.name(), catalog);
        requireNoDrop(source);
        if (!source.spec().into().equals(spec.into())) {
            throw new BraidException(
                    ErrorCode.CONFLICT,
                    "Source '%s' writes into '%s', and that cannot change. Say --into %2$s, or add a second source."
                            .formatted(spec.name(), source.spec().into()));
        }
        return source;
    }

    private static void requireNoDrop(Source source) {
        if (source.wish() == Wish.DROP) {
            throw new BraidException(ErrorCode.CONFLICT, "Source '" + source.name() + "' is being dropped.");
        }
    }

    private CompletableFuture<Void> requireFreeName(SourceSpec spec) {
        return names.isInUse(spec.writerName()).thenAccept(isInUse -> {
            if (isInUse) {
                throw new BraidException(
                        ErrorCode.ALREADY_EXISTS,
                        ("The source would write as '%1$s', and there is a named writer of that name. Choose another name or --into."
                                        + " If an earlier source has left it, drop it with DELETE /v1/writers/%1$s.")
                                .formatted(spec.writerName()));
            }
        });
    }

    private CompletableFuture<Integer> findNodeBy(Request<Done> check) {
        List<Integer> nodes = placer.candidates().limit(NODES_CHECKED).toList();
        if (nodes.isEmpty()) {
            return Futures.refused(ErrorCode.UNAVAILABLE, "No node can take a source now. See 'braid cluster status'.");
        }
        List<CompletableFuture<Integer>> checks = nodes.stream()
                .map(node -> context.peers().call(node, check).thenApply(done -> node))
                .toList();
        return Futures.all(checks).handle((all, refusal) -> checks).thenCompose(SourceEditor::firstOfEnough);
    }

    private static CompletableFuture<Integer> firstOfEnough(List<CompletableFuture<Integer>> checks) {
        boolean enough = checks.stream()
                        .filter(check -> !check.isCompletedExceptionally())
                        .count()
                >= Math.min(2, checks.size());
        return checks.stream()
                .filter(check -> check.isCompletedExceptionally() != enough)
                .findFirst()
                .orElseThrow();
    }

    private CompletableFuture<Done> steer(SteerSource steer) {
        CompletableFuture<?> allowed = steer.steering() == Steering.REPAIR
                ? catalog.refresh().thenCompose(fresh -> requireNeedOfRepair(steer))
                : completedFuture(null);
        return allowed.thenCompose(
                yes -> editor.order(subject(steer.name()), steer.ticket(), draft -> steer(draft, steer)));
    }

    /** A repair gives up the changes that wait in the slot, so a source that can still send them gets none. */
    private CompletableFuture<?> requireNeedOfRepair(SteerSource repair) {
        Source source = Source.named(repair.name(), catalog);
        if (source.beginning().ticket() == repair.ticket()) {
            return completedFuture(null);
        }
        return statuses.progressOf(source, false)
                .thenAccept(progress -> {
                    if (progress.state() == SourceState.STARTING || progress.state() == SourceState.UNREACHABLE) {
                        throw new BraidException(ErrorCode.BUSY, "Source '" + source.name() + "' is starting.", 100);
                    } else if (progress.state() != SourceState.NEEDS_REPAIR) {
                        throw new BraidException(
                                ErrorCode.CONFLICT,
                                "Source '%s' has not asked for a repair. To copy tables again, use 'braid source backfill'."
                                        .formatted(source.name()));
                    }
                })
                .thenCompose(needed -> requireNoOtherReader(source));
    }

    /**
     * After a loss a source reads no slot, so a reader is another cluster's: this one may be a rehearsed restore. The request itself
     * is refused, since a run that kept trying would take the slot when that reader next connects.
     */
    private CompletableFuture<?> requireNoOtherReader(Source source) {
        if (!source.beginning().precedesLossIn(catalog) || source.wish() == Wish.DROP) {
            return completedFuture(null);
        }
        RequireUnreadSlot check = new RequireUnreadSlot(source.spec());
        return AdoptedVersion.in(catalog) < NeededVersion.of(check)
                ? runs.answer(check)
                : context.peers().call(source.node(), check);
    }

    private void steer(Draft draft, SteerSource steer) {
        Source source = Source.named(steer.name(), catalog);
        requireNoDrop(source);
        boolean begins =
                steer.steering() == Steering.REPAIR && source.beginning().ticket() != steer.ticket();
        revise(
                draft,
                source,
                begins ? Beginning.now(steer.ticket(), catalog) : source.beginning(),
                steer.steering() == Steering.PAUSE ? Wish.PAUSE : Wish.RUN);
    }

    private CompletableFuture<Done> drop(DropSource drop) {
        return catalog.refresh().thenCompose(fresh -> {
            Source source = catalog.get(Source.KIND, drop.name());
            if (source == null || source.identity() != drop.identity()) {
                return decideDrop(drop);
            }
            return drop.leaveSlot()
                    ? decideDrop(drop).thenCompose(done -> tryToForgetName(source))
                    : requireNoOtherReader(source).thenCompose(unread -> decideDrop(drop));
        });
    }

    /** No run is left to do it. If it fails, the next add says how to. */
    private CompletableFuture<Done> tryToForgetName(Source dropped) {
        return Futures.retrying(
                        context.loop(),
                        FORGET_MICROS,
                        () -> names.forget(dropped.spec().writerName(), draw()))
                .exceptionally(failure -> new Done());
    }

    private CompletableFuture<Done> decideDrop(DropSource drop) {
        return editor.decide(draft -> {
                    Source source = catalog.get(Source.KIND, drop.name());
                    if (source == null || source.identity() != drop.identity()) {
                        return List.<Source>of();
                    }
                    editor.orders().close(draft, subject(source.name()));
                    if (drop.leaveSlot()) {
                        SourceTables.removeSource(draft, catalog, source);
                        return List.<Source>of();
                    }
                    return List.of(revise(draft, source, source.beginning(), Wish.DROP));
                })
                .thenCompose(left -> left.isEmpty()
                        ? completedFuture(new Done())
                        : statuses.progressOf(left.get(0), false).thenCompose(SourceEditor::notDroppedYet));
    }

    private static CompletableFuture<Done> notDroppedYet(SourceProgress progress) {
        return CompletableFuture.failedFuture(
                progress.state() == SourceState.FAILING
                        ? new BraidException(
                                ErrorCode.CONFLICT,
                                "The source has stopped, and will be dropped once its slot can be removed: "
                                        + progress.problem() + " To leave the slot in the database, add --leave-slot.")
                        : new BraidException(ErrorCode.BUSY, "The source's slot is being removed.", 200));
    }

    private Source revise(Draft draft, Source source, Beginning beginning, Wish wish) {
        if (beginning.equals(source.beginning()) && wish == source.wish()) {
            return source;
        }
        Source revised = source.revised(beginning, wish, source.node(), draw());
        draft.put(Source.KIND, source.name(), revised);
        return revised;
    }

    private void claim(Draft draft, ClaimSource claim) {
        Source source = Source.named(claim.name(), catalog);
        if (source.revision() != claim.revision()) {
            throw new BraidException(ErrorCode.FENCED, "The source has been changed or moved.");
        } else if (!source.tokenHash().equals(claim.tokenHash())) {
            draft.put(Source.KIND, source.name(), source.claimedWith(claim.tokenHash()));
        }
    }

    private long draw() {
        return context.loop().random().nextLong();
    }

    private static String subject(String name) {
        return "source '" + name + "'";
    }
}
