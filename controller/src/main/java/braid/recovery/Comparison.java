package braid.recovery;

import braid.host.Disk;
import braid.host.NumbersFile;
import braid.raft.Eras;
import java.io.IOException;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * How much the cluster has of a replica that a forced recovery left out. A node that stops for such replicas saves all its
 * comparisons in one file. That tells {@code braid node salvage} where the missing changes begin, and bounds the operator's {@link Consent}.
 *
 * @param term of the era that the shard was in
 * @param keptThrough the cluster lacks the replica's changes after this stamp
 */
record Comparison(int shard, long term, long keptThrough) {
    /** The cluster lacks nothing. */
    static final long ALL = Long.MAX_VALUE;

    private static final String FILE = "left-out";
    private static final int FIELDS = 3;

    boolean isLacking() {
        return keptThrough != ALL;
    }

    /** Returns whether a later comparison finds no other changes lacking. After a further recovery, the replica may be a new one. */
    boolean includes(Comparison later) {
        return Eras.of(term) == Eras.of(later.term) && keptThrough <= later.keptThrough;
    }

    /** Returns the saved ones by shard: none if the file is missing or damaged. Blocks. */
    static Map<Integer, Comparison> load(Disk disk) {
        long[] numbers;
        try (Disk.File file = disk.open(FILE)) {
            numbers = new NumbersFile(FILE, (int) (file.size() / Long.BYTES)).read(disk);
        } catch (IOException missing) {
            return Map.of();
        }
        Map<Integer, Comparison> byShard = new TreeMap<>();
        for (int at = 0; numbers != null && at + FIELDS <= numbers.length; at += FIELDS) {
            byShard.put((int) numbers[at], new Comparison((int) numbers[at], numbers[at + 1], numbers[at + 2]));
        }
        return byShard;
    }

    /** Replaces the saved ones. Returns false if there was no room. Blocks. */
    static boolean save(Disk disk, Collection<Comparison> all) throws IOException {
        long[] numbers = all.stream()
                .flatMapToLong(each -> LongStream.of(each.shard, each.term, each.keptThrough))
                .toArray();
        NumbersFile file = new NumbersFile(FILE, numbers.length);
        file.delete(disk);
        return all.isEmpty() || file.write(disk, true, numbers);
    }
}
