package braid.bench.measure;

import braid.bench.system.Counter;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Adds up the counters of many servers, through their deaths and restarts. Thread-safe. */
public final class Totals {
    private final Map<String, Map<String, Long>> byServer = new TreeMap<>();
    /** What the rising counters of processes that have since been restarted had come to. */
    private final Map<String, Long> carried = new TreeMap<>();

    private final SortedMap<String, Long> maxima = new TreeMap<>();

    public synchronized void update(String server, Map<String, Long> counters) {
        Map<String, Long> last = byServer.computeIfAbsent(server, key -> new TreeMap<>());
        boolean restarted = counters.entrySet().stream()
                .anyMatch(now -> isRising(now.getKey()) && now.getValue() < last.getOrDefault(now.getKey(), 0L));
        if (restarted) {
            last.keySet().removeIf(name -> !isRising(name));
            last.forEach((name, value) -> carried.merge(name, value, Long::sum));
            last.clear();
        }
        last.putAll(counters);
        counters.forEach((name, value) -> maxima.merge(name, value, Math::max));
    }

    public synchronized SortedMap<String, Long> sums() {
        SortedMap<String, Long> sums = new TreeMap<>(carried);
        byServer.values().forEach(counters -> counters.forEach((name, value) -> sums.merge(name, value, Long::sum)));
        return sums;
    }

    /** Returns the highest value that each counter has had in any one process. */
    public synchronized SortedMap<String, Long> maxima() {
        return new TreeMap<>(maxima);
    }

    /** Returns how far each counter has risen. */
    public static SortedMap<String, Long> rise(Map<String, Long> from, Map<String, Long> to) {
        SortedMap<String, Long> rise = new TreeMap<>();
        to.forEach((name, value) -> rise.put(name, value - from.getOrDefault(name, 0L)));
        return rise;
    }

    private static boolean isRising(String name) {
        return name.endsWith(Counter.RISING);
    }
}
