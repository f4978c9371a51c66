package braid.reshape;

import static braid.protocol.Arguments.require;

import braid.model.Feed;
import braid.model.Layout;
import braid.model.Limits;
import braid.model.Table;
import braid.protocol.AdminProtocol.Shape;
import braid.protocol.AdminProtocol.Span;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;

/** Makes a feed's next layout from its present one. The results have no version or stamp yet. */
public final class Layouts {
    /** With this many grains each, streams differ by a quarter at most. */
    private static final int GRAINS_PER_STREAM = 4;

    private static final int MAX_SPANS = 4096;
    private static final int MAX_STREAM_PREFIXES = 1 << 20;

    private Layouts() {}

    /** Moves the slots that some partitions span, and so also what the feed's other tables have between them. */
    public static Layout move(Feed feed, Shape.Move move) {
        checkStream(feed, move.to());
        Table table = tableOf(feed, move.table());
        require(
                !move.partitions().isEmpty() && move.partitions().size() <= MAX_SPANS,
                "A move names 1 to %d partitions or ranges of them.",
                MAX_SPANS);
        Slots slots = new Slots(feed);
        Ranges ranges = new Ranges(feed);
        for (Span span : move.partitions()) {
            require(
                    span.first() >= 0 && span.first() <= span.last() && span.last() < table.partitions(),
                    "Table '%s' has partitions 0 to %d, and %d-%d is not a range of them.",
                    table.name(),
                    table.partitions() - 1,
                    span.first(),
                    span.last());
            require(
                    !table.pinned() || span.first() == span.last() || span.last() < table.ranges(),
                    "The partitions that '%s' has gained do not lie in a row. Name them one by one.",
                    table.name());
            long last = table.slotOf(span.last());
            ranges.give(table.slotOf(span.first()), endOfGap(slots, last + 1), move.to());
        }
        return ranges.toLayout(feed.streams());
    }

    /** Moves the last partitions of a stream, as near a share as can be and at least one. */
    public static Layout share(Feed feed, Shape.Share share) {
        checkStream(feed, share.from());
        checkStream(feed, share.to());
        require(
                share.percent() >= 1 && share.percent() <= 100,
                "A share is 1 to 100 percent, not %d.",
                share.percent());
        Slots slots = new Slots(feed);
        List<SlotGroup> grains = slots.grains(1, feed.layout()).stream()
                .filter(grain -> feed.layout().streamOf(grain.from()) == share.from())
                .toList();
        long wanted = Math.max(1, (grains.stream().mapToLong(SlotGroup::weight).sum() * share.percent() + 50) / 100);
        Ranges ranges = new Ranges(feed);
        for (int i = grains.size() - 1; i >= 0 && wanted > 0; i--) {
            SlotGroup taken = slots.tail(grains.get(i), wanted);
            if (taken.from() < taken.to()) {
                ranges.give(taken.from(), taken.to(), share.to());
            }
            wanted -= grains.get(i).weight();
        }
        return ranges.toLayout(feed.streams());
    }

    /** Changes the number of streams, and evens them out by their partitions. The highest streams retire. */
    public static Layout resize(Feed feed, int streams) {
        checkCount(streams);
        if (streams > feed.streams()) {
            checkPrefixes(streams, feed.prefixes().size());
        }
        if (streams == feed.streams()) {
            return feed.layout();
        }
        Slots slots = new Slots(feed);
        int parts = feed.shards() % streams == 0 ? 1 : slots.partsOfShardFor(streams, GRAINS_PER_STREAM);
        List<SlotGroup> grains = slots.grains(parts, feed.layout());
        long light = grains.stream().mapToLong(SlotGroup::weight).sum() / streams / (2 * GRAINS_PER_STREAM);
        while (true) {
            Layout next = StreamBalancer.level(feed, grains, streams);
            if (isEven(next, grains)) {
                return next;
            }
            // Earlier layouts have cut the shards unevenly, or the partitions lie unevenly in them.
            List<SlotGroup> finer = grains.stream()
                    .flatMap(grain -> grain.weight() > light ? slots.halves(grain).stream() : Stream.of(grain))
                    .toList();
            if (finer.size() == grains.size()) {
                return next;
            }
            grains = finer;
        }
    }

    /** Returns the grains whose load a rebalance starts by measuring. */
    public static List<SlotGroup> grainsToMeasure(Feed feed) {
        Slots slots = new Slots(feed);
        return slots.grains(slots.partsOfShardFor(feed.streams(), GRAINS_PER_STREAM), feed.layout());
    }

    /** Evens out the streams by the weights of {@link #grainsToMeasure}, or of parts of them. */
    public static Layout rebalance(Feed feed, List<SlotGroup> measured) {
        return StreamBalancer.level(feed, measured, feed.streams());
    }

    public static void checkCount(int streams) {
        require(
                streams >= 1 && streams <= Limits.STREAMS,
                "A feed has 1 to %d streams, not %d.",
                Limits.STREAMS,
                streams);
    }

    /** Each open stream of a prefix feed keeps a filter with all the prefixes. */
    public static void checkPrefixes(int streams, int prefixes) {
        require(
                (long) streams * prefixes <= MAX_STREAM_PREFIXES,
                "A feed's streams times its prefixes may come to %d. Take fewer streams.",
                MAX_STREAM_PREFIXES);
    }

    private static boolean isEven(Layout layout, List<SlotGroup> grains) {
        long[] partitions = new long[layout.streams()];
        grains.forEach(grain -> partitions[layout.streamOf(grain.from())] += grain.weight());
        LongSummaryStatistics sizes = Arrays.stream(partitions).summaryStatistics();
        return sizes.getMax() - sizes.getMin() <= Math.max(1, sizes.getMin() / GRAINS_PER_STREAM);
    }

    /** Takes along the empty slots that follow in the same shard, so that moves of neighbours join up. */
    private static long endOfGap(Slots slots, long from) {
        long low = from;
        long high = (from + Table.SLOTS_PER_SHARD - 1) / Table.SLOTS_PER_SHARD * Table.SLOTS_PER_SHARD;
        while (low < high) {
            long middle = (low + high + 1) / 2;
            if (slots.grain(from, middle).weight() == 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private static Table tableOf(Feed feed, String name) {
        List<String> names = feed.tables().stream().map(Table::name).toList();
        int index = name.isEmpty() && names.size() == 1 ? 0 : names.indexOf(name);
        require(index >= 0, "Name one of the tables of feed '%s': %s.", feed.name(), String.join(", ", names));
        return feed.tables().get(index);
    }

    private static void checkStream(Feed feed, int stream) {
        require(
                stream >= 0 && stream < feed.streams(),
                "Feed '%s' has streams 0 to %d, and no stream %d. 'braid feed resize' adds streams.",
                feed.name(),
                feed.streams() - 1,
                stream);
    }
}
