package braid.placement;

import braid.catalog.RangeMove.Successor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which shards end, and how their slots are cut anew, so that each {@link Site} has one shard and about its share of the load.
 *
 * <p>A move starts from a shard that is in the wrong place or far from its share. It takes in neighbours until together they are
 * near their share, so most shards are left alone. The gap between "far" and "near" is what keeps a move from calling for another.
 */
final class RangePlanner {
    private static final double FAR_ABOVE = 1.2;
    private static final double FAR_BELOW = 0.7;
    /** New sites get equally many slots unless one would get more than this, since one reading's hot keys say little of the next. */
    private static final double MOST_BY_CHANCE = 1.7;

    private static final double NEAR = 0.07;

    /** A move for the load alone must narrow the gap between its busiest and its idlest shard by this much of a share. */
    private static final double LEAST_GAIN = 0.15;

    /** The nodes for one shard, with the preferred leader first, and how much they can do for it. */
    record Site(List<Integer> nodes, double capacity) {}

    record OpenShard(int id, long from, long to, List<Integer> nodes) {}

    /**
     * A move.
     *
     * @param keepsSites whether it only evens out the load
     * @param furthest the load, in shares, of the ending shard that is furthest from its share
     */
    record Plan(List<Integer> ending, List<Successor> successors, boolean keepsSites, double furthest) {}

    /** The shards from one index up to, but without, another. */
    private record Span(int from, int to) {}

    private final List<OpenShard> shards;
    private final LoadCurve load;
    private final double share;
    private final long mostSlots;

    /** For each shard, the sites that get slots near it: its own if that is wanted, and new ones. */
    private final List<List<Site>> sites = new ArrayList<>();

    RangePlanner(List<OpenShard> inOrderOfSlots, List<Site> wanted, LoadCurve measured, long mostSlots) {
        this.mostSlots = mostSlots;
        shards = inOrderOfSlots;
        load = measured.cappedFor(wanted.size());
        share = load.total() / wanted.stream().mapToDouble(Site::capacity).sum();
        List<Site> free = new ArrayList<>(wanted);
        shards.forEach(shard -> sites.add(new ArrayList<>()));
        keepSites(free, (shard, site) -> shard.nodes.equals(site.nodes));
        keepSites(free, RangePlanner::isAt);
        ToDoubleFunction<Integer> excess = at -> loadOf(only(at)) - share * capacityOf(only(at));
        for (Site site : free) {
            // Neighbours share streams, so they do best to share a leader.
            Comparator<Integer> keepsLeader = Comparator.comparing(at ->
                    shards.get(at).nodes.equals(site.nodes) && excess.applyAsDouble(at) > share * site.capacity / 2);
            sites.get(indexes().max(keepsLeader.thenComparingDouble(excess)).orElseThrow())
                    .add(site);
        }
    }

    private void keepSites(List<Site> free, BiPredicate<OpenShard, Site> fits) {
        indexes()
                .filter(at -> sites.get(at).isEmpty())
                .forEach(at -> free.stream()
                        .filter(site -> fits.test(shards.get(at), site))
                        .findFirst()
                        .ifPresent(site -> {
                            sites.get(at).add(site);
                            free.remove(site);
                        }));
    }

    /** Returns the shards that put a node far from its share, each with the load of that node in shares. */
    Map<OpenShard, Double> farShards() {
        NodeShares nodes = new NodeShares();
        indexes().forEach(at -> nodes.add(shards.get(at).nodes, loadOf(only(at)) / share, capacityOf(only(at))));
        Map<OpenShard, Double> far = new LinkedHashMap<>();
        indexes()
                .filter(this::isFar)
                .filter(this::staysPut)
                .forEach(at -> far.put(shards.get(at), nodes.of(shards.get(at).nodes, sharesOf(only(at)) > 1)));
        far.values().removeIf(shares -> !isFarFromOne(shares));
        return far;
    }

    /** Returns moves that share no shard: those that the sites call for, and those that even out some shards. */
    List<Plan> plan(Set<OpenShard> toEvenOut) {
        ArrayDeque<Span> spans = new ArrayDeque<>();
        for (int at = 0; at < shards.size(); at++) {
            if ((spans.isEmpty() || spans.getLast().to <= at)
                    && (!staysPut(at) || (toEvenOut.contains(shards.get(at)) && isFar(at)))) {
                Span span = widened(only(at));
                while (!spans.isEmpty() && spans.getLast().to > span.from) {
                    span = new Span(Math.min(span.from, spans.removeLast().from), span.to);
                }
                spans.add(span);
            }
        }
        return spans.stream().flatMap(span -> planFor(span).stream()).toList();
    }

