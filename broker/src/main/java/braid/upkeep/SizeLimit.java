package braid.upkeep;

import braid.history.History;
import braid.history.StoredFile;
import java.util.Arrays;
import java.util.List;

/**
 * Chooses the files that must go for a node to stay within its size: again and again, the oldest file of the shard
 * that holds most. No clock has a say, and a busy shard cannot push out a quiet one's history.
 */
final class SizeLimit {
    /** One shard's retained files. */
    record Retained(List<StoredFile> endedFiles, long openFileBytes) {
        static Retained of(History history) {
            return new Retained(history.endedFiles(), history.openFileBytes());
        }
    }

    private SizeLimit() {}

    /** Returns, for each shard, the end of the last file to drop, or 0. */
    static long[] excessThrough(List<Retained> shards, long limitBytes) {
        long[] bytes = shards.stream()
                .mapToLong(shard -> shard.openFileBytes
                        + shard.endedFiles.stream().mapToLong(StoredFile::bytes).sum())
                .toArray();
        long total = Arrays.stream(bytes).sum();
        int[] dropped = new int[bytes.length];
        long[] through = new long[bytes.length];
        while (total > limitBytes) {
            int largest = 0;
            for (int i = 1; i < bytes.length; i++) {
                largest = bytes[i] > bytes[largest] ? i : largest;
            }
            if (dropped[largest] == shards.get(largest).endedFiles.size()) {
                break; // The rest is in its open file, which is about to be ended.
            }
            StoredFile file = shards.get(largest).endedFiles.get(dropped[largest]++);
            through[largest] = Math.max(through[largest], file.end());
            bytes[largest] -= file.bytes();
            total -= file.bytes();
        }
        return through;
    }
}
