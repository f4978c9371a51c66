package braid.compaction;

import braid.latest.Horizon;
import braid.latest.ValueFile;
import java.util.List;

/** Says which of a table's files in a shard are to become one. They are always the newest so many. */
final class MergePolicy {
    /** A file other than the oldest is rewritten once those after it are this many times its size. */
    private static final int GROWTH = 3;

    /** The same beside another merge, where it only has to keep the files from growing to hundreds. */
    private static final int GROWTH_BESIDE = 7;

    private MergePolicy() {}

    /** Keeps the files few, and their size below twice that of the oldest. */
    static List<ValueFile> bySize(List<ValueFile> files) {
        return bySize(files, 1, GROWTH);
    }

    private static List<ValueFile> bySize(List<ValueFile> files, int growthOfFirst, int growth) {
        long later = files.stream().mapToLong(ValueFile::bytes).sum();
        for (int i = 0; i < files.size(); i++) {
            later -= files.get(i).bytes();
            if (later >= (i == 0 ? growthOfFirst : growth) * files.get(i).bytes()) {
                return files.subList(i, files.size());
            }
        }
        return List.of();
    }

    /** Chooses among the files that follow those of a merge which is under way. */
    static List<ValueFile> after(List<ValueFile> merging, List<ValueFile> files) {
        int last = merging.isEmpty() ? -1 : files.indexOf(merging.get(merging.size() - 1));
        return last < 0 ? List.of() : bySize(files.subList(last + 1, files.size()), GROWTH_BESIDE, GROWTH_BESIDE);
    }

    /**
     * Returns whether all files must be rewritten, because retention has passed a change that may have replaced or deleted a value, or a
     * row has expired. Any row of a later file may replace one. That rewrite takes in all that is flushed, so it comes once in a retention.
     */
    static boolean isErasureDue(List<ValueFile> files, long trimmedThrough, Horizon horizon) {
        return files.stream().anyMatch(file -> file.firstDelete() <= trimmedThrough || horizon.hasPassedSomeOf(file))
                || files.stream().skip(1).anyMatch(file -> file.firstStamp() <= trimmedThrough);
    }
}
