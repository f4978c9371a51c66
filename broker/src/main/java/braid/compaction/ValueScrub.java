package braid.compaction;

import braid.host.Loop;
import braid.latest.ValueFile;
import braid.link.Futures;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reads through a node's files of latest values again and again, so that damage is found while another replica can mend it. */
final class ValueScrub {
    private static final long FIRST_PASS_MICROS = 30_000_000;
    private static final long PASSES_APART_MICROS = 600_000_000;

    /** A pass takes at most about this many rounds, which is six hours. */
    private static final long ROUNDS_A_PASS = 21_600;

    private static final long LEAST_BYTES_A_ROUND = 1 << 20;

    /** What a read counts for at least, so that thousands of small files take their time too. */
    private static final int LEAST_BYTES_A_READ = 8 << 10;

    private final Loop loop;

    private final ValueCopier copier;
    private final Supplier<List<ValueFile>> listed;
    private final ArrayDeque<ValueFile> left = new ArrayDeque<>();
    private long offset;
    private long bytesARound;
    private long nextPassAt;
    private boolean reading;

    ValueScrub(Loop loop, ValueCopier copier, Supplier<List<ValueFile>> listed) {
        this.loop = loop;

        this.copier = copier;
        this.listed = listed;
        this.nextPassAt = loop.nowMicros() + FIRST_PASS_MICROS;
    }

    void round() {
        if (left.isEmpty() && loop.nowMicros() >= nextPassAt) {
            nextPassAt = loop.nowMicros() + PASSES_APART_MICROS;
            left.addAll(listed.get());
            bytesARound = Math.max(
                    LEAST_BYTES_A_ROUND,
                    left.stream().mapToLong(ValueFile::bytes).sum() / ROUNDS_A_PASS);
        }
        if (!reading && !left.isEmpty()) {
            reading = true;
            Futures.whenDone(
                    loop,
                    Steps.repeat(
                            loop,
                            0L,
                            read -> read >= bytesARound || left.isEmpty(),
                            read -> checkMore().thenApply(more -> read + more)),
                    read -> reading = false,
                    loop::fail);
        }
    }

    private CompletableFuture<Integer> checkMore() {
        ValueFile file = left.element();
        return copier.readHere(file, offset).thenApply(sound -> {
            offset += sound.length();

            if (sound.length() == 0 || offset == file.bytes()) {
                left.remove();
                offset = 0;
            }
            return Math.max(LEAST_BYTES_A_READ, sound.length());
        });
    }
}
