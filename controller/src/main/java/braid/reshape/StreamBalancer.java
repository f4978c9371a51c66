package braid.reshape;

import braid.model.Feed;
import braid.model.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Evens out streams by moving grains. Only a stream above the mean gives, so little moves, and it gives a run of
 * neighbours to one taker, so streams keep to few shards.
 */
final class StreamBalancer {
    /** Streams that differ by less than this share of the mean are even enough. */
    private static final double TOLERANCE = 0.1;

    private final List<SlotGroup> grains;
    private final int[] owners;
    private final long[] loads;
    private final List<TreeSet<Integer>> owned = new ArrayList<>();
    private final double mean;

    private StreamBalancer(List<SlotGroup> grains, int streams) {
        this.grains = grains;
        owners = new int[grains.size()];
        loads = new long[streams];
        IntStream.range(0, streams).forEach(stream -> owned.add(new TreeSet<>()));
        mean = (double) grains.stream().mapToLong(SlotGroup::weight).sum() / streams;
    }

    /** Returns the next layout. The grains cover all slots in order, and each lies in one range of the present one. */
    static Layout level(Feed feed, List<SlotGroup> grains, int streams) {
        StreamBalancer leveller = new StreamBalancer(grains, streams);
        leveller.seat(feed.layout());
        leveller.evenOut();
        Ranges ranges = new Ranges(feed);
        for (int i = 0; i < grains.size(); i++) {
            ranges.give(grains.get(i).from(), grains.get(i).to(), leveller.owners[i]);
        }
        return ranges.toLayout(streams);
    }

    /** What retired streams leave goes to the stream before it while that has room, and else to the lightest. */
    private void seat(Layout layout) {
        List<Integer> orphans = new ArrayList<>();
        for (int i = 0; i < grains.size(); i++) {
            int stream = layout.streamOf(grains.get(i).from());
            if (stream < loads.length) {
                add(i, stream);
            } else {
                orphans.add(i);
            }
        }
        for (int i : orphans) {
            long weight = grains.get(i).weight();
            add(i, i > 0 && (weight == 0 || hasRoom(owners[i - 1], weight)) ? owners[i - 1] : lightest());
        }
    }

    /** Each gift brings two streams closer, so this ends. */
    private void evenOut() {
        boolean[] spent = new boolean[loads.length];
        while (true) {
            int giver = -1;
            for (int stream = 0; stream < loads.length; stream++) {
                if (!spent[stream] && loads[stream] > mean && (giver < 0 || loads[stream] > loads[giver])) {
                    giver = stream;
                }
            }
            int taker = lightest();
            if (giver < 0 || loads[giver] - loads[taker] <= TOLERANCE * mean) {
                return;
            }
            spent[giver] = !giveRun(giver, taker);
        }
    }

    /** Gives from the giver's end until either is at the mean, passing over grains too heavy to help. */
    private boolean giveRun(int giver, int taker) {
        boolean given = false;
        List<Integer> run = new ArrayList<>();
        for (int i : List.copyOf(owned.get(giver).descendingSet())) {
            long weight = grains.get(i).weight();
            boolean helps = weight + TOLERANCE * mean / 2 < loads[giver] - loads[taker];
            if (given && !(helps && hasRoom(taker, weight) && loads[giver] - weight / 2.0 >= mean)) {
                break;
            }
            if (given || (helps && weight > 0)) {
                run.add(i);
            }
            if (helps && weight > 0) { // Weightless grains go along only to keep a run in one piece.
                run.forEach(grain -> move(grain, taker));
                run.clear();
                given = true;
            }
        }
        return given;
    }

    private boolean hasRoom(int stream, long weight) {
        return loads[stream] + weight / 2.0 <= mean;
    }

    private int lightest() {
        int lightest = 0;
        for (int stream = 1; stream < loads.length; stream++) {
            lightest = loads[stream] < loads[lightest] ? stream : lightest;
        }
        return lightest;
    }

    private void move(int grain, int stream) {
        loads[owners[grain]] -= grains.get(grain).weight();
        owned.get(owners[grain]).remove(grain);
        add(grain, stream);
    }

    private void add(int grain, int stream) {
        owners[grain] = stream;
        loads[stream] += grains.get(grain).weight();
        owned.get(stream).add(grain);
    }
}
