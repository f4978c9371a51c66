package braid.bench.trace;

import braid.bench.trace.Sightings.Delivered;
import braid.model.Stamps;
import braid.model.TraceMark;
import braid.model.TraceMark.Point;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Follows a delivery back through the marks of all processes. */
final class Ways {
    static final String DELIVERED = "delivered";

    static final List<Point> POINTS = List.copyOf(EnumSet.range(Point.PROXIED, Point.SENT));

    /**
     * The part of a wait that ended at a point, on {@code process}.
     *
     * @param pausedMicros for how much of it a collector had stopped that process, or the one before
     */
    record Leg(String stage, String process, long micros, long pausedMicros) {}

    /** The legs add up to the wait. One whose mark is missing is counted in the next. */
    record Way(long waited, List<Leg> legs) {}

    private record Seen(String process, long micros) {}

    private record Track(Point point, int key) {}

    private final Map<Track, NavigableMap<Long, List<Seen>>> byStamp = new HashMap<>();

    /** For each process, the start of each pause by its end. */
    private final Map<String, NavigableMap<Long, Long>> pauses = new HashMap<>();

    Ways(List<Sightings> parts) {
        parts.forEach(part -> part.marks().forEach((process, marks) -> marks.forEach(mark -> add(process, mark))));
    }

    /** Returns the way of a delivery, unless no server has marked it. */
    Optional<Way> of(Delivered delivery, String generator) {
        Deque<Leg> legs = new ArrayDeque<>();
        String stage = DELIVERED;
        Seen later = new Seen(generator, delivery.at());
        for (int i = POINTS.size() - 1; i >= 0; i--) {
            Point point = POINTS.get(i);
            List<Seen> candidates = seen(point, delivery);
            if (!candidates.isEmpty()) {
                Seen found = likeliest(candidates, later);
                // Clocks are known only to within their error, and no change goes back in time.
                Seen earlier = new Seen(found.process, Math.max(delivery.due(), Math.min(found.micros, later.micros)));
                legs.addFirst(leg(stage, earlier, later));
                stage = point.label();
                later = earlier;
            }
        }
        legs.addFirst(leg(stage, new Seen(later.process, delivery.due()), later));
        return legs.size() == 1 ? Optional.empty() : Optional.of(new Way(delivery.waited(), List.copyOf(legs)));
    }

    private void add(String process, TraceMark mark) {
        if (mark.point() == Point.PAUSED) {
            pauses.computeIfAbsent(process, first -> new TreeMap<>()).put(mark.micros(), mark.micros() - mark.key());
        } else {
            byStamp.computeIfAbsent(new Track(mark.point(), mark.key()), first -> new TreeMap<>())
                    .computeIfAbsent(mark.stamp(), first -> new ArrayList<>(1))
                    .add(new Seen(process, mark.micros()));
        }
    }

    private List<Seen> seen(Point point, Delivered delivery) {
        var track = byStamp.get(new Track(point, point.isOfPages() ? delivery.stream() : delivery.shard()));
        var last = track == null ? null : track.floorEntry(delivery.stamp());
        long from = point.isOfPages() ? Stamps.ofMillis(Stamps.toMillis(delivery.stamp())) : delivery.stamp();
        return last != null && last.getKey() >= from ? last.getValue() : List.of();
    }

    /** Several proxies feed an entry, and several relays send a page. The last before the next point held it up. */
    private static Seen likeliest(List<Seen> candidates, Seen later) {
        return candidates.stream()
                .min(Comparator.comparing((Seen seen) -> !seen.process.equals(later.process))
                        .thenComparing(seen -> seen.micros > later.micros)
                        .thenComparingLong(seen -> Math.abs(later.micros - seen.micros)))
                .orElseThrow();
    }

    private Leg leg(String stage, Seen from, Seen to) {
        long here = paused(to.process, from.micros, to.micros);
        long before = paused(from.process, from.micros, to.micros);
        return new Leg(stage, to.process, to.micros - from.micros, Math.max(here, before));
    }

    private long paused(String process, long from, long to) {
        long micros = 0;
        for (var pause :
                pauses.getOrDefault(process, new TreeMap<>()).tailMap(from).entrySet()) {
            if (pause.getValue() >= to) {
                break;
            }
            micros += Math.min(to, pause.getKey()) - Math.max(from, pause.getValue());
        }
        return micros;
    }
}
