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

    /** Writes seals of one file, with one sync for all. Runs on the writer's worker, and may be repeated after a failure. */
    static StoredFile write(List<Seal> seals, int shard, HistoryWriter writer) throws IOException {
        Manifest first = seals.get(0).before;
        long start = first.openStart();
        int windows = first.openWindows();
        if (windows == 0) {
            writer.write(start, 0, Part.of(HistoryFile.encodeHeader(new HistoryFile.Header(shard, first))));
        }
        for (Seal seal : seals) {
            if (!seal.pieces.isEmpty()) {
                writer.write(start, ++windows, WindowEncoder.encode(shard, seal.before.through(), seal.pieces));
            }
        }
        Seal last = seals.get(seals.size() - 1);
        if (windows > first.openWindows()) {
            StoredFile file = writer.sync(start, first.openWindows() == 0);
            if (!last.endsFile()) {
                return file;
            }
        }
        return writer.end(start, windows, last.nowMillis);
    }
}
