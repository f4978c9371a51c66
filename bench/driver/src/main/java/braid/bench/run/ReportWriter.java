package braid.bench.run;

import braid.bench.check.DeliveryTally;
import braid.bench.check.OrderSample;
import braid.bench.measure.CatchUps.CatchUp;
import braid.bench.measure.Delays;
import braid.bench.measure.HistoryReads;
import braid.bench.measure.Timeline;
import braid.bench.system.Counter;
import braid.bench.trace.TraceReport;
import braid.bench.workload.Workload;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Merges the generators' findings, makes the checks that need all of them, and lays out the report. */
final class ReportWriter {
    private static final int REPLICAS = 3;

    private final Stage stage;
    private final Workload workload;
    private final List<Findings> parts;
    private final ObjectNode report = JsonNodeFactory.instance.objectNode();
    private final List<String> violations = new ArrayList<>();

    ReportWriter(Stage stage, List<Findings> parts) {
        this.stage = stage;
        this.workload = stage.workload();
        this.parts = parts;
        parts.forEach(part -> violations.addAll(part.violations()));
    }

    ObjectNode write(Status last, double endedAt, List<Events.Outcome> events, Usage usage) {
        boolean ranToEnd = !last.failed() || endedAt > workload.measure() + Workload.GRACE_SECONDS;
        // A run that failed with writes in flight has tallies that differ for no fault of their own.
        boolean isComparable = ranToEnd && last.settled();
        report.put("ok", false);
        ArrayNode reasons = report.putArray("violations");
        report.put("about", workload.about())
                .put("system", stage.target().description())
                .put("seed", workload.seed())
                .put("nodes", workload.nodes())
                .put("measure_s", workload.measure())
                .put("ended_at_s", round(endedAt));
        writeWrites(last);
        Usage.Figures servers = parts.stream()
                .map(Findings::servers)
                .reduce(Usage.Figures::plus)
                .orElseThrow();
        ObjectNode teams = report.putObject("teams");
        for (int set = 0; set < workload.teams().size(); set++) {
            writeSet(set, teams.putObject(workload.teams().get(set).name()), isComparable, usage.historyReads);
        }
        report.put(
                "cursor_bytes_max",
                parts.stream()
                        .flatMap(part -> part.sets().stream())
                        .flatMap(set -> set.teams().stream())
                        .mapToInt(Findings.OfTeam::cursorBytesMax)
                        .max()
                        .orElse(0));
        writeUsage(usage.ofProcesses(), servers);
        TraceReport.write(parts.stream().map(Findings::trace).toList(), report);
        SpanReport.write(parts, workload.measure(), report.putArray("spans"));
        ArrayNode list = report.putArray("events");
        events.forEach(outcome -> writeEvent(outcome, list.addObject(), ranToEnd));
        writeGenerators();
        violations.stream().limit(50).forEach(reasons::add);
        return report.put("ok", violations.isEmpty());
    }

    private void writeWrites(Status last) {
        ObjectNode writes = report.putObject("writes");
        Timeline acknowledgements = merge(Findings::acknowledgements);
        Histogram measured = acknowledgements.between(0, Integer.MAX_VALUE);
        writes.put("acknowledged", Arrays.stream(last.saved()).sum());
        writes.put("per_s", round(measured.getTotalCount() / workload.measure()));
        writeDelays(measured, writes.putObject("acknowledged_ms"));
        writeBySecond(acknowledgements, writes.putArray("acknowledged_ms_by_second"));
    }

