package braid.client;

import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Table;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A table as a writer has looked it up. It can be dropped, and a restore or a forced recovery can lose it and give its id to another, so batches
 * carry its identity too. Any thread may read that and the table; the rest belongs to the loop.
 */
final class Destination {
    final Table table;
    final long identity;

    private final Supplier<CompletableFuture<Feed>> lookUp;
    private final Consumer<Destination> onLost;
    private @Nullable BraidException loss;
    private boolean checking;

    /** Throws unless the feed is a table's own. */
    Destination(Feed feed, Supplier<CompletableFuture<Feed>> lookUp, Consumer<Destination> onLost) {
        if (!feed.isTable()) {
            throw new BraidException(
                    ErrorCode.INVALID_ARGUMENT,
                    "'%s' is a feed, which can only be read. Write to one of its tables: %s."
                            .formatted(
                                    feed.name(),
                                    String.join(
                                            ", ",
                                            feed.tables().stream()
                                                    .map(Table::name)
                                                    .toList())));
        }
        this.table = feed.tables().get(0);
        this.identity = feed.identity();
        this.lookUp = lookUp;
        this.onLost = onLost;
    }

    /** Returns why writes that were placed in this table fail, or null unless it is known to be lost. */
    @Nullable
    BraidException loss() {
        return loss;
    }

    /** Asks whether the name still stands for this table. A shard that refuses it may only be behind. */
    void check() {
        if (checking || loss != null) {
            return;
        }
        checking = true;
        var unused = lookUp.get()
                .whenComplete((found, error) -> onChecked(
                        found != null ? found.identity() != identity : Futures.isRefusal(error, ErrorCode.NOT_FOUND)));
    }

    private void onChecked(boolean lost) {
        checking = false;
        if (lost) {
            loss = new BraidException(
                    ErrorCode.NOT_FOUND,
                    "The table '%s' that this writer knew was dropped, or lost in a restore or a forced recovery. Later writes look the name up again."
                            .formatted(table.name()));
            onLost.accept(this);
        }
    }
}
