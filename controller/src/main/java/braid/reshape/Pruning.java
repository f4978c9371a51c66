package braid.reshape;

import static java.util.Objects.requireNonNull;

import braid.model.Feed;
import braid.model.Feed.Horizon;
import braid.model.Layout;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Works out what must be remembered of the layouts that a feed drops. */
public final class Pruning {
    private Pruning() {}

    /** Returns the feed without its oldest {@code count} layouts, and with each stream's last hand-off out of them. */
    public static Feed drop(Feed feed, int count) {
        List<Layout> layouts = feed.keptLayouts();
        Map<Integer, Horizon> horizons = new TreeMap<>();
        for (int i = count; i > 0; i--) {
            Layout before = layouts.get(i - 1);
            Layout after = layouts.get(i);
            for (int stream : after.streamsChangedFrom(before).stream().toArray()) {
                horizons.computeIfAbsent(
                        stream, key -> new Horizon(stream, requireNonNull(after.handOffFrom(before, stream))));
            }
        }
        feed.horizons().forEach(earlier -> horizons.putIfAbsent(earlier.stream(), earlier));
        return feed.withLayouts(Stream.concat(
                                Stream.of(feed.layouts().get(0)),
                                layouts.stream().skip(count))
                        .toList())
                .withHorizons(layouts.get(count).version(), List.copyOf(horizons.values()));
    }
}
