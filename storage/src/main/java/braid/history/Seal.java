package braid.history;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One step of a history on its way to the disk: a window, the end of a file, both, or neither.
 *
 * @param journaled completes once the journal has saved the pieces that have an address
 * @param nowMillis this node's clock when the step was taken
 */
record Seal(
        Manifest before,
        List<WindowEncoder.Logged> pieces,
        CompletableFuture<Void> journaled,
        Manifest after,
        long nowMillis,
        CompletableFuture<Manifest> done) {
    boolean endsFile() {
        return after.openStart() != before.openStart();
    }

    Loans loans() {
        return pieces.stream().map(WindowEncoder.Logged::loans).reduce(Loans.NONE, Loans::plus);
    }

    boolean needsDisk() {
        return !pieces.isEmpty() || endsFile();
    }

    /** Runs on the writer's worker. May be repeated after a failure. */
    StoredFile write(int shard, HistoryWriter writer) throws IOException {
        long start = before.openStart();
        int windows = before.openWindows();
        if (!pieces.isEmpty()) {
            if (windows == 0) {
                writer.write(
                        start,
                        0,
                        Part.of(HistoryFile.encodeHeader(new HistoryFile.Header(
                                shard, start, before.endPositions().encode()))));
            }
            writer.write(start, ++windows, WindowEncoder.encode(shard, before.through(), pieces));
            StoredFile file = writer.sync(start, windows == 1);
            if (!endsFile()) {
                return file;
            }
        }
        return writer.end(start, windows, nowMillis);
    }
}
