package braid.reshape;

import static java.util.Objects.requireNonNull;

import braid.model.Feed;
import braid.model.Layout;
import braid.model.Stamps;
import braid.model.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A layout that is being edited. */
final class Ranges {
    private final NavigableMap<Long, Integer> ownerFrom = new TreeMap<>();
    private final long end;

    Ranges(Feed feed) {
        Layout layout = feed.layout();
        for (int i = 0; i < layout.starts().length; i++) {
            ownerFrom.put(layout.starts()[i], layout.owners()[i]);
        }
        end = feed.shards() * Table.SLOTS_PER_SHARD;
    }

    /** Gives slots to a stream. If {@code to} is not above {@code from}, they wrap around the last shard. */
    void give(long from, long to, int stream) {
        if (to <= from) {
            give(from, end, stream);
            if (to > 0) {
                give(0, to, stream);
            }
            return;
        }
        if (to < end) {
            ownerFrom.put(to, requireNonNull(ownerFrom.floorEntry(to)).getValue());
        }
        ownerFrom.subMap(from, to).clear();
        ownerFrom.put(from, stream);
    }

    /** Returns the layout, with neighbouring ranges of one stream joined. It has no version or stamp yet. */
    Layout toLayout(int streams) {
        List<Map.Entry<Long, Integer>> ranges = new ArrayList<>();
        for (Map.Entry<Long, Integer> range : ownerFrom.entrySet()) {
            if (ranges.isEmpty() || !ranges.get(ranges.size() - 1).getValue().equals(range.getValue())) {
                ranges.add(range);
            }
        }
        return new Layout(
                0,
                Stamps.NONE,
                streams,
                ranges.stream().mapToLong(Map.Entry::getKey).toArray(),
                ranges.stream().mapToInt(Map.Entry::getValue).toArray());
    }
}
