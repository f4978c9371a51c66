package braid.bench.run;

import braid.bench.trace.TraceReport;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The result of a run. {@code docs/benchmarks.md} describes its fields. */
public record Report(ObjectNode json) {
    public boolean isOk() {
        return json.path("ok").booleanValue();
    }

    /** Returns a few lines for people, with the verdict last. */
    public String summary() {
        List<String> lines = new ArrayList<>();
        long deliveries = 0;
        for (JsonNode event : json.path("events")) {
            lines.add(String.format(
                    Locale.ROOT,
                    "event %s%s at %.1f s, finished at %s",
                    event.path("do").asText(),
                    event.path("nodes").isEmpty() ? "" : " " + event.path("nodes"),
                    event.path("at_s").asDouble(),
                    event.path("finished_s").asText("no time")));
        }
        lines.add(String.format(
                Locale.ROOT,
                "writes: %,.0f/s, acknowledged after %s",
                json.at("/writes/per_s").asDouble(),
                delays(json.at("/writes/acknowledged_ms"))));
        for (var set : json.path("teams").properties()) {
            lines.add(describe(set.getKey(), set.getValue()));
            deliveries += set.getValue().path("deliveries").asLong();
        }
        lines.add(String.format(
                Locale.ROOT,
                "generator: late by %s; GC %s ms; clock error %s ms",
                delays(json.at("/generators/lateness_ms")),
                json.at("/generators/gc_ms").asText("unknown"),
                json.at("/generators/wait_error_ms")));
        lines.add(String.format(
                Locale.ROOT,
                "cores: servers %s, clients %s, withheld %s; largest server %,d MB; partition reads %s, empty %s; cursor %s bytes",
                json.at("/cores/servers").asText("unknown"),
                json.at("/cores/clients").asText("unknown"),
                json.at("/cores/withheld").asText("unknown"),
                json.at("/peak_memory_bytes/largest_server").asLong() / 1_000_000,
                json.at("/partition_reads/total").asText("unknown"),
                json.at("/partition_reads/empty").asText("unknown"),
                json.path("cursor_bytes_max")));
        lines.addAll(TraceReport.describe(json.path("trace")));
        json.path("violations").valueStream().limit(8).forEach(reason -> lines.add("FAILED: " + reason.asText()));
        if (isOk()) {
            lines.add(String.format(
                    Locale.ROOT,
                    "OK: %,d writes and %,d deliveries checked, none lost, repeated, damaged or out of order",
                    json.at("/writes/acknowledged").asLong(),
                    deliveries));
        }
        return String.join("\n", lines);
    }

    private static String describe(String name, JsonNode set) {
        String text = "teams " + name + ": wait " + delays(set.path("wait_ms"));
        JsonNode chase = set.path("longest_catch_up");
        if (!chase.isMissingNode()) {
            text += String.format(
                    Locale.ROOT,
                    "; live in %.2f s at %,d changes/s",
                    chase.path("seconds").asDouble(),
                    chase.path("changes_per_s").asLong());
        }
        int expired = set.path("expired_at_s").size();
        return expired == 0 ? text : text + "; " + expired + " stopped by an expired cursor";
    }

    private static String delays(JsonNode millis) {
        return String.format(
                Locale.ROOT,
                "p50 %.1f, p99 %.1f, p99.9 %.1f, max %.1f ms",
                millis.path("p50").asDouble(),
                millis.path("p99").asDouble(),
                millis.path("p999").asDouble(),
                millis.path("max").asDouble());
    }
}
