package braid.json;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.client.Admin;
import braid.client.BraidClient;
import braid.model.Feed;
import braid.model.Partitioner;
import braid.protocol.Arguments;
import braid.protocol.TableProtocol.RetentionChange;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A table after a change of its settings.
 *
 * @param applied false if nothing was changed, because a retention that keeps less was not forced
 * @param removes null unless the retention keeps less
 */
public record TableChangeView(
        @JsonUnwrapped TableView table,
        boolean applied,
        @Nullable RemovalView removes) {
    /** What a user has asked for. A null partitioner stays as it is. */
    public record Asked(
            String table,
            RetentionChoice retention,
            @Nullable Partitioner partitioner,
            boolean force) {}

    public static CompletableFuture<TableChangeView> run(BraidClient client, Admin admin, Asked asked) {
        Arguments.require(
                asked.partitioner != null || !asked.retention.isEmpty(),
                "Give a retention, a retention size or a partitioner.");
        CompletableFuture<@Nullable RetentionChange> previewed = asked.retention.isEmpty()
                ? completedFuture(null)
                : admin.previewRetention(asked.table, asked.retention.millis(), asked.retention.bytes())
                        .thenApply(change -> change);
        return previewed.thenCompose(change -> change == null || !change.shortens()
                ? apply(client, admin, asked, change, null)
                : admin.groupsExpiredBy(change).thenCompose(groups -> {
                    RemovalView removes = new RemovalView(change.changes(), change.uncountedShards(), groups);
                    return asked.force
                            ? apply(client, admin, asked, change, removes)
                            : look(client.describe(asked.table), admin, false, removes);
                }));
    }

    /** The partitioner comes first, so that history stays if it is refused. */
    private static CompletableFuture<TableChangeView> apply(
            BraidClient client,
            Admin admin,
            Asked asked,
            @Nullable RetentionChange change,
            @Nullable RemovalView removes) {
        CompletableFuture<Feed> own = asked.partitioner == null
                ? client.describe(asked.table)
                : admin.setPartitioner(asked.table, asked.partitioner);
        return look(
                change == null
                        ? own
                        : own.thenCompose(feed -> admin.changeRetention(change).thenApply(done -> feed)),
                admin,
                true,
                removes);
    }

    private static CompletableFuture<TableChangeView> look(
            CompletableFuture<Feed> own, Admin admin, boolean applied, @Nullable RemovalView removes) {
        return own.thenCompose(feed -> TableView.lookUp(feed, admin))
                .thenApply(table -> new TableChangeView(table, applied, removes));
    }
}
