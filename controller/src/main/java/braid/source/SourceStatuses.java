package braid.source;

import braid.catalog.Catalog;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.protocol.SourceProtocol.BackfillSource;
import braid.protocol.SourceProtocol.ListSources;
import braid.protocol.SourceProtocol.ShowSource;
import braid.protocol.SourceProtocol.SourceList;
import braid.protocol.SourceProtocol.SourceProgress;
import braid.protocol.SourceProtocol.SourceState;
import braid.protocol.SourceProtocol.SourceStatus;
import braid.source.SourceNodeProtocol.AskRun;
import braid.source.SourceNodeProtocol.BackfillRun;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** On any node: asks the sources' nodes how they are doing. While the catalog is down, it goes by this node's copy. */
public final class SourceStatuses {
    private static final long PATIENCE_MICROS = 1_000_000;

    private final NodeContext context;
    private final Catalog catalog;

    public SourceStatuses(NodeContext context) {
        this.context = context;
        this.catalog = context.catalog();
    }

    /** Starts to answer clients. */
    public void serve() {
        context.dispatcher()
                .serve(ListSources.class, (link, list) -> afresh(this::all).thenApply(SourceList::new));
        context.dispatcher().serve(ShowSource.class, (link, show) -> afresh(() -> show(show)));
        context.dispatcher()
                .serve(
                        BackfillSource.class,
                        (link, backfill) -> afresh(() -> context.peers()
                                .call(
                                        Source.named(backfill.name(), catalog).node(),
                                        new BackfillRun(backfill.name(), backfill.tables()))));
    }

    /** Leaves out the tables that are live. */
    public CompletableFuture<List<SourceStatus>> all() {
        return Futures.all(Source.allIn(catalog).stream()
                .map(source -> statusOf(source, false))
                .toList());
    }

    /** Returns a sentence for each source that is stopped, paused or far behind. */
    public CompletableFuture<List<String>> late() {
        return all().thenApply(sources -> sources.stream()
                .flatMap(source -> whyLate(source.spec().name(), source.progress()).stream())
                .toList());
    }

    static Optional<String> whyLate(String name, SourceProgress progress) {
        String source = "Source '" + name + "' ";
        if (progress.isStopped()) {
            return Optional.of(source + "has stopped. " + progress.problem());
        } else if (progress.state() == SourceState.PAUSED) {
            return Optional.of(source + "is paused.");
        } else if (progress.isFarBehind()) {
            return Optional.of(source + "is " + progress.lagMillis() / 1000 + " s behind its database.");
        }
        return Optional.empty();
    }

    CompletableFuture<SourceProgress> progressOf(Source source, boolean withLiveTables) {
        return Futures.within(
                context.loop(),
                PATIENCE_MICROS,
                context.peers().call(source.node(), new AskRun(source.name(), source.revision(), withLiveTables)),
                SourceProgress.of(SourceState.UNREACHABLE, "Node " + source.node() + " does not answer."));
    }

    private CompletableFuture<SourceStatus> statusOf(Source source, boolean withLiveTables) {
        return progressOf(source, withLiveTables)
                .thenApply(progress -> new SourceStatus(
                        source.spec(), source.identity(), source.node(), source.wish() == Source.Wish.DROP, progress));
    }

    private CompletableFuture<SourceStatus> show(ShowSource show) {
        return statusOf(Source.named(show.name(), catalog), true).thenApply(status -> {
            SourceState state = status.progress().state();
            if (show.settled() && (state == SourceState.STARTING || state == SourceState.UNREACHABLE)) {
                throw new BraidException(ErrorCode.BUSY, "Source '" + show.name() + "' is starting.", 100);
            }
            return status;
        });
    }

    private <T> CompletableFuture<T> afresh(Supplier<CompletableFuture<T>> question) {
        return catalog.refresh().handle((fresh, behind) -> question).thenCompose(Supplier::get);
    }
}
