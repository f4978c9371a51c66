package braid.client;

import braid.link.Futures;
import braid.model.ErrorCode;
import braid.protocol.SourceProtocol.AddSource;
import braid.protocol.SourceProtocol.BackfillSource;
import braid.protocol.SourceProtocol.DropSource;
import braid.protocol.SourceProtocol.ListSources;
import braid.protocol.SourceProtocol.ReplaceSettings;
import braid.protocol.SourceProtocol.ShowSource;
import braid.protocol.SourceProtocol.SourceList;
import braid.protocol.SourceProtocol.SourceSpec;
import braid.protocol.SourceProtocol.SourceStatus;
import braid.protocol.SourceProtocol.SteerSource;
import braid.protocol.SourceProtocol.Steering;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Manages the sources that capture databases. Looking needs a right on {@code *}, and all else the admin right there. A
 * change waits until the source has acted on it, or until the client's timeout, and returns the status then.
 */
public final class Sources {
    private final BraidClient client;
    private final Admin admin;

    Sources(BraidClient client, Admin admin) {
        this.client = client;
        this.admin = admin;
    }

    /** Fails with {@code CONFLICT}, and names each remedy, if the database is not ready. */
    public CompletableFuture<SourceStatus> add(SourceSpec spec) {
        return admin.once(ticket -> new AddSource(ticket, spec)).thenCompose(done -> settled(spec.name()));
    }

    /** Gives the source of that name all these settings, and loses no change. It checks as {@link #add} does, and keeps {@code into}. */
    public CompletableFuture<SourceStatus> replace(SourceSpec spec) {
        return admin.once(ticket -> new ReplaceSettings(ticket, spec)).thenCompose(done -> settled(spec.name()));
    }

    /** Leaves out the tables that are live. */
    public CompletableFuture<List<SourceStatus>> list() {
        return client.call(new ListSources()).thenApply(SourceList::sources);
    }

    public CompletableFuture<SourceStatus> show(String name) {
        return client.call(new ShowSource(name, false));
    }

    /** Pauses, resumes or repairs a source. A repair replaces the slot, copies each table, and sends the missed deletes. */
    public CompletableFuture<SourceStatus> steer(String name, Steering steering) {
        return admin.once(ticket -> new SteerSource(ticket, name, steering)).thenCompose(done -> settled(name));
    }

    /** Starts to copy some of the database's tables again, or with none named all. */
    public CompletableFuture<SourceStatus> backfill(String name, List<String> tables) {
        return client.call(new BackfillSource(name, tables)).thenCompose(done -> show(name));
    }

    /**
     * Ends a source, and removes its slot and its publication. Its tables in Braid stay.
     *
     * @param leaveSlot for a database that is gone. One that is not keeps its log until somebody drops the slot.
     */
    public CompletableFuture<Void> drop(SourceStatus shown, boolean leaveSlot) {
        return client.call(new DropSource(shown.spec().name(), shown.identity(), leaveSlot))
                .thenAccept(done -> {});
    }

    private CompletableFuture<SourceStatus> settled(String name) {
        return client.call(new ShowSource(name, true))
                .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.BUSY)
                        ? show(name)
                        : CompletableFuture.failedFuture(failure));
    }
}
