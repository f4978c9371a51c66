package braid.simulation;

import braid.client.Admin;
import braid.protocol.AdminProtocol.Recovered;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Forces a recovery as an operator does who accepts whatever the preview shows. */
public final class ForcedRecovery {
    private ForcedRecovery() {}

    public static CompletableFuture<List<Recovered>> ofAll(Admin admin) {
        return admin.previewRecovery().thenCompose(admin::recover);
    }

    public static CompletableFuture<Recovered> ofShard(Admin admin, int shard) {
        return admin.previewRecovery(shard).thenCompose(admin::recover);
    }
}
