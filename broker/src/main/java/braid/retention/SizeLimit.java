package braid.retention;

import braid.history.History;
import braid.history.StoredFile;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;

/**
 * Chooses the files that must go for a node to stay within its size: again and again, the oldest file of the shard
 * that holds most. No clock has a say, and a busy shard cannot push out a quiet one's history.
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
        long[] bytes = shards.stream()
                .mapToLong(shard -> shard.openFileBytes
                        + shard.endedFiles.stream().mapToLong(StoredFile::bytes).sum())
                .toArray();
        long total = Arrays.stream(bytes).sum();
        int[] dropped = new int[bytes.length];
        long[] through = new long[bytes.length];
        boolean choseUnsaved = false;
        while (total > limitBytes) {
            int largest = 0;
            for (int i = 1; i < bytes.length; i++) {
                largest = bytes[i] > bytes[largest] ? i : largest;
            }
            if (dropped[largest] == shards.get(largest).endedFiles.size()) {
                break; // The rest is in its open file, which is about to be ended.
            }
            StoredFile file = shards.get(largest).endedFiles.get(dropped[largest]++);
            boolean isUnsaved = file.end() > shards.get(largest).savedThrough;
            if (!(isUnsaved && choseUnsaved)) {
                through[largest] = Math.max(through[largest], file.end());
            }
            choseUnsaved |= isUnsaved;
            bytes[largest] -= file.bytes();
            total -= file.bytes();
        }
        return through;
    }
}
