package braid.json;

import braid.client.Admin;
import java.util.concurrent.CompletableFuture;

/** The drop of a table, or with {@code applied} false its preview. */
public record TableDropView(String table, boolean applied, RemovalView removes) {
    public static CompletableFuture<TableDropView> run(Admin admin, String table, boolean force) {
        return admin.previewDropTable(table)
                .thenCompose(drop -> RemovalView.of(
                                admin, drop.changes(), drop.uncountedShards(), admin.groupsStoppedBy(drop))
                        .thenCompose(
                                removes -> (force ? admin.dropTable(drop) : CompletableFuture.completedFuture(null))
                                        .thenApply(done -> new TableDropView(table, force, removes))));
    }
}
