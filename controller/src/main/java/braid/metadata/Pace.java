package braid.metadata;

import braid.catalog.Catalog;
import braid.host.Loop;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Spaces out work that costs every node something, so that it takes the same share of a core at any size. */
public final class Pace {
    private static final long MICROS_A_NODE = 1_000;

    private final Loop loop;
    private final Catalog catalog;
    private @Nullable CompletableFuture<Void> next;
    private long nextAtMicros = Long.MIN_VALUE / 2;

    public Pace(Loop loop, Catalog catalog) {
        this.loop = loop;
        this.catalog = catalog;
    }

    /** Returns the next turn, which is the same for all who ask until it comes. After a quiet time it comes at once. */
    public CompletableFuture<Void> nextTurn() {
        if (next == null) {
            CompletableFuture<Void> turn = new CompletableFuture<>();
            loop.schedule(Math.max(0, nextAtMicros - loop.nowMicros()), () -> {
                next = null;
                nextAtMicros = loop.nowMicros() + MICROS_A_NODE * catalog.nodes();
                turn.complete(null);
            });
            next = turn;
        }
        return next;
    }
}
