package braid.reshape;

import braid.model.Feed;
import braid.model.Layout;
import braid.model.Owners;
import braid.protocol.AdminProtocol.StreamChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What going from one layout of a feed to another involves. Making one takes time for each range and table. */
public final class Transition {
    private final Feed feed;
    private final Layout before;
    private final Layout after;
    private final List<SlotGroup> grains;

    public Transition(Feed feed, Layout before, Layout after) {
        this.feed = feed;
        this.before = before;
        this.after = after;
        this.grains = new Slots(feed).grains(1, before, after);
    }

    public long partitionsMoved() {
        return moved().mapToLong(SlotGroup::weight).sum();
    }

    /** Returns the shards that have partitions which move. */
    public List<Integer> shards(Owners owners) {
        Slots slots = new Slots(feed);
        Set<Integer> shards = new TreeSet<>();
        moved().filter(grain -> grain.weight() > 0)
                .forEach(grain -> owners.forEachIn(grain.from(), grain.to(), (shard, from, to) -> {
                    if (!shards.contains(shard)
                            && !slots.partitionsIn(new SlotGroup(from, to, 0)).isEmpty()) {
                        shards.add(shard);
                    }
                }));
        return List.copyOf(shards);
    }

    public boolean changesNothing() {
        return before.streams() == after.streams() && partitionsMoved() == 0;
    }

    /**
     * Returns, by home shard, the streams to fence: those with a hand-off that a merger may already be serving. That
     * includes a retired stream that comes back, and leaves out one that the feed has never had.
     */
    public SortedMap<Integer, List<Integer>> fences(Owners owners) {
        SortedMap<Integer, List<Integer>> byHome = new TreeMap<>();
        for (int stream : after.streamsChangedFrom(before).get(0, feed.homes().size()).stream()
                .toArray()) {
            byHome.computeIfAbsent(owners.shardAt(feed.homeSlot(stream)), home -> new ArrayList<>())
                    .add(stream);
        }
        return byHome;
    }

    /** Returns the feed's homes, and for each new stream the shard that holds the most of its partitions, or if it has none an old home. */
    public List<Integer> homes() {
        Map<Integer, SlotGroup> largest = new HashMap<>();
        for (SlotGroup grain : grains) {
            largest.merge(
                    after.streamOf(grain.from()), grain, (one, other) -> other.weight() > one.weight() ? other : one);
        }
        List<Integer> homes = new ArrayList<>(feed.homes());
        while (homes.size() < after.streams()) {
            SlotGroup grain = largest.get(homes.size());
            homes.add(
                    grain != null
                            ? grain.shard()
                            : homes.get(homes.size() % feed.homes().size()));
        }
        return homes;
    }

    /** Returns each stream before and after; {@code measured} weighs grains by their changes, or is empty. */
    public List<StreamChange> streams(List<SlotGroup> measured) {
        long[] partitionsBefore = sums(grains, before);
        long[] partitionsAfter = sums(grains, after);
        long[] changesBefore = sums(measured, before);
        long[] changesAfter = sums(measured, after);
        return IntStream.range(0, partitionsBefore.length)
                .mapToObj(s ->
                        new StreamChange(s, partitionsBefore[s], partitionsAfter[s], changesBefore[s], changesAfter[s]))
                .toList();
    }

    private long[] sums(List<SlotGroup> weighed, Layout layout) {
        long[] sums = new long[Math.max(before.streams(), after.streams())];
        weighed.forEach(grain -> sums[layout.streamOf(grain.from())] += grain.weight());
        return sums;
    }

    private Stream<SlotGroup> moved() {
        return grains.stream().filter(grain -> before.streamOf(grain.from()) != after.streamOf(grain.from()));
    }
}
