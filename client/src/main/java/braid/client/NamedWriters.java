package braid.client;

import braid.protocol.NamedWriterProtocol.DropWriter;
import braid.protocol.NamedWriterProtocol.ListWriters;
import braid.protocol.NamedWriterProtocol.WriterInfo;
import braid.protocol.NamedWriterProtocol.WriterList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Manages the names of {@linkplain NamedWriter named writers}. */
public final class NamedWriters {
    private final BraidClient client;

    NamedWriters(BraidClient client) {
        this.client = client;
    }

    /** Returns all names, in order. Needs a right on {@code *}. */
    public CompletableFuture<List<WriterInfo>> list() {
        return client.call(new ListWriters()).thenApply(WriterList::writers);
    }

    /** Ends a name's writer. The changes that were refused because a shard lost them after a move count as saved from then on. */
    public CompletableFuture<Void> acceptLoss(String name) {
        return client.claim(name, true).thenAccept(found -> {});
    }

    /** Ends a name's writer, and forgets its checkpoint and its positions. Needs the right to write the name. */
    public CompletableFuture<Void> drop(String name) {
        return client.claim(name, false)
                .thenCompose(found -> client.call(new DropWriter(name, found.epoch())))
                .thenAccept(done -> {});
    }
}
