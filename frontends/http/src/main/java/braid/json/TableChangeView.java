package braid.json;

import static braid.protocol.Arguments.require;

import braid.client.Admin;
import braid.client.BraidClient;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A table after a change of what it keeps.
 *
 * @param applied false if nothing was changed, because a retention that keeps less was not forced
 * @param removes null unless the retention keeps less
 */
public record TableChangeView(
        @JsonUnwrapped TableView table,
        boolean applied,
        @Nullable RemovalView removes) {
    /** What a user has asked for; see {@link TableView#setKeep}. */
    public record Asked(
            String table,
            RetentionChoice retention,
            @Nullable String keep,
            boolean complete,
            boolean force) {}

    public static CompletableFuture<TableChangeView> run(BraidClient client, Admin admin, Asked asked) {
        require(
                asked.keep != null || !asked.retention.isEmpty(),
                "Give a retention, a retention size, or what to keep.");
        require(
                asked.keep != null || !asked.complete,
                "To declare a table complete, say again that it keeps 'latest'.");
        if (asked.retention.isEmpty()) {
            return setKeep(admin, asked).thenCompose(done -> look(client, asked, true, null));
        }
        return admin.previewRetention(asked.table, asked.retention.millis(), asked.retention.bytes())
                .thenCompose(change -> admin.groupsExpiredBy(change).thenCompose(groups -> {
                    RemovalView removes = change.shortens()
                            ? new RemovalView(change.changes(), change.uncountedShards(), groups)
                            : null;
                    // Latest values are kept first, or the shorter retention could remove some.
                    return change.shortens() && !asked.force
                            ? look(client, asked, false, removes)
                            : setKeep(admin, asked)
                                    .thenCompose(kept -> admin.changeRetention(change))
                                    .thenCompose(done -> look(client, asked, true, removes));
                }));
    }

    private static CompletableFuture<Void> setKeep(Admin admin, Asked asked) {
        return asked.keep == null
                ? CompletableFuture.completedFuture(null)
                : TableView.setKeep(admin, asked.table, asked.keep, asked.complete, asked.force);
    }

    private static CompletableFuture<TableChangeView> look(
            BraidClient client, Asked asked, boolean applied, @Nullable RemovalView removes) {
        return client.describe(asked.table)
                .thenCompose(own -> TableView.of(client.admin(), own))
                .thenApply(table -> new TableChangeView(table, applied, removes));
    }
}
