package braid.bench.trace;

import static org.assertj.core.api.Assertions.assertThat;

import braid.bench.trace.Sightings.Delivered;
import braid.model.Stamps;
import braid.model.TraceMark;
import braid.model.TraceMark.Point;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TraceReportTest {
    private static final int SHARD = 5;
    private static final int STREAM = 2;

    private final Map<String, List<TraceMark>> marks = new TreeMap<>();
    private final List<Delivered> deliveries = new ArrayList<>();

    @Test
    void slowestAreBlamedOnTheStageAndTheNodeThatHeldThemUp() {
        for (int round = 1; round <= 100; round++) {
            long due = round * 100_000L;
            long stamp = Stamps.ofMillis(round);
            long stall = round == 40 ? 9000 : 0;
            mark("leader", Point.APPLIED, SHARD, stamp, due + 10_000);
            mark("quick relay", Point.SENT, STREAM, stamp, due + 10_500);
            mark("relay", Point.SENT, STREAM, stamp, due + 11_000 + stall);
            deliveries.add(new Delivered(SHARD, STREAM, stamp, due, due + 12_000 + stall));
        }
        mark("relay", Point.PAUSED, 8000, 0, 4_019_000);

        JsonNode trace = report();

        assertThat(trace.at("/stages/applied/in_slowest").asDouble()).isEqualTo(10);
        assertThat(trace.at("/stages/sent/p50").asDouble()).isEqualTo(1);
        assertThat(trace.at("/stages/sent/in_slowest").asDouble()).isEqualTo(10);
        assertThat(trace.at("/wait/paused_in_slowest").asDouble()).isEqualTo(8);
        assertThat(TraceReport.describe(trace).get(1)).endsWith("held up most by sent on relay 100%");
    }

    @Test
    void errorOfAClockMakesNoStageNegativeAndAnotherEntryIsNotMistakenForTheChanges() {
        long stamp = Stamps.ofMillis(7) + 1;
        mark("leader", Point.ENCODED, SHARD, stamp - 1, 100);
        mark("leader", Point.APPLIED, SHARD, stamp, 1200);
        mark("relay", Point.SENT, STREAM, stamp - 1, 1000);
        deliveries.add(new Delivered(SHARD, STREAM, stamp, 0, 3000));

        assertThat(TraceReport.describe(report()).get(0))
                .endsWith(": applied 1.00/1.0, sent 0.00/0.0, delivered 2.00/2.0");
    }

    private void mark(String process, Point point, int key, long stamp, long micros) {
        marks.computeIfAbsent(process, first -> new ArrayList<>()).add(new TraceMark(point, key, stamp, micros));
    }

    private JsonNode report() {
        ObjectNode report = JsonNodeFactory.instance.objectNode();
        TraceReport.write(List.of(new Sightings("generator 0", marks, deliveries, 0)), report);
        return report.path("trace");
    }
}
