import braid.host.real.RealHost;
import braid.journal.Journal;
import braid.wire.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Times commits of the journal on real files, one after another, from the append until the loop hears of the sync. Arguments: an
 * empty folder, the bytes of a commit, and how many.
 */
public final class Commits {
    private static final int SEGMENT_BYTES = 4 << 20;
    private static final int WARM_UP = 500;

    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private final Bytes record;
    private final long[] micros;
    private Journal journal;

    private Commits(int bytes, int count) {
        byte[] content = new byte[bytes];
        RandomGenerator.getDefault().nextBytes(content);
        record = Bytes.of(content);
        micros = new long[WARM_UP + count];
    }

    public static void main(String[] args) {
        Commits run = new Commits(Integer.parseInt(args[1]), Integer.parseInt(args[2]));
        try (RealHost host = RealHost.start("commits", Path.of(args[0]), run.done::completeExceptionally)) {
            host.loop().execute(() -> run.start(host));
            run.done.join();
        }
        long[] sorted = Arrays.stream(run.micros).skip(WARM_UP).sorted().toArray();
        System.out.printf(
                "p10 %d p50 %d p99 %d µs%n",
                sorted[sorted.length / 10], sorted[sorted.length / 2], sorted[sorted.length * 99 / 100]);
    }

    private void start(RealHost host) {
        try {
            journal = Journal.open(host, SEGMENT_BYTES, (found, place) -> {});
            commit(0);
        } catch (IOException failure) {
            done.completeExceptionally(failure);
        }
    }

    private void commit(int index) {
        if (index == micros.length) {
            done.complete(null);
            return;
        }
        journal.releaseBefore(journal.releaseWanted());
        long began = System.nanoTime();
        journal.append(List.of(record));
        journal.sync().thenRun(() -> {
            micros[index] = (System.nanoTime() - began) / 1000;
            commit(index + 1);
        });
        journal.hurry();
    }
}
