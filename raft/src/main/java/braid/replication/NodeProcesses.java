package braid.replication;

import braid.replication.ReplicationProtocol.KnownProcess;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The processes that have run as each node, and which of them have been replaced. A replica is distrusted only when it
 * starts, so a process that runs on beside its successor would vote with a log that lacks what the successor has
 * acknowledged. What is known here only grows, so it may be merged from any source, in any order.
 */
final class NodeProcesses {
    /** Of each node. The earliest are forgotten. */
    static final int MOST_REPLACED = 256;

    private static final Comparator<KnownProcess> EARLIEST_FIRST =
            Comparator.comparingInt(KnownProcess::replacedAs).thenComparingLong(KnownProcess::incarnation);

    private final Map<Integer, Map<Long, KnownProcess>> byNode = new TreeMap<>();
    private final List<Consumer<List<KnownProcess>>> listeners = new ArrayList<>();

    /** Calls back with whatever is new here. */
    void onNews(Consumer<List<KnownProcess>> listener) {
        listeners.add(listener);
    }

    List<KnownProcess> of(int node) {
        return List.copyOf(byNode.getOrDefault(node, Map.of()).values());
    }

    List<Integer> nodes() {
        return List.copyOf(byNode.keySet());
    }

    boolean isReplaced(int node, long incarnation) {
        KnownProcess known = byNode.getOrDefault(node, Map.of()).get(incarnation);
        return known != null && known.isReplaced();
    }

    /** Notes that a process runs as a node, in place of some others. */
    void succeed(int node, long incarnation, List<Long> replaced) {
        int next =
                1 + of(node).stream().mapToInt(KnownProcess::replacedAs).max().orElse(0);
        List<KnownProcess> facts = new ArrayList<>(List.of(new KnownProcess(node, incarnation, 0)));
        replaced.forEach(each -> facts.add(new KnownProcess(node, each, next)));
        learn(facts);
    }

    void learn(List<KnownProcess> facts) {
        List<KnownProcess> news = new ArrayList<>();
        for (KnownProcess fact : facts) {
            if (add(fact)) {
                news.add(fact);
            }
        }
        if (!news.isEmpty()) {
            listeners.forEach(listener -> listener.accept(news));
        }
    }

    private boolean add(KnownProcess fact) {
        Map<Long, KnownProcess> known = byNode.computeIfAbsent(fact.node(), node -> new TreeMap<>());
        KnownProcess before = known.get(fact.incarnation());
        if (before != null && before.replacedAs() >= fact.replacedAs()) {
            return false;
        }
        known.put(fact.incarnation(), fact);
        List<KnownProcess> replaced =
                known.values().stream().filter(KnownProcess::isReplaced).toList();
        if (replaced.size() > MOST_REPLACED) {
            known.remove(replaced.stream().min(EARLIEST_FIRST).orElseThrow().incarnation());
        }
        return before != null || known.containsKey(fact.incarnation());
    }
}
