package braid.kafka;

import static java.util.Objects.requireNonNull;

import braid.kafka.Assignment.Item;
import braid.kafka.Assignment.Topic;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Works out which member of the consumer protocol should have which partitions. */
final class Assignor {
    static final String UNIFORM = "uniform";
    static final String RANGE = "range";

    private static final Comparator<Taker> LIGHTEST_FIRST =
            Comparator.comparingInt((Taker taker) -> taker.load).thenComparingInt(taker -> taker.place);

    private static final class Taker {
        final int place;
        final Map<Topic, ArrayDeque<Integer>> partitions = new HashMap<>();
        int load;

        Taker(int place) {
            this.place = place;
        }

        ArrayDeque<Integer> in(Topic topic) {
            return partitions.computeIfAbsent(topic, first -> new ArrayDeque<>());
        }

        void take(Topic topic, int partition) {
            in(topic).add(partition);
            load++;
        }

        Assignment result() {
            return Assignment.of(partitions.entrySet().stream()
                    .flatMap(each -> each.getValue().stream().map(partition -> new Item(each.getKey(), partition))));
        }
    }

    /** A topic's subscribers, and its partitions that none of them has yet. */
    private record Pool(List<Taker> takers, BitSet free) {}

    private Assignor() {}

    /** Returns the one that most members ask for. */
    static String chosenBy(List<Lease> members) {
        ToIntFunction<String> votes = name -> (int) members.stream()
                .filter(lease -> lease.subscription().assignor().equals(name))
                .count();
        return votes.applyAsInt(RANGE) > votes.applyAsInt(UNIFORM) ? RANGE : UNIFORM;
    }

    /** Returns each member's target, given its last one. */
    static List<Assignment> assign(List<Lease> members, List<Assignment> last) {
        List<Taker> takers =
                IntStream.range(0, members.size()).mapToObj(Taker::new).toList();
        SortedMap<Topic, Pool> pools = new TreeMap<>();
        for (Taker taker : takers) {
            for (Subscription.Sized sized :
                    members.get(taker.place).subscription().topics()) {
                Pool pool = pools.computeIfAbsent(sized.topic(), first -> new Pool(new ArrayList<>(), new BitSet()));
                pool.takers.add(taker);
                pool.free.set(0, sized.partitions());
                taker.in(sized.topic());
            }
        }
        if (chosenBy(members).equals(RANGE)) {
            pools.forEach(Assignor::dealRanges);
        } else {
            takers.forEach(taker ->
                    last.get(taker.place).items().forEach(item -> keep(taker, item, pools.get(item.topic()))));
            pools.entrySet().stream()
                    .sorted(Comparator.comparingInt(
                            each -> each.getValue().takers.size()))
                    .forEach(each -> dealToLightest(each.getKey(), each.getValue()));
            evenOut(takers);
        }
        return takers.stream().map(Taker::result).toList();
    }

    /** Topics with equally many partitions and the same subscribers are cut alike, as joins need. */
    private static void dealRanges(Topic topic, Pool pool) {
        int partitions = pool.free.length();
        pool.free.stream()
                .forEach(partition -> pool.takers
                        .get(partition * Math.min(partitions, pool.takers.size()) / partitions)
                        .take(topic, partition));
    }

    private static void keep(Taker taker, Item item, @Nullable Pool pool) {
        if (pool != null && pool.free.get(item.partition()) && taker.partitions.containsKey(item.topic())) {
            pool.free.clear(item.partition());
            taker.take(item.topic(), item.partition());
        }
    }

    private static void dealToLightest(Topic topic, Pool pool) {
        Queue<Taker> lightest = new PriorityQueue<>(LIGHTEST_FIRST);
        lightest.addAll(pool.takers);
        pool.free.stream().forEach(partition -> {
            Taker taker = lightest.remove();
            taker.take(topic, partition);
            lightest.add(taker);
        });
    }

    /** Moves one partition at a time from the heaviest member that can give one to a member with two fewer. */
    private static void evenOut(List<Taker> takers) {
        TreeSet<Taker> byLoad = new TreeSet<>(LIGHTEST_FIRST);
        byLoad.addAll(takers);
        while (byLoad.size() > 1) {
            Taker giver = requireNonNull(byLoad.pollLast());
            for (Taker taker : byLoad) {
                if (taker.load + 1 >= giver.load) {
                    break;
                }
                Optional<Topic> shared = giver.partitions.keySet().stream()
                        .filter(topic -> taker.partitions.containsKey(topic)
                                && !giver.in(topic).isEmpty())
                        .max(Comparator.comparingInt((Topic topic) ->
                                        giver.in(topic).size() - taker.in(topic).size())
                                .thenComparing(topic -> topic));
                if (shared.isPresent()) {
                    byLoad.remove(taker);
                    taker.take(shared.get(), giver.in(shared.get()).removeLast());
                    giver.load--;
                    byLoad.add(taker);
                    byLoad.add(giver);
                    break;
                }
            }
        }
    }
}
