package braid.bench.run;

import braid.bench.measure.HistoryReads;
import braid.bench.measure.NodeSpans;
import braid.bench.measure.ProcessUsage;
import braid.bench.measure.Totals;
import braid.bench.system.Counter;
import braid.bench.system.Processes;
import braid.host.real.Pauses;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/** Watches what the servers and this generator use. Servers are sampled all along, since one may die at any time. */
final class Usage {
    static final String GC_MILLIS = "gc_millis";
    private static final int BUSIEST_SECONDS = 5;
    private static final int ASK_SERVERS_SECONDS = 2;
    private static final int ASK_DISTANT_SERVERS_SECONDS = 10;

    /**
     * One source's counters.
     *
     * @param measured the rise over the measured span
     * @param whole the rise over the whole run
     * @param last the sums at the end
     * @param maxima the highest value of any one process
     * @param silent how many processes did not answer at the start or at the end of the measured span
     */
    record Figures(
            Map<String, Long> measured,
            Map<String, Long> whole,
            Map<String, Long> last,
            Map<String, Long> maxima,
            int silent) {
        /** Joins the figures of different processes. */
        Figures plus(Figures other) {
            return new Figures(
                    merge(measured, other.measured, Long::sum),
                    merge(whole, other.whole, Long::sum),
                    merge(last, other.last, Long::sum),
                    merge(maxima, other.maxima, Long::max),
                    silent + other.silent);
        }

        private static Map<String, Long> merge(Map<String, Long> a, Map<String, Long> b, BinaryOperator<Long> both) {
            Map<String, Long> merged = new TreeMap<>(a);
            b.forEach((name, value) -> merged.merge(name, value, both));
            return merged;
        }
    }

    final HistoryReads historyReads = new HistoryReads();
    final NodeSpans nodeSpans = new NodeSpans();

    private final Stage stage;
    private final Meter generator = new Meter(this::sampleGenerator, (askedAt, sums) -> {});
    private final Meter processes = new Meter(this::sampleProcesses, (askedAt, sums) -> {});
    private final Meter servers;
    /** For each of the last few samples, oldest first: the CPU time of each running process, by its id. */
    private final Deque<Map<Long, Long>> recentCpu = new ArrayDeque<>();

    Usage(Stage stage, Supplier<List<String>> addresses) {
        this.stage = stage;
        servers = new Meter(() -> sampleServers(addresses.get()), this::noteHistory);
    }

    /** Starts sampling; the result completes after the measured span. */
    CompletableFuture<Void> start() {
        boolean isLocal = stage.target().processes().isPresent();
        return CompletableFuture.allOf(
                generator.start(Integer.MAX_VALUE),
                processes.start(1),
                servers.start(isLocal ? ASK_SERVERS_SECONDS : ASK_DISTANT_SERVERS_SECONDS));
    }

    /** Takes the last reading of a process that is about to be killed. */
    void onKilling(int node, long pid) {
        synchronized (processes) { // A reading must not overtake an older one, which would look like a restart.
            processes.totals.update(Integer.toString(node), ProcessUsage.of(pid));
        }
    }

    /** Returns the node, among those that are running and eligible, that has used the most CPU of late. */
    synchronized int busiest(Processes nodes, IntPredicate eligible) {
        Map<Long, Long> before = recentCpu.isEmpty() ? Map.of() : recentCpu.getFirst();
        int busiest = -1;
        long most = -1;
        for (int node = 0; node < nodes.count(); node++) {
            long pid = nodes.pid(node).orElse(-1);
            if (pid >= 0 && eligible.test(node)) {
                long used = ProcessUsage.of(pid).getOrDefault(Counter.CPU_MICROS, 0L) - before.getOrDefault(pid, 0L);
                busiest = used > most ? node : busiest;
                most = Math.max(most, used);
            }
        }
        if (busiest < 0) {
            throw new IllegalStateException("No node is running, so none is the busiest.");
        }
        return busiest;
    }

    Figures ofGenerator() {
        return generator.finish();
    }

    /** Returns what the operating system saw of local servers. */
    Figures ofProcesses() {
        return processes.finish();
    }

