package braid.client;

import braid.model.Header;
import braid.model.Limits;
import braid.protocol.NamedWriterProtocol.DropWriter;
import braid.protocol.NamedWriterProtocol.ListWriters;
import braid.protocol.NamedWriterProtocol.WriterInfo;
import braid.protocol.NamedWriterProtocol.WriterList;
import braid.wire.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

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

    /**
     * Saves one change that is too large for a plain writer, under a name that lasts for that change alone: the table's, cut to leave room
     * for a suffix. The name is dropped first too, since the mark of an interrupted attempt would pass this change for saved.
     */
    public CompletableFuture<Void> writeAlone(
            String table, String suffix, Bytes key, @Nullable Bytes value, List<Header> headers) {
        String name = table.substring(0, Math.min(table.length(), Limits.NAME_CHARS - suffix.length())) + suffix;
        return drop(name)
                .thenCompose(dropped -> client.openNamedWriter(name))
                .thenCompose(writer -> {
                    writer.write(table, key, value, headers, Bytes.utf8("1"));
                    return writer.flush().whenComplete((saved, error) -> writer.close());
                })
                .thenCompose(saved -> drop(name));
    }

    /** Ends a name's writer, and forgets its checkpoint and its positions. Needs the right to write the name. */
    public CompletableFuture<Void> drop(String name) {
        return client.claim(name, false)
                .thenCompose(found -> client.call(new DropWriter(name, found.epoch())))
                .thenAccept(done -> {});
    }
}
