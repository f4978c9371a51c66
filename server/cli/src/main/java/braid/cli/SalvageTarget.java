package braid.cli;

import braid.client.BraidClient;
import braid.model.BraidException;
import braid.model.ErasedKey;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.KeyDigest;
import braid.protocol.ErasureProtocol.ListErasures;
import braid.protocol.SourceProtocol.SourceStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Asks what else a salvage must heed, besides the changes that its table has. */
record SalvageTarget(BraidClient client, Feed table) {
    /** A repair cannot delete a row that the table lacks, so a line that is saved after it could stay for good. */
    void requireNoSource() {
        // If the token may not ask, the lines themselves still say that a named writer may send them again.
        for (SourceStatus source :
                noneIf(ErrorCode.FORBIDDEN, client.admin().sources().list())) {
            String name = source.spec().name();
            if (table.name().startsWith(source.spec().tableNamed("")) && mayWrite(name)) {
                throw new BraidException(
                        ErrorCode.CONFLICT,
                        ("Source '%s' writes this table, and a salvage could bring back rows that its database has deleted. Nothing was"
                                        + " saved. Run 'braid source repair %1$s', or if the database is gone, drop the source first.")
                                .formatted(name));
            }
        }
    }

    /** Returns, for each key that has been erased, the stamp up to which. An erasure saves no change, so no read shows it. */
    Map<KeyDigest, Long> erasures() {
        return noneIf(
                        ErrorCode.UNSUPPORTED_VERSION,
                        client.call(new ListErasures(table.id())).thenApply(found -> found.keys()))
                .stream()
                .collect(Collectors.toMap(ErasedKey::digest, ErasedKey::through, Math::max));
    }

    /** Sources can share the start of their tables' names, and one that has stopped may list no table. */
    private boolean mayWrite(String source) {
        var tables =
                client.await(client.admin().sources().show(source)).progress().tables();
        return tables.isEmpty() || tables.stream().anyMatch(each -> each.into().equals(table.name()));
    }

    private <T> List<T> noneIf(ErrorCode code, CompletableFuture<List<T>> answer) {
        try {
            return client.await(answer);
        } catch (BraidException refusal) {
            if (refusal.code() != code) {
                throw refusal;
            }
            return List.of();
        }
    }
}
