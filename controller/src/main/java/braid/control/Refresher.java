package braid.control;

import braid.catalog.Catalog;
import braid.catalog.CatalogCopy;
import braid.host.Loop;
import braid.link.Futures;
import braid.metadata.CatalogSync;
import braid.metadata.ControlProtocol.Refresh;
import braid.metadata.Editor;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.shard.Shard;
import braid.shard.Shards;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Brings this node's copy up to the present on demand. Requests climb the {@link braid.metadata.CatalogTree}, and merge at each step. */
final class Refresher {
    private static final long REFRESH_MICROS = 1_000_000;
    private static final long RETRY_MICROS = 25_000;

    private final NodeContext context;
    private final Shards shards;
    private final CatalogCopy catalog;
    private final CatalogSync spreader;
    private final Editor editor;
    private boolean refreshing;
    private @Nullable CompletableFuture<Void> nextRefresh;

    Refresher(NodeContext context, Shards shards, CatalogCopy catalog, CatalogSync spreader, Editor editor) {
        this.context = context;
        this.shards = shards;
        this.catalog = catalog;
        this.spreader = spreader;
        this.editor = editor;
    }

    void start() {
        context.dispatcher().serve(Refresh.class, (link, request) -> {
            if (spreader.isOvertakenBy(link, request.edition())) {
                throw Editor.noLeader(catalog);
            }
            if (request.ofLeader()) {
                shards.led(Catalog.SHARD);
            }
            return refresh().thenApply(fresh -> spreader.confirmedAfter(request.edition()));
        });
        catalog.refreshBy(this::refresh);
    }

    /** A request under way may have been answered already, so those who ask meanwhile share the next. */
    private CompletableFuture<Void> refresh() {
        if (nextRefresh == null) {
            CompletableFuture<Void> next = new CompletableFuture<>();
            Loop.Timer limit =
                    context.loop().schedule(REFRESH_MICROS, () -> next.completeExceptionally(Editor.noLeader(catalog)));
            var unused = next.whenComplete((fresh, refusal) -> {
                limit.cancel();
                if (nextRefresh == next) {
                    nextRefresh = null;
                }
                context.loop().execute(this::startRefresh);
            });
            nextRefresh = next;
            context.loop().execute(this::startRefresh);
        }
        return nextRefresh.copy();
    }

    private void startRefresh() {
        CompletableFuture<Void> result = nextRefresh;
        if (result != null && !refreshing) {
            nextRefresh = null;
            refreshing = true;
            var unused = result.whenComplete((fresh, refusal) -> refreshing = false);
            attemptRefresh(result);
        }
    }

    private void attemptRefresh(CompletableFuture<Void> result) {
        if (!result.isDone()) {
            Futures.whenDone(context.loop(), askAbove(), fresh -> result.complete(null), refusal -> {
                if (refusal.code() == ErrorCode.CONFLICT && !spreader.isCurrent()) {
                    context.loop().fail(refusal);
                } else {
                    long pause = Math.max(RETRY_MICROS, refusal.retryAfterMillis() * 1000L);
                    context.loop().schedule(pause, () -> attemptRefresh(result));
                }
            });
        }
    }

    private CompletableFuture<?> askAbove() {
        Shard own = shards.get(Catalog.SHARD);
        if (own != null && own.replica().isLeader()) {
            return editor.confirm(own);
        }
        OptionalInt parent = spreader.parent();
        if (parent.isPresent()) {
            return spreader.fetch(parent.getAsInt(), new Refresh(catalog.edition(), false));
        }
        return context.leaders()
                .callOnceByAnyWay(new Refresh(catalog.edition(), true))
                .thenAccept(spreader::absorb);
    }
}
