package braid.history;

import braid.history.HistoryFile.Header;
import braid.model.PartitionSet;
import braid.model.Position;
import braid.model.Stamps;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongFunction;
import org.agrona.collections.LongHashSet;

/**
 * A header has the end position of every partition. Once a flood has been rewritten out of many files, that is most of what is left of
 * them. A <em>short</em> header has only the partitions that change in its file: all others are where the next file has them.
 *
 * <p>Short headers never leave their disk. Another replica gets the full one, since that file may still be its open one.
 */
final class ShortHeaders {
    /** About one header in so many stays full, which bounds the search for one. */
    private static final int FILES_PER_FULL_HEADER = 64;

    private ShortHeaders() {}

    /** Returns whether a file's full header is larger than the changes that stay once some tables have left it. */
    static boolean isWorthwhile(Summary summary, PartitionSet leaving) {
        long staying = 0;
        for (int at = 0; at < summary.tables().length; at++) {
            staying += leaving.hasSomeOf(summary.tables()[at]) ? 0 : summary.tableBytes()[at];
        }
        return summary.listsTables()
                && !(leaving.isEmpty() && summary.removed().isEmpty())
                && summary.offsets()[0] > staying
                && Bytes.utf8(Long.toString(summary.start())).checksum() % FILES_PER_FULL_HEADER != 0;
    }

    /** Shortens the full header of an ended file. A partition that begins in the file gets the sequence number 0. */
    static Header shorten(Header full, Summary summary) {
        LongHashSet beginning = new LongHashSet();
        Arrays.stream(summary.partitions()).forEach(beginning::add);
        List<Position> ends = new ArrayList<>();
        EndPositions.forEach(full.endPositions(), (stamp, partition, sequence) -> {
            if (beginning.remove(partition)) {
                ends.add(new Position(stamp, partition, sequence));
            }
        });
        beginning.forEachLong(partition -> ends.add(new Position(Stamps.NONE, partition, 0)));
        ends.sort(null);
        return new Header(
                full.shard(),
                full.start(),
                EndPositions.encode(ends),
                PartitionSet.union(List.of(full.removed(), summary.removed())).bounds(),
                summary.through());
    }

    /** Returns the full header at a start, given each file's as it is stored. It lacks the tables that any of those lack. */
    static Header fullAt(long start, LongFunction<Header> stored) {
        Header header = stored.apply(start);
        if (!header.isShort()) {
            return header;
        }
        LongHashSet found = new LongHashSet();
        List<Position> ends = new ArrayList<>();
        PartitionSet removed = PartitionSet.NONE;
        while (true) {
            removed = PartitionSet.union(List.of(removed, header.removed()));
            EndPositions.forEach(header.endPositions(), (stamp, partition, sequence) -> {
                if (found.add(partition) && sequence > 0) {
                    ends.add(new Position(stamp, partition, sequence));
                }
            });
            if (!header.isShort()) {
                break;
            }
            header = stored.apply(header.restAt());
        }
        PartitionSet lacking = removed;
        ends.removeIf(end -> lacking.contains(end.partition()));
        ends.sort(null);
        return new Header(header.shard(), start, EndPositions.encode(ends), lacking.bounds(), Stamps.NONE);
    }
}
