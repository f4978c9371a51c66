package braid.source;

import braid.catalog.OwedRows;
import braid.protocol.SourceProtocol.SourceProgress;
import braid.protocol.SourceProtocol.SourceSpec;
import braid.wire.Bytes;
import braid.wire.Since;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What talks to databases for a node. It is called on the loop and never blocks. Its futures complete on any thread. */
public interface Connector {
    /** Fails with a {@code BraidException} that says what has to change before this can be added as a source. */
    CompletableFuture<Void> checkNew(SourceSpec spec);

    /** The same for a source that has its slot already, and must not leave it behind. */
    CompletableFuture<Void> checkSettings(SourceSpec spec, SourceSpec before);

    /** Fails unless this node can log in to the database. */
    CompletableFuture<Void> reach(SourceSpec spec);

    /** Fails if anybody reads the source's slot, or if this node cannot find out. */
    CompletableFuture<Void> requireUnread(SourceSpec spec);

    /**
     * Begins to do what the source's record wishes, and tries until it is stopped.
     *
     * @param afterLoss whether the cluster has been restored or recovered by force since the source's beginning
     */
    Run start(Source source, boolean afterLoss, Registry registry);

    /** A run's way to the catalog. Any thread may call it. A request fails unless the source's record is still the catalog's. */
    interface Registry {
        /** Makes a token good. It must succeed before each try. */
        CompletableFuture<?> claim(String tokenHash);

        /** Does nothing while some node may be of release 0.7.0. */
        CompletableFuture<?> note(TableNotes notes);

        /** Returns the rows that the source owes, as far as this node has heard. */
        List<OwedRows> owed();

        /** Tells whether a debt stands, and no other source may yet find that row. */
        CompletableFuture<Boolean> owesAlone(OwedRows row);
    }

    /**
     * News of a source's tables.
     *
     * @param progress the ids of those that get its progress records
     * @param unfilled the ids of those whose first copy is about to begin
     * @param delivered an erased row among these is owed by no other source either
     * @param missing the erased rows that its database lacks. The last source goes on owing such a row, until it has deleted it.
     * @param excluded the ids of those that it follows no longer
     * @param followed the ids of those that it has rows in, as from release 0.7.0
     */
    @Since(9)
    record TableNotes(
            List<Integer> progress,
            List<Integer> unfilled,
            List<OwedRows> delivered,
            List<OwedRows> missing,
            List<Integer> excluded,
            List<Integer> followed) {
        public static TableNotes ofStart(int progress, List<Integer> followed) {
            return new TableNotes(List.of(progress), List.of(), List.of(), List.of(), List.of(), followed);
        }

        public static TableNotes ofUnfilled(int table) {
            return new TableNotes(List.of(), List.of(table), List.of(), List.of(), List.of(), List.of());
        }

        public static TableNotes ofPaid(List<OwedRows> delivered, List<OwedRows> missing) {
            return new TableNotes(List.of(), List.of(), delivered, missing, List.of(), List.of());
        }

        public static TableNotes ofExcluded(int table) {
            return new TableNotes(List.of(), List.of(), List.of(), List.of(), List.of(table), List.of());
        }
    }

    /** One node's work on one revision of a source. */
    interface Run {
        SourceProgress progress();

        /** Completes once the request would survive a crash. */
        CompletableFuture<Void> backfill(List<String> tables);

        /** Returns the keys that it may have given the row which a key names, in a table of Braid's. {@code BUSY} while it is starting. */
        List<Bytes> spellingsOf(String table, Bytes key, boolean isSourced);

        void stop();
    }
}
