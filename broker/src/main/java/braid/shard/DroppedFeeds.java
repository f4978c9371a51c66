package braid.shard;

import braid.catalog.Catalog;
import braid.model.Feed;
import braid.model.Limits;
import braid.wire.Bytes;
import braid.wire.Records;
import java.util.ArrayList;
import java.util.List;

/**
 * The feeds whose fences a shard has removed. A merger that has not heard of such a drop may not have heard of a move
 * either, and must still wait. Ids are never reused, so this takes one run for each gap between the live feeds.
 */
record DroppedFeeds(List<Run> runs) {
    static final String KEY = "dropped";

    /** The ids from {@code first} to {@code last}, both included. */
    record Run(int first, int last) {}

    static DroppedFeeds in(Registers registers) {
        Registers.Register register = registers.get(KEY);
        Bytes value = register == null ? null : register.value();
        return value == null ? new DroppedFeeds(List.of()) : Records.decode(DroppedFeeds.class, value);
    }

    boolean contains(int feed) {
        return runs.stream().anyMatch(run -> run.first <= feed && feed <= run.last);
    }

    /** Returns the highest id, or 0. */
    int last() {
        return runs.isEmpty() ? 0 : runs.get(runs.size() - 1).last;
    }

    /** Returns the put that makes these the feeds that a current copy of the catalog lacks, at least up to an id. */
    Registers.Put through(int feed, Catalog catalog) {
        int highest = Math.max(feed, last());
        List<Run> gaps = new ArrayList<>();
        int first = Limits.TABLES + 1;
        for (int live : catalog.feeds().stream()
                .mapToInt(Feed::id)
                .filter(id -> id <= highest)
                .sorted()
                .toArray()) {
            if (live > first) {
                gaps.add(new Run(first, live - 1));
            }
            first = Math.max(first, live + 1);
        }
        if (first <= highest) {
            gaps.add(new Run(first, highest));
        }
        return new Registers.Put(KEY, Registers.Put.ANY, Records.encode(DroppedFeeds.class, new DroppedFeeds(gaps)));
    }
}
