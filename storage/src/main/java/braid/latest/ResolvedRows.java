package braid.latest;

import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of several sources, each with the stamp at which another replaces it.
 *
 * <p>A key lives in one partition, so it reads one partition's keys ahead. Of a partition that is too large for the {@link
 * KeyTable} it takes a part at a time, and for each part goes through the partition's keys in the later sources.
 */
final class ResolvedRows {
    /** What was found out about some consecutive rows of a partition. */
    record Part(long[] sequences, long[] until) {
        long bytes() {
            return 2L * Long.BYTES * until.length;
        }
    }

    private final List<Rows.Source> sources;
    private final KeyTable table;
    private final long endPartition;
    private final MergedRows rows;

    /** Null if there is nothing to find out. */
    private @Nullable MergedRows ahead;

    private long[] until = new long[16];
    private int resolved;
    private int index;

    /** Starts on the first row after a place, and ends before a partition. */
    ResolvedRows(List<Rows.Source> sources, KeyTable table, long partition, long sequence, long endPartition) {
        this.sources = sources;
        this.table = table;
        this.endPartition = endPartition;
        this.rows = new MergedRows(sources, partition, sequence);
        this.ahead = sources.size() == 1 && sources.get(0).isResolved()
                ? null
                : new MergedRows(sources, partition, sequence);
    }

    boolean hasRow() {
        return rows.row().partition < endPartition;
    }

    Rows row() {
        return rows.row();
    }

    /** Returns the stamp of the next change of the present row's key. It must be asked of every row. */
    long until() {
        if (ahead == null) {
            return rows.row().until;
        }
        if (index == resolved) {
            resolveMore(ahead, sequence -> {});
        }
        return until[index];
    }

    /**
     * Begins with what an earlier pass over the same sources and partition has found, if that has the present row. Call it first.
     *
     * @return what the next pass can begin with, or null if there is nothing to find out
     */
    @Nullable
    Part beginWith(@Nullable Part known) {
        if (ahead == null) {
            return null;
        }
        int at = known == null ? -1 : Arrays.binarySearch(known.sequences, row().sequence);
        if (known == null || at < 0) {
            LongStream.Builder sequences = LongStream.builder();
            resolveMore(ahead, sequences);
            return new Part(sequences.build().toArray(), Arrays.copyOf(until, resolved));
        }
        until = Arrays.copyOfRange(known.until, at, known.until.length);
        resolved = until.length;
        ahead = new MergedRows(sources, row().partition, known.sequences[known.sequences.length - 1]);
        return known;
    }

    void next() {
        rows.next();
        index++;
    }

    long heldBytes() {
        return rows.heldBytes() + (ahead == null ? 0 : ahead.heldBytes()) + (long) Long.BYTES * until.length;
    }

    private void resolveMore(MergedRows keys, LongConsumer onSequence) {
        long partition = keys.row().partition;
        int firstSource = keys.source();
        int lastSource = firstSource;
        long lastSequence = 0;
        table.clear();
        index = 0;
        for (resolved = 0; keys.row().partition == partition && !table.isFull(); keys.next()) {
            if (resolved == until.length) {
                until = Arrays.copyOf(until, 2 * resolved);
            }
            until[resolved++] = keys.row().until;
            table.add(keys.row());
            lastSource = keys.source();
            lastSequence = keys.row().sequence;
            onSequence.accept(lastSequence);
        }
        boolean resolvedWithin =
                firstSource == lastSource && sources.get(firstSource).isResolved();
        List<Rows.Source> later = keys.row().partition != partition
                ? List.of()
                : sources.subList(resolvedWithin ? lastSource + 1 : lastSource, sources.size());
        if (!resolvedWithin || !later.isEmpty()) {
            table.resolve(until);
        }
        for (Rows.Source source : later) {
            for (Rows row = source.after(partition, lastSequence); row.partition == partition; row.next()) {
                table.resolveLater(row, until);
            }
        }
    }
}
