package braid.reshape;

import static java.util.Objects.requireNonNull;

import braid.model.Feed;
import braid.model.Feed.Horizon;
import braid.model.HandOff;
import braid.model.Layout;
import braid.model.Position;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out what must be remembered of the layouts that a feed drops. */
public final class Pruning {
    /** Bound the hand-offs, and the givers in them, that a stream and a feed remember beside each stream's last. */
    private static final int MOST_NUMBERS_A_STREAM = 64;

    private static final int MOST_NUMBERS = 8_192;

    private Pruning() {}

    /**
     * Returns the feed without its oldest {@code count} layouts, and with each stream's hand-offs out of them since its last change.
     *
     * @param lastChangeOf gives for a stream a position after which it has had no change in those layouts
     */
    public static Feed drop(Feed feed, int count, IntFunction<Position> lastChangeOf) {
        List<Layout> layouts = feed.keptLayouts();
        Map<Integer, Horizon> horizons = new TreeMap<>();
        feed.horizons().forEach(earlier -> horizons.put(earlier.stream(), earlier));
        int room = Math.min(MOST_NUMBERS_A_STREAM, MOST_NUMBERS / feed.homes().size());
        for (int i = 1; i <= count; i++) {
            Layout before = layouts.get(i - 1);
            Layout after = layouts.get(i);
            for (int stream : after.streamsChangedFrom(before).stream().toArray()) {
                HandOff next = requireNonNull(after.handOffFrom(before, stream));
                horizons.put(stream, extend(stream, horizons.get(stream), next, lastChangeOf.apply(stream), room));
            }
        }
        return feed.withLayouts(Stream.concat(
                                Stream.of(feed.layouts().get(0)),
                                layouts.stream().skip(count))
                        .toList())
                .withHorizons(layouts.get(count).version(), List.copyOf(horizons.values()));
    }

    private static Horizon extend(int stream, @Nullable Horizon horizon, HandOff next, Position lastChange, int room) {
        Position idleSince = horizon != null && lastChange.isBefore(horizon.start()) ? horizon.start() : lastChange;
        if (!idleSince.isBefore(Position.endOf(next.stamp()))) {
            return new Horizon(stream, next, null, List.of());
        }
        List<HandOff> known = horizon == null ? List.of() : horizon.handOffs();
        int first = known.size();
        for (int left = room;
                first > 0
                        && idleSince.isBefore(
                                Position.passed(known.get(first - 1).stamp()));
                first--) {
            HandOff earlier = known.get(first - 1);
            left -= 1 + earlier.givers().size();
            if (left < 0) {
                idleSince = Position.passed(earlier.stamp());
                break;
            }
        }
        return new Horizon(stream, next, idleSince, List.copyOf(known.subList(first, known.size())));
    }
}
