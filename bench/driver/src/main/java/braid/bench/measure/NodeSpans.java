package braid.bench.measure;

import braid.bench.system.Counter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** What each server used over time, and from that its rates in any span. Thread-safe. */
public final class NodeSpans {
    /** A reading at the edge of a span is taken a little after it. */
    private static final double SLACK_SECONDS = 1;

    /** The sums up to a moment. Neither a restart nor a trim takes anything off them. */
    public record Sample(double seconds, long cpuMicros, long grownBytes, long pauseMicros, long withheldMicros) {}

    public record Rates(double cores, double grownBytesPerSecond, double pausedShare, double withheldCores) {}

    private final Map<String, List<Sample>> byServer = new TreeMap<>();
    private final Map<String, Map<String, Long>> lastCounters = new HashMap<>();

    /** Takes a server's counters, which are empty if it did not answer. */
    public synchronized void add(String server, double seconds, Map<String, Long> counters) {
        if (!counters.containsKey(Counter.CPU_MICROS)) {
            return;
        }
        Map<String, Long> before = Objects.requireNonNullElse(lastCounters.put(server, counters), counters);
        ToLongFunction<String> rise =
                name -> Math.max(0, counters.getOrDefault(name, 0L) - before.getOrDefault(name, 0L));
        List<Sample> samples = byServer.computeIfAbsent(server, first -> new ArrayList<>());
        Sample last = samples.isEmpty() ? new Sample(seconds, 0, 0, 0, 0) : samples.get(samples.size() - 1);
        samples.add(new Sample(
                seconds,
                last.cpuMicros + rise.applyAsLong(Counter.CPU_MICROS),
                last.grownBytes + rise.applyAsLong(Counter.HISTORY_STORED_BYTES),
                last.pauseMicros + rise.applyAsLong(Counter.PAUSE_MICROS),
                last.withheldMicros + rise.applyAsLong(Counter.WITHHELD_MICROS)));
    }

    public synchronized Map<String, List<Sample>> pack() {
        Map<String, List<Sample>> packed = new TreeMap<>();
        byServer.forEach((server, samples) -> packed.put(server, List.copyOf(samples)));
        return packed;
    }

    /** Returns a server's rates in a span, unless it came after the start or went before the end. */
    public static Optional<Rates> between(List<Sample> samples, double from, double to) {
        if (samples.get(0).seconds > from + SLACK_SECONDS
                || samples.get(samples.size() - 1).seconds < to - SLACK_SECONDS) {
            return Optional.empty();
        }
        Sample first = nearest(samples, from);
        Sample last = nearest(samples, to);
        double seconds = last.seconds - first.seconds;
        return seconds <= 0
                ? Optional.empty()
                : Optional.of(new Rates(
                        (last.cpuMicros - first.cpuMicros) / 1e6 / seconds,
                        (last.grownBytes - first.grownBytes) / seconds,
                        (last.pauseMicros - first.pauseMicros) / 1e6 / seconds,
                        (last.withheldMicros - first.withheldMicros) / 1e6 / seconds));
    }

    private static Sample nearest(List<Sample> samples, double seconds) {
        return Collections.min(samples, Comparator.comparingDouble(sample -> Math.abs(sample.seconds - seconds)));
    }
}
