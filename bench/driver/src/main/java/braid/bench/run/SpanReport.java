package braid.bench.run;

import braid.bench.measure.NodeSpans;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Lays out each server's CPU, disk growth and pauses for each ten seconds of a run, and how even they are. */
final class SpanReport {
    private static final int SPAN_SECONDS = 10;

    private SpanReport() {}

    static void write(List<Findings> parts, double measuredSeconds, ArrayNode out) {
        for (int from = 0; from < measuredSeconds; from += SPAN_SECONDS) {
            writeSpan(parts, from, Math.min(from + SPAN_SECONDS, measuredSeconds), out);
        }
    }

    private static void writeSpan(List<Findings> parts, double from, double to, ArrayNode out) {
        Map<String, NodeSpans.Rates> rates = new TreeMap<>();
        parts.forEach(part -> part.byServer()
                .forEach((server, samples) ->
                        NodeSpans.between(samples, from, to).ifPresent(own -> rates.put(server, own))));
        if (rates.isEmpty()) {
            return;
        }
        ObjectNode span = out.addObject().put("from_s", from).put("to_s", to);
        writeFigure(rates, NodeSpans.Rates::cores, span.putObject("cores"));
        writeFigure(rates, NodeSpans.Rates::grownBytesPerSecond, span.putObject("disk_growth_bytes_per_s"));
        writeFigure(rates, NodeSpans.Rates::pausedShare, span.putObject("paused_share"));
        writeFigure(rates, NodeSpans.Rates::withheldCores, span.putObject("withheld_cores"));
    }

    private static void writeFigure(
            Map<String, NodeSpans.Rates> rates, ToDoubleFunction<NodeSpans.Rates> figure, ObjectNode out) {
        DoubleSummaryStatistics all =
                rates.values().stream().mapToDouble(figure).summaryStatistics();
        out.put("mean", round(all.getAverage()));
        if (all.getAverage() > 0) {
            out.put("least_over_mean", round(all.getMin() / all.getAverage()))
                    .put("most_over_mean", round(all.getMax() / all.getAverage()));
        }
        ObjectNode each = out.putObject("by_server");
        rates.forEach((server, own) -> each.put(server, round(figure.applyAsDouble(own))));
    }

    private static double round(double value) {
        return Math.round(value * 10_000) / 10_000.0;
    }
}