    private void writeSet(int set, ObjectNode out, boolean isComparable, HistoryReads reads) {
        List<Findings.OfTeam> shares = parts.stream()
                .flatMap(part -> part.sets().get(set).teams().stream())
                .toList();
        Map<Integer, List<Findings.OfTeam>> teams = shares.stream()
                .collect(Collectors.groupingBy(Findings.OfTeam::number, TreeMap::new, Collectors.toList()));
        DeliveryTally acknowledged = sum(
                parts.stream().map(part -> part.sets().get(set).acknowledged()).toList());
        long deliveries = 0;
        ObjectNode expired = out.objectNode();
        for (List<Findings.OfTeam> team : teams.values()) {
            Findings.OfTeam first = team.get(0);
            DeliveryTally delivered =
                    sum(team.stream().map(Findings.OfTeam::delivered).toList());
            deliveries += Arrays.stream(delivered.counts()).sum();
            List<Double> expiries =
                    team.stream().flatMap(share -> share.expiredAt().stream()).toList();
            if (!expiries.isEmpty()) {
                expired.put(first.name(), round(expiries.get(0)));
            } else if (isComparable) {
                delivered
                        .differenceFrom(acknowledged, stage.target().logs())
                        .ifPresent(difference -> violations.add("Team " + first.name() + " " + difference + "."));
            }
        }
        Timeline waits = merge(part -> part.sets().get(set).waits());
        out.put("deliveries", deliveries);
        out.put(
                "repeats_after_rewinds",
                shares.stream().mapToLong(Findings.OfTeam::repeats).sum());
        out.set("expired_at_s", expired);
        writeDelays(waits.between(0, Integer.MAX_VALUE), out.putObject("wait_ms"));
        writeDelays(waits.between(Integer.MIN_VALUE, 0), out.putObject("warmup_wait_ms"));
        writeLongestCatchUp(shares, out, reads);
        writeBySecond(waits, out.putArray("wait_ms_by_second"));
    }

    private void writeLongestCatchUp(List<Findings.OfTeam> shares, ObjectNode out, HistoryReads reads) {
        shares.stream()
                .flatMap(share -> share.catchUps().stream())
                .collect(Collectors.toMap(chase -> List.of(chase.team(), chase.start()), chase -> chase, CatchUp::with))
                .values()
                .stream()
                .max(Comparator.comparingLong(CatchUp::micros))
                .ifPresent(longest -> writeCatchUp(longest, out.putObject("longest_catch_up"), reads));
    }

    private void writeCatchUp(CatchUp chase, ObjectNode out, HistoryReads reads) {
        out.put("from_s", round(chase.start() / 1e6))
                .put("seconds", round(chase.micros() / 1e6))
                .put("changes", chase.changes())
                .put("changes_per_s", Math.round(chase.changes() * 1e6 / Math.max(1, chase.micros())));
        reads.around(chase.start(), chase.start() + chase.micros())
                .ifPresent(span -> out.put("history_bytes_read", span.read())
                        .put("history_bytes_stored", span.stored() / Math.min(REPLICAS, workload.nodes())));
    }

    private void writeUsage(Usage.Figures processes, Usage.Figures servers) {
        boolean isLocal = stage.target().processes().isPresent();
        Usage.Figures machine = isLocal ? processes : servers;
        // Local servers share the generator's machine, and each would report the same.
        long withheld = (!isLocal ? servers.measured().getOrDefault(Counter.WITHHELD_MICROS, 0L) : 0)
                + parts.stream()
                        .mapToLong(part -> part.usage().measured().getOrDefault(Counter.WITHHELD_MICROS, 0L))
                        .sum();
        report.putObject("cores")
                .put("withheld", cores(withheld))
                .put("servers", cores(machine.measured().get(Counter.CPU_MICROS)))
                .put(
                        "busiest_client",
                        cores(parts.stream()
                                .map(ReportWriter::cpuOf)
                                .max(Long::compare)
                                .orElseThrow()))
                .put(
                        "clients",
                        cores(parts.stream().mapToLong(ReportWriter::cpuOf).sum()));
        report.putObject("peak_memory_bytes")
                .put("largest_server", machine.maxima().get(Counter.PEAK_RESIDENT_BYTES))
                .put("servers", machine.last().get(Counter.PEAK_RESIDENT_BYTES))
                .put("clients", ofGenerators(usage -> usage.last().get(Counter.PEAK_RESIDENT_BYTES)));
        report.putObject("disk_bytes")
                .put("read", machine.measured().get(Counter.DISK_READ_BYTES))
                .put("written", machine.measured().get(Counter.DISK_WRITTEN_BYTES));
        report.put("network_bytes", machine.measured().get(Counter.NETWORK_BYTES));
        report.putObject("partition_reads")
                .put("total", servers.whole().get(Counter.PARTITION_READS))
                .put("empty", servers.whole().get(Counter.EMPTY_PARTITION_READS));
        report.put("silent_servers", servers.silent());
        ObjectNode counters = report.putObject("server_counters");
        servers.last()
                .forEach((name, value) -> counters.putObject(name)
                        .put("at_end", value)
                        .put("measured_rise", servers.measured().get(name))
                        .put("largest_server", servers.maxima().get(name)));
    }

