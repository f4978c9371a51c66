package braid.bench.trace;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import braid.bench.trace.Ways.Leg;
import braid.bench.trace.Ways.Way;
import braid.model.TraceMark.Point;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Says in which stages the traced deliveries waited, and which processes held up the slowest. */
public final class TraceReport {
    private static final int CULPRITS = 20;

    private final List<Way> all;
    private final List<Way> slowest;

    /** For each of the slowest, the leg that was furthest above its stage's median. */
    private final List<Leg> worstLegs;

    private final Map<String, List<Leg>> byStage;

    private TraceReport(List<Way> byWait) {
        all = byWait;
        slowest = all.subList(all.size() * 99 / 100, all.size());
        byStage = legsOf(all).collect(groupingBy(Leg::stage));
        Map<String, Long> medians = new HashMap<>();
        byStage.forEach((stage, legs) -> medians.put(stage, at(sorted(legs), 50)));
        worstLegs = slowest.stream()
                .map(way -> Collections.max(
                        way.legs(),
                        Comparator.comparingLong(leg -> leg.micros() - medians.getOrDefault(leg.stage(), 0L))))
                .toList();
    }

    /** Fills the report's field {@code trace}, if any delivery was traced. */
    public static void write(List<Sightings> parts, ObjectNode report) {
        Ways ways = new Ways(parts);
        List<Way> byWait = parts.stream()
                .flatMap(part -> part.deliveries().stream().flatMap(each -> ways.of(each, part.generator()).stream()))
                .sorted(Comparator.comparingLong(Way::waited))
                .toList();
        if (!byWait.isEmpty()) {
            long error =
                    parts.stream().mapToLong(Sightings::clockErrorMicros).max().orElseThrow();
            new TraceReport(byWait).writeTo(report.putObject("trace").put("clock_error_ms", error / 1e3));
        }
    }

    /** Returns lines for people about the field that {@link #write} has filled. */
    public static List<String> describe(JsonNode trace) {
        if (trace.isMissingNode()) {
            return List.of();
        }
        String stages = trace.path("stages")
                .propertyStream()
                .map(stage -> String.format(
                        Locale.ROOT,
                        "%s %.2f/%.1f",
                        stage.getKey(),
                        stage.getValue().path("mean").asDouble(),
                        stage.getValue().path("in_slowest").asDouble()))
                .collect(joining(", "));
        String culprits = trace.path("culprits")
                .valueStream()
                .limit(3)
                .map(culprit -> String.format(
                        Locale.ROOT,
                        "%s on %s %.0f%%",
                        culprit.path("stage").asText(),
                        culprit.path("process").asText(),
                        100 * culprit.path("share").asDouble()))
                .collect(joining(", "));
        return List.of(
                "stages, mean ms of all/of the slowest 1%: " + stages,
                String.format(
                        Locale.ROOT,
                        "slowest 1%%: %.1f ms, of which %.1f in collectors' pauses; held up most by %s",
                        trace.at("/wait/in_slowest").asDouble(),
                        trace.at("/wait/paused_in_slowest").asDouble(),
                        culprits));
    }

    private void writeTo(ObjectNode out) {
        out.put("deliveries", all.size());
        writeTimes(
                all.stream().mapToLong(Way::waited).toArray(), legsOf(slowest).toList(), out.putObject("wait"));
        ObjectNode stages = out.putObject("stages");
        Stream.concat(Ways.POINTS.stream().map(Point::label), Stream.of(Ways.DELIVERED))
                .filter(byStage::containsKey)
                .forEach(stage -> writeStage(stage, stages.putObject(stage)));
        ArrayNode culprits = out.putArray("culprits");
        worstLegs.stream()
                .collect(groupingBy(leg -> List.of(leg.stage(), leg.process()), counting()))
                .entrySet()
                .stream()
                .sorted(Map.Entry.<List<String>, Long>comparingByValue().reversed())
                .limit(CULPRITS)
                .forEach(culprit -> culprits.addObject()
                        .put("stage", culprit.getKey().get(0))
                        .put("process", culprit.getKey().get(1))
                        .put("share", shareOfSlowest(culprit.getValue())));
    }

    private void writeStage(String stage, ObjectNode out) {
        List<Leg> legs = byStage.getOrDefault(stage, List.of());
        writeTimes(
                sorted(legs),
                legsOf(slowest).filter(leg -> leg.stage().equals(stage)).toList(),
                out);
        out.put(
                "held_up",
                shareOfSlowest(worstLegs.stream()
                        .filter(leg -> leg.stage().equals(stage))
                        .count()));
        ObjectNode each = out.putObject("by_process");
        new TreeMap<>(legs.stream().collect(groupingBy(Leg::process))).forEach((process, own) -> {
            long[] micros = sorted(own);
            each.putObject(process)
                    .put("count", micros.length)
                    .put("p50", at(micros, 50) / 1e3)
                    .put("p99", at(micros, 99) / 1e3);
        });
    }

    private void writeTimes(long[] sorted, List<Leg> ofSlowest, ObjectNode out) {
        long sum = Arrays.stream(sorted).sum();
        out.put("mean", Math.round((double) sum / all.size()) / 1e3)
                .put("p50", at(sorted, 50) / 1e3)
                .put("p99", at(sorted, 99) / 1e3)
                .put("in_slowest", meanOfSlowest(ofSlowest, Leg::micros))
                .put("paused_in_slowest", meanOfSlowest(ofSlowest, Leg::pausedMicros));
    }

    private double meanOfSlowest(List<Leg> legs, ToLongFunction<Leg> micros) {
        return Math.round((double) legs.stream().mapToLong(micros).sum() / slowest.size()) / 1e3;
    }

    private double shareOfSlowest(long count) {
        return Math.round(1000.0 * count / slowest.size()) / 1e3;
    }

    private static Stream<Leg> legsOf(List<Way> ways) {
        return ways.stream().flatMap(way -> way.legs().stream());
    }

    private static long[] sorted(List<Leg> legs) {
        return legs.stream().mapToLong(Leg::micros).sorted().toArray();
    }

    private static long at(long[] sorted, int percent) {
        return sorted[(int) ((long) sorted.length * percent / 100)];
    }
}
