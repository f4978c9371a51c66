package braid.source;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.catalog.Catalog;
import braid.catalog.OwedRows;
import braid.catalog.SourcedTable;
import braid.link.Futures;
import braid.link.LinkProtocol.Done;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.peer.NodeContext;
import braid.protocol.SourceProtocol.SourceProgress;
import braid.protocol.SourceProtocol.SourceState;
import braid.source.SourceNodeProtocol.AskRun;
import braid.source.SourceNodeProtocol.BackfillRun;
import braid.source.SourceNodeProtocol.CheckNewSource;
import braid.source.SourceNodeProtocol.CheckSettings;
import braid.source.SourceNodeProtocol.ClaimSource;
import braid.source.SourceNodeProtocol.NoteTables;
import braid.source.SourceNodeProtocol.ReachDatabase;
import braid.source.SourceNodeProtocol.RequireUnreadSlot;
import braid.source.SourceNodeProtocol.SpellKey;
import braid.source.SourceNodeProtocol.Spellings;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** On every node: keeps one run going for each source that the catalog gives to this node. */
public final class SourceRuns {
    private static final long NOTE_MICROS = 30_000_000;

    private record Running(long revision, boolean afterLoss, Set<Integer> tables, Connector.Run run) {}

    private final NodeContext context;
    private final Map<String, Running> running = new TreeMap<>();
    private final Map<String, OwedRows> owed = new ConcurrentHashMap<>();
    private @Nullable Connector connector;

    public SourceRuns(NodeContext context) {
        this.context = context;
        Catalog catalog = context.catalog();
        catalog.all(OwedRows.KIND, "").forEach(rows -> owed.put(rows.name(), rows));
        catalog.onChange(OwedRows.KIND, name -> owed.compute(name, (same, before) -> catalog.get(OwedRows.KIND, name)));
        catalog.onChange(this::follow);
        context.dispatcher().serve(SpellKey.class, (link, ask) -> completedFuture(spell(ask)));
        context.dispatcher()
                .serve(CheckNewSource.class, (link, check) -> onLoop(connector().checkNew(check.spec())));
        context.dispatcher()
                .serve(ReachDatabase.class, (link, reach) -> onLoop(connector().reach(reach.spec())));
        context.dispatcher()
                .serve(
                        CheckSettings.class,
                        (link, check) -> onLoop(connector().checkSettings(check.spec(), check.before())));
        context.dispatcher().serve(RequireUnreadSlot.class, (link, check) -> answer(check));
        context.dispatcher().serve(AskRun.class, (link, ask) -> completedFuture(progressOf(ask)));
        context.dispatcher().serve(BackfillRun.class, (link, backfill) -> backfill(backfill));
    }

    /** Sets what runs this node's sources. */
    public void runWith(Connector only) {
        connector = only;
        follow();
    }

    CompletableFuture<Done> answer(RequireUnreadSlot check) {
        return onLoop(connector().requireUnread(check.spec()));
    }

    private void follow() {
        if (connector == null) {
            return;
        }
        Map<String, Running> former = new TreeMap<>(running);
        running.clear();
        for (Source source : Source.allIn(context.catalog())) {
            if (source.node() == context.self()) {
                boolean afterLoss = source.beginning().precedesLossIn(context.catalog());
                Set<Integer> tables = tablesOf(source);
                Running old = former.get(source.name());
                boolean goesOn = old != null
                        && old.revision == source.revision()
                        && old.afterLoss == afterLoss
                        && tables.containsAll(old.tables);
                Connector.Run run =
                        goesOn ? requireNonNull(former.remove(source.name())).run : start(source, afterLoss);
                running.put(source.name(), new Running(source.revision(), afterLoss, tables, run));
            }
        }
        former.values().forEach(ended -> ended.run.stop());
    }

    /** A run learns at its start which of these were dropped, and copies them again. */
    private Set<Integer> tablesOf(Source source) {
        return context.catalog().tables().values().stream()
                .filter(table -> table.name().startsWith(source.spec().tableNamed("")))
                .map(Feed::id)
                .collect(Collectors.toSet());
    }

    private Connector.Run start(Source source, boolean afterLoss) {
        return connector().start(source, afterLoss, new Connector.Registry() {
            @Override
            public CompletableFuture<?> claim(String tokenHash) {
                return completedFuture(new ClaimSource(source.name(), source.revision(), tokenHash))
                        .thenComposeAsync(context.leaders()::call, context.loop());
            }

            @Override
            public CompletableFuture<?> note(Connector.TableNotes notes) {
                return completedFuture(new NoteTables(source.name(), source.revision(), notes))
                        .thenComposeAsync(SourceRuns.this::send, context.loop());
            }

            @Override
            public List<OwedRows> owed() {
                return owed.values().stream()
                        .filter(rows -> rows.source().equals(source.name()))
                        .toList();
            }

            @Override
            public CompletableFuture<Boolean> owesAlone(OwedRows row) {
                return CompletableFuture.supplyAsync(
                        () -> SourcedTable.isMarked(row.table(), context.catalog())
                                && row.ofAllSources(context.catalog()).equals(List.of(row)),
                        context.loop());
            }
        });
    }

    private CompletableFuture<Done> send(NoteTables note) {
        return SourceTables.areNoted(context.catalog())
                ? Futures.retrying(
                        context.loop(), NOTE_MICROS, () -> context.leaders().call(note))
                : completedFuture(new Done());
    }

    private Spellings spell(SpellKey ask) {
        Running own = running.get(ask.name());
        if (own == null || own.revision != ask.revision()) {
            throw new BraidException(ErrorCode.BUSY, "Source '" + ask.name() + "' is starting.", 100);
        }
        return new Spellings(own.run.spellingsOf(ask.table(), ask.key(), ask.isSourced()));
    }

    private SourceProgress progressOf(AskRun ask) {
        Running own = running.get(ask.name());
        if (own == null || own.revision != ask.revision()) {
            return SourceProgress.of(SourceState.STARTING, "");
        }
        SourceProgress progress = own.run.progress();
        return ask.withLiveTables() ? progress : progress.withoutLiveTables();
    }

    private CompletableFuture<Done> backfill(BackfillRun backfill) {
        Running own = running.get(backfill.name());
        if (own == null) {
            throw new BraidException(ErrorCode.BUSY, "The source is moving to another node.", 100);
        }
        return onLoop(own.run.backfill(backfill.tables()));
    }

    private CompletableFuture<Done> onLoop(CompletableFuture<Void> work) {
        return work.thenApply(done -> new Done()).whenCompleteAsync((done, failure) -> {}, context.loop());
    }

    private Connector connector() {
        if (connector == null) {
            throw new BraidException(
                    ErrorCode.CONFLICT, "Node " + context.self() + " was started without a connector for databases.");
        }
        return connector;
    }
}
