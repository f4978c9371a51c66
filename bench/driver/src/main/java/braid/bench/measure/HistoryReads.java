package braid.bench.measure;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What the servers have read of their history files, over time. Thread-safe. */
public final class HistoryReads {
    /** The bytes that were read in some span, and those that were stored before it, over all replicas. */
    public record Span(long read, long stored) {}

    private record Sample(long askedAt, long answeredAt, long read, long stored) {}

    private final List<Sample> samples = new ArrayList<>();

    public synchronized void add(long askedAt, long answeredAt, long read, long stored) {
        samples.add(new Sample(askedAt, answeredAt, read, stored));
    }

    /** Widens a span to the samples around it, so it may count others' reads but misses none of its own. */
    public synchronized Optional<Span> around(long from, long to) {
        Optional<Sample> before =
                samples.stream().filter(sample -> sample.answeredAt <= from).reduce((earlier, later) -> later);
        return before.flatMap(first -> samples.stream()
                .filter(sample -> sample.askedAt >= to)
                .findFirst()
                .map(last -> new Span(last.read - first.read, first.stored)));
    }
}