    private void writeEvent(Events.Outcome outcome, ObjectNode out, boolean ranToEnd) {
        Double finished = outcome.finished();
        out.put("do", outcome.event().name()).put("at_s", round(outcome.event().at()));
        outcome.nodes().forEach(out.putArray("nodes")::add);
        out.put("finished_s", finished == null ? null : round(finished)).put("refusals", outcome.refusals());
        if (outcome.refusals() > 0) {
            out.put("last_refusal", outcome.lastRefusal());
        }
        if (finished == null && ranToEnd) {
            violations.add("The event %s at %s s never finished. %s"
                    .formatted(outcome.event().name(), round(outcome.event().at()), outcome.lastRefusal())
                    .strip());
        }
    }

    private void writeGenerators() {
        // A wait is the difference of two generators' clocks, so it is off by the two largest errors at most.
        long error = parts.stream()
                .map(Findings::clockErrorMicros)
                .sorted(Comparator.reverseOrder())
                .limit(2)
                .reduce(0L, Long::sum);
        List<long[]> samples = parts.stream().map(Findings::orderSample).toList();
        OrderSample.findFault(samples, error, stage.target().logs()).ifPresent(violations::add);
        ObjectNode out = report.putObject("generators")
                .put("count", parts.size())
                .put("wait_error_ms", error / 1e3)
                .put("writes_ordered_between_generators", OrderSample.count(samples))
                .put("gc_ms", ofGenerators(usage -> usage.measured().get(Usage.GC_MILLIS)));
        writeDelays(merge(Findings::lateness).between(0, Integer.MAX_VALUE), out.putObject("lateness_ms"));
    }

    private void writeBySecond(Timeline timeline, ArrayNode out) {
        for (int second = 0; second < workload.measure(); second++) {
            writeDelays(timeline.between(second, second + 1), out.addObject().put("second", second));
        }
    }

    private static void writeDelays(Histogram micros, ObjectNode out) {
        out.put("count", micros.getTotalCount())
                .put("p50", micros.getValueAtPercentile(50) / 1e3)
                .put("p99", micros.getValueAtPercentile(99) / 1e3)
                .put("p999", micros.getValueAtPercentile(99.9) / 1e3)
                .put("max", micros.getMaxValue() / 1e3);
    }

    private Timeline merge(Function<Findings, Map<Integer, Delays>> which) {
        Timeline merged = new Timeline();
        parts.forEach(part -> merged.add(which.apply(part)));
        return merged;
    }

    private DeliveryTally sum(List<DeliveryTally> tallies) {
        DeliveryTally first = tallies.get(0);
        DeliveryTally sum =
                new DeliveryTally(first.logsEach(), new long[first.counts().length], new long[first.sums().length]);
        tallies.forEach(sum::add);
        return sum;
    }

    /** Returns the sum of a figure over the generators, or null if one of them could not measure it. */
    private @Nullable Long ofGenerators(Function<Usage.Figures, @Nullable Long> figure) {
        List<@Nullable Long> figures = new ArrayList<>();
        parts.forEach(part -> figures.add(figure.apply(part.usage())));
        return figures.contains(null) ? null : figures.stream().reduce(0L, Long::sum);
    }

    private static long cpuOf(Findings part) {
        return part.usage().measured().getOrDefault(Counter.CPU_MICROS, 0L);
    }

    private @Nullable Double cores(@Nullable Long cpuMicros) {
        return cpuMicros == null ? null : round(cpuMicros / 1e6 / workload.measure());
    }

    private static double round(double value) {
        return Math.round(value * 1000) / 1000.0;
    }
}