    private Span widened(Span first) {
        Span span = first;
        while ((distanceOf(span) > NEAR || isTooWide(span)) && span.to - span.from < shards.size()) {
            Span left = new Span(span.from - 1, span.to);
            Span right = new Span(span.from, span.to + 1);
            span = span.from == 0 || (span.to < shards.size() && distanceOf(right) <= distanceOf(left)) ? right : left;
        }
        return span;
    }

    private Optional<Plan> planFor(Span span) {
        List<Site> takers =
                sites.subList(span.from, span.to).stream().flatMap(List::stream).toList();
        long from = shards.get(span.from).from;
        long to = shards.get(span.to - 1).to;
        if (to - from < takers.size() || isTooWide(span)) {
            return Optional.empty();
        }
        double[] capacities = takers.stream().mapToDouble(Site::capacity).toArray();
        boolean keepsSites = IntStream.range(span.from, span.to).allMatch(this::staysPut);
        long[] bySlots = evenCuts(from, to, capacities);
        long[] cuts = !keepsSites && sharesBetween(bySlots, capacities).getMax() <= MOST_BY_CHANCE
                ? bySlots
                : load.cut(from, to, capacities);
        narrow(cuts);
        DoubleSummaryStatistics now = IntStream.range(span.from, span.to)
                .mapToDouble(at -> sharesOf(only(at)))
                .summaryStatistics();
        DoubleSummaryStatistics then = sharesBetween(cuts, capacities);
        if (keepsSites && (now.getMax() - now.getMin()) - (then.getMax() - then.getMin()) < LEAST_GAIN) {
            return Optional.empty();
        }
        return Optional.of(new Plan(
                shards.subList(span.from, span.to).stream().map(OpenShard::id).toList(),
                IntStream.range(0, takers.size())
                        .mapToObj(i -> new Successor(cuts[i], cuts[i + 1], takers.get(i).nodes))
                        .toList(),
                keepsSites,
                now.getMax() > FAR_ABOVE ? now.getMax() : now.getMin()));
    }

    /** Shifts cuts as little as it takes for no part to have too many slots. */
    private void narrow(long[] cuts) {
        int last = cuts.length - 1;
        for (int i = 1; i < last; i++) {
            cuts[i] = Math.min(Math.max(cuts[i], cuts[last] - (last - i) * mostSlots), cuts[i - 1] + mostSlots);
        }
    }

    private boolean isTooWide(Span span) {
        return shards.get(span.to - 1).to - shards.get(span.from).from
                > mostSlots
                        * sites.subList(span.from, span.to).stream()
                                .mapToLong(List::size)
                                .sum();
    }

    private static long[] evenCuts(long from, long to, double[] capacities) {
        double all = Arrays.stream(capacities).sum();
        return IntStream.rangeClosed(0, capacities.length)
                .mapToLong(i -> from
                        + Math.round(
                                (to - from) * Arrays.stream(capacities, 0, i).sum() / all))
                .toArray();
    }

    private DoubleSummaryStatistics sharesBetween(long[] cuts, double[] capacities) {
        return IntStream.range(0, capacities.length)
                .mapToDouble(i -> cuts[i] == cuts[i + 1]
                        ? Double.POSITIVE_INFINITY
                        : load.between(cuts[i], cuts[i + 1]) / share / capacities[i])
                .summaryStatistics();
    }

    private boolean isFar(int at) {
        return isFarFromOne(sharesOf(only(at)));
    }

    private static boolean isFarFromOne(double shares) {
        return shares > FAR_ABOVE || shares < FAR_BELOW;
    }

    private boolean staysPut(int at) {
        return sites.get(at).size() == 1 && isAt(shards.get(at), sites.get(at).get(0)) && !isTooWide(only(at));
    }

    private double distanceOf(Span span) {
        return Math.abs(sharesOf(span) - 1);
    }

    private double sharesOf(Span span) {
        double capacity = capacityOf(span);
        return capacity == 0 ? Double.POSITIVE_INFINITY : loadOf(span) / share / capacity;
    }

    private double loadOf(Span span) {
        return load.between(shards.get(span.from).from, shards.get(span.to - 1).to);
    }

    private double capacityOf(Span span) {
        return sites.subList(span.from, span.to).stream()
                .flatMap(List::stream)
                .mapToDouble(Site::capacity)
                .sum();
    }

    private Stream<Integer> indexes() {
        return IntStream.range(0, shards.size()).boxed();
    }

    private static Span only(int at) {
        return new Span(at, at + 1);
    }

    private static boolean isAt(OpenShard shard, Site site) {
        return shard.nodes.size() == site.nodes.size() && shard.nodes.containsAll(site.nodes);
    }
}
