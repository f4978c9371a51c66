import braid.history.Archive;
import braid.host.real.RealHost;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.Run;
import braid.partition.PartitionLogs;
import braid.partition.Storage;
import braid.wire.Bytes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Braid's storage on a real loop and disk. */
final class Machine implements AutoCloseable {
    final RealHost host;
    Storage storage;

    Machine(Path folder) {
        host = RealHost.start("experiment", folder, failure -> {
            failure.printStackTrace();
            System.exit(1);
        });
        storage = new Storage(host, Archive.MAX_WINDOWS_PER_FILE);
    }

    <T> T await(Supplier<CompletableFuture<T>> work) {
        return CompletableFuture.supplyAsync(work, host.loop()).thenCompose(result -> result).join();
    }

    PartitionLogs open(int shard, Bytes state) {
        return await(() -> CompletableFuture.completedFuture(storage.open(shard, state)));
    }

    Bytes write(PartitionLogs logs, List<Run> window) {
        return await(() -> {
            window.forEach(run -> logs.append(run.stamp(), run.partition(), run.count(), run.changes()));
            return logs.seal(logs.lastStamp(), false);
        }).encode();
    }

    /** Reads to the end, and returns the number of changes. */
    static CompletableFuture<Long> drain(PartitionLogs logs, PartitionSet set, Position at, int maxBytes, long changes) {
        if (at.stamp() >= logs.lastStamp()) {
            return CompletableFuture.completedFuture(changes);
        }
        return logs.read(set, at, logs.lastStamp(), maxBytes).thenCompose(slice -> {
            long more = slice.runs().stream().mapToLong(Run::count).sum();
            return drain(logs, set, Position.endOf(slice.through()), maxBytes, changes + more);
        });
    }

    /** Has the kernel drop a folder's files from the page cache. */
    static void evict(Path folder) throws Exception {
        try (var files = Files.list(folder)) {
            for (Path file : files.toList()) {
                new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0", "status=none").inheritIO().start().waitFor();
            }
        }
    }

    @Override
    public void close() {
        host.close();
    }
}