    /** Returns what this generator's share of the servers say of themselves. */
    Figures ofServers() {
        return servers.finish();
    }

    private void noteHistory(long askedAt, Map<String, Long> sums) {
        Long read = sums.get(Counter.HISTORY_READ_BYTES);
        if (read != null && stage.clock().crew().share().count() == 1) { // Several generators each see only a part.
            historyReads.add(askedAt, stage.clock().now(), read, sums.getOrDefault(Counter.HISTORY_STORED_BYTES, 0L));
        }
    }

    private Map<String, Map<String, Long>> sampleServers(List<String> addresses) {
        double askedAt = stage.clock().seconds();
        Map<String, Map<String, Long>> sample = stage.target().counters(addresses);
        sample.forEach((server, counters) -> nodeSpans.add(server, askedAt, counters));
        return sample;
    }

    private Map<String, Map<String, Long>> sampleGenerator() {
        Map<String, Long> counters = ProcessUsage.of(ProcessHandle.current().pid());
        counters.put(GC_MILLIS, Pauses.collectorMicros() / 1000);
        counters.put(Counter.WITHHELD_MICROS, Pauses.withheldMicros());
        return Map.of("generator", counters);
    }

    private synchronized Map<String, Map<String, Long>> sampleProcesses() {
        Map<String, Map<String, Long>> sample = new TreeMap<>();
        Map<Long, Long> cpu = new TreeMap<>();
        stage.target().processes().ifPresent(nodes -> {
            for (int node = 0; node < nodes.count(); node++) {
                String name = Integer.toString(node);
                nodes.pid(node).ifPresent(pid -> {
                    Map<String, Long> counters = ProcessUsage.of(pid);
                    sample.put(name, counters);
                    cpu.put(pid, counters.getOrDefault(Counter.CPU_MICROS, 0L));
                });
            }
            ProcessUsage.loopbackBytes().ifPresent(bytes -> sample.put("lo", Map.of(Counter.NETWORK_BYTES, bytes)));
        });
        recentCpu.addLast(cpu);
        if (recentCpu.size() > BUSIEST_SECONDS + 1) {
            recentCpu.removeFirst();
        }
        return sample;
    }

    private final class Meter {
        private final Supplier<Map<String, Map<String, Long>>> source;
        private final BiConsumer<Long, Map<String, Long>> onSample;
        private final Totals totals = new Totals();
        private final Set<String> silent = ConcurrentHashMap.newKeySet();
        private final Set<String> silentAtEdges = ConcurrentHashMap.newKeySet();
        private volatile Map<String, Long> atStart = Map.of();
        private volatile Map<String, Long> measured = Map.of();

        Meter(Supplier<Map<String, Map<String, Long>>> source, BiConsumer<Long, Map<String, Long>> onSample) {
            this.onSample = onSample;
            this.source = source;
        }

        CompletableFuture<Void> start(int everySeconds) {
            return stage.spawn("The meter", () -> {
                atStart = sample();
                Map<String, Long> atZero = sampleUntil(0, everySeconds);
                measured = Totals.rise(atZero, sampleUntil(stage.workload().measure(), everySeconds));
            });
        }

        Figures finish() {
            SortedMap<String, Long> last = sample();
            return new Figures(measured, Totals.rise(atStart, last), last, totals.maxima(), silentAtEdges.size());
        }

        private SortedMap<String, Long> sampleUntil(double end, int everySeconds) throws InterruptedException {
            while (stage.clock().seconds() + 1.5 * everySeconds < end) {
                stage.clock().sleepUntilSecond(stage.clock().seconds() + everySeconds);
                sample();
            }
            stage.clock().sleepUntilSecond(end);
            SortedMap<String, Long> sums = sample();
            silentAtEdges.addAll(silent);
            return sums;
        }

        private synchronized SortedMap<String, Long> sample() {
            long askedAt = stage.clock().now();
            silent.clear();
            source.get().forEach((process, counters) -> {
                totals.update(process, counters);
                if (counters.isEmpty()) {
                    silent.add(process);
                }
            });
            SortedMap<String, Long> sums = totals.sums();
            onSample.accept(askedAt, sums);
            return sums;
        }
    }
}
