package braid.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.host.Disk;
import braid.host.NumbersFile;
import braid.link.Futures;
import braid.peer.NodeContext;
import braid.raft.Eras;
import braid.shard.ShardProtocol.ReadClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * By how much this node's clock was behind the survivor's when it met a recovery that had left it out. Its changes may be that
 * much later than their stamps say. The figure is saved, or setting the clock right would make them pass for given up.
 */
final class ClockLag {
    /** Holds the lag and its {@link #term}. */
    static final NumbersFile FILE = new NumbersFile("clock-lag", 2);

    /** A recovery's time is known only to the second. */
    private static final long LEAST_MILLIS = 1_000;

    private final NodeContext context;
    private long millis;

    /** The highest term of the recoveries that were met with that lag. */
    private long term;

    private CompletableFuture<?> saved = completedFuture(null);

    ClockLag(NodeContext context) {
        this.context = context;
    }

    /** A damaged file, such as the empty one that a full disk leaves, stands for any lag at any recovery. Blocks. */
    void start() {
        Disk disk = context.host().disk();
        long[] numbers = FILE.read(disk);
        try {
            if (numbers != null) {
                millis = numbers[0];
                term = numbers[1];
            } else if (disk.list(FILE.name()).contains(FILE.name())) {
                millis = Long.MAX_VALUE;
                term = Long.MAX_VALUE;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Forgets the lag, once the replicas that it was kept for are gone. */
    CompletableFuture<?> forget() {
        if (millis == 0) {
            return completedFuture(null);
        }
        millis = 0;
        term = 0;
        return context.host().worker("catalog").submit(() -> {
            FILE.delete(context.host().disk());
            return true;
        });
    }

    /** Returns the lag with which the recovery that began a term's era was met. */
    long millisAt(long recoveryTerm) {
        return Eras.of(recoveryTerm) <= Eras.of(term) ? millis : 0;
    }

    /** Reads the clocks of some nodes, and fails unless all answer. A slow answer makes the lag seem less, never more. */
    CompletableFuture<?> measure(List<Integer> nodes, long recoveryTerm) {
        return Futures.all(nodes.stream()
                        .map(node -> context.peers()
                                .call(node, new ReadClock())
                                .thenApply(read ->
                                        (read.wallMicros() - context.loop().wallMicros()) / 1000))
                        .toList())
                .thenCompose(lags -> note(lags.stream().reduce(0L, Math::max), recoveryTerm));
    }

    private CompletableFuture<?> note(long lagMillis, long recoveryTerm) {
        if (lagMillis >= LEAST_MILLIS && lagMillis > millisAt(recoveryTerm)) {
            millis = Math.max(millis, lagMillis);
            term = Math.max(term, recoveryTerm);
            long[] numbers = {millis, term};
            saved = context.host()
                    .worker("catalog")
                    .submit(() -> FILE.write(context.host().disk(), true, numbers));
        }
        return saved;
    }
}
