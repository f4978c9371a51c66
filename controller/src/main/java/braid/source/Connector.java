package braid.source;

import braid.protocol.SourceProtocol.SourceProgress;
import braid.protocol.SourceProtocol.SourceSpec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What talks to databases for a node. It is called on the loop and never blocks. Its futures complete on any thread. */
public interface Connector {
    /** Fails with a {@code BraidException} that says what has to change before this can be added as a source. */
    CompletableFuture<Void> checkNew(SourceSpec spec);

    /** Fails unless this node can log in to the database. */
    CompletableFuture<Void> reach(SourceSpec spec);

    /** Fails if anybody reads the source's slot, or if this node cannot find out. */
    CompletableFuture<Void> requireUnread(SourceSpec spec);

    /**
     * Begins to do what the source's record wishes, and tries until it is stopped.
     *
     * @param afterLoss whether the cluster has been restored or recovered by force since the source's beginning
     * @param claim must succeed before each try. It takes a token's hash, and fails unless the record is still the
     *     catalog's. Any thread may call it.
     */
    Run start(Source source, boolean afterLoss, Function<String, CompletableFuture<?>> claim);

    /** One node's work on one revision of a source. */
    interface Run {
        SourceProgress progress();

        /** Completes once the request would survive a crash. */
        CompletableFuture<Void> backfill(List<String> tables);

        void stop();
    }
}
