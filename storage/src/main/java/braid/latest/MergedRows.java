package braid.latest;

import java.util.Arrays;
import java.util.List;

/** The rows of several sources that follow each other in time: each partition's of the oldest, then of the next. */
final class MergedRows {
    private final Rows[] all;
    private int source;

    /** Starts on the first row after a place. There must be a source. */
    MergedRows(List<Rows.Source> sources, long partition, long sequence) {
        all = sources.stream().map(each -> each.after(partition, sequence)).toArray(Rows[]::new);
        chooseSource();
    }

    Rows row() {
        return all[source];
    }

    /** Returns the number of the present row's source. */
    int source() {
        return source;
    }

    void next() {
        Rows row = all[source];
        long partition = row.partition;
        row.next();
        if (row.partition != partition) {
            chooseSource();
        }
    }

    long heldBytes() {
        return Arrays.stream(all).mapToLong(Rows::heldBytes).sum();
    }

    private void chooseSource() {
        source = 0;
        for (int i = 1; i < all.length; i++) {
            source = all[i].partition < all[source].partition ? i : source;
        }
    }
}
