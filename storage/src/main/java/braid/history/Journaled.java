package braid.history;

import braid.journal.RecordAddress;
import braid.model.Piece;
import java.util.concurrent.CompletableFuture;

/** Where the journal holds the pieces of a window that is being sealed. Asked at once, on the loop. */
public interface Journaled {
    Journaled NOWHERE = new Journaled() {
        @Override
        public long addressOf(Piece piece) {
            return RecordAddress.NOT_KEPT;
        }

        @Override
        public CompletableFuture<Void> whenSaved() {
            return CompletableFuture.completedFuture(null);
        }
    };

    /** Returns where a piece's body lies in a kept segment that has not been released, or {@link RecordAddress#NOT_KEPT}. */
    long addressOf(Piece piece);

    /** Completes once the bodies at those addresses are durable. */
    CompletableFuture<Void> whenSaved();
}
