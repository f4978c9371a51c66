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
    /** What a user has asked for. What is null stays as it is. */
    public record Asked(
            String table,
            RetentionChoice retention,
            @Nullable Partitioner partitioner,
            @Nullable Keep keep,
            boolean complete,
            boolean force) {}

    public static CompletableFuture<TableChangeView> run(BraidClient client, Admin admin, Asked asked) {
        Arguments.require(
                asked.partitioner != null || asked.keep != null || !asked.retention.isEmpty(),
                "Give a retention, a retention size, what to keep or a partitioner.");
        Arguments.require(
                !asked.complete || asked.keep == Keep.LATEST,
                "Only a table that keeps its latest values can be declared complete.");
        Arguments.require(
                asked.keep != Keep.CHANGES || asked.force,
                "That would delete for good all values of table '%s' that are past retention. Force it if you are sure.",
                asked.table);
        CompletableFuture<@Nullable RetentionChange> previewed = asked.retention.isEmpty()
                ? completedFuture(null)
                : admin.previewRetention(asked.table, asked.retention.millis(), asked.retention.bytes())
                        .thenApply(change -> change);
        return previewed.thenCompose(change -> change == null || !change.shortens()
                ? apply(client, admin, asked, change, null)
                : RemovalView.of(admin, change.changes(), change.uncountedShards(), admin.groupsExpiredBy(change))
                        .thenCompose(removes -> asked.force
                                ? apply(client, admin, asked, change, removes)
                                : look(client.describe(asked.table), admin, false, removes)));
    }

    /** The retention comes last, so that history stays if another part is refused, and no value goes before it is kept. */
    private static CompletableFuture<TableChangeView> apply(
            BraidClient client,
            Admin admin,
            Asked asked,
            @Nullable RetentionChange change,
            @Nullable RemovalView removes) {
        CompletableFuture<Feed> own = asked.partitioner == null
                ? client.describe(asked.table)
                : admin.setPartitioner(asked.table, asked.partitioner);
        Keep keep = asked.keep;
        if (keep != null) {
            own = own.thenCompose(
                    feed -> keep.applyTo(admin, asked.table, asked.complete).thenApply(done -> feed));
        }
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
