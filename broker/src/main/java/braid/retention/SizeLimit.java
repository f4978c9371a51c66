package braid.retention;

import java.util.stream.IntStream;
import java.util.Comparator;
import braid.history.History;
import braid.history.StoredFile;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Chooses the files that must go for a node to stay within its size: again and again, the file that ends first.
 * A table is cut at one stamp in all shards, so any other would take older ones with it.
 *
 * <p>Of the files whose end is not saved yet, only one is chosen at a time. Their {@link UnsavedSizes} may be too low, and
 * become exact with the room that the first leaves.
 */
public final class SizeLimit {
    /** One shard's retained files. Those that end after {@code savedThrough} are not whole on the disk. */
    public record Retained(List<StoredFile> endedFiles, long openFileBytes, long savedThrough) {
        static Retained of(History history, LongUnaryOperator unsavedBytes) {
            return new Retained(
                    history.endedFiles(unsavedBytes),
                    unsavedBytes.applyAsLong(history.latest().openStart()),
                    history.durable().openStart());
        }
    }

    private SizeLimit() {}

    /** Returns, for each shard, the end of the last file to drop, or 0. */
    public static long[] excessThrough(List<Retained> shards, long limitBytes) {
        long total = shards.stream()
                .mapToLong(shard -> shard.openFileBytes
                        + shard.endedFiles.stream().mapToLong(StoredFile::bytes).sum())
                .sum();
        int[] dropped = new int[shards.size()];
        long[] through = new long[shards.size()];
        boolean choseUnsaved = false;
        while (total > limitBytes) {
            int oldest = IntStream.range(0, shards.size())
                    .filter(at -> dropped[at] < shards.get(at).endedFiles.size())
                    .boxed()
                    .min(Comparator.comparingLong(
                            at -> shards.get(at).endedFiles.get(dropped[at]).end()))
                    .orElse(-1);
            if (oldest < 0) {
                break; // The rest is in open files, which are about to be ended.
            }
            StoredFile file = shards.get(oldest).endedFiles.get(dropped[oldest]++);
            boolean isUnsaved = file.end() > shards.get(oldest).savedThrough;
            if (!(isUnsaved && choseUnsaved)) {
                through[oldest] = Math.max(through[oldest], file.end());
            }
            choseUnsaved |= isUnsaved;
            total -= file.bytes();
        }
        return through;
    }
}
