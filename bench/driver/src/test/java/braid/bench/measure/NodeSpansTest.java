package braid.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import braid.bench.system.Counter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeSpansTest {
    @Test
    void eachSpanHasTheServersThatLastedThroughItAndNoTrimCountsAgainstGrowth() {
        NodeSpans spans = new NodeSpans();
        for (int second = 0; second <= 20; second += 2) {
            spans.add(
                    "founder",
                    second,
                    Map.of(
                            Counter.CPU_MICROS,
                            second * 1_500_000L,
                            Counter.PAUSE_MICROS,
                            second * 5000L,
                            Counter.HISTORY_STORED_BYTES,
                            second == 20 ? 0 : second * 100L));
            spans.add("late", second, second < 6 ? Map.of() : Map.of(Counter.CPU_MICROS, second * 500_000L));
        }
        List<NodeSpans.Sample> founder = spans.pack().get("founder");
        List<NodeSpans.Sample> late = spans.pack().get("late");

        assertThat(NodeSpans.between(founder, 0, 10)).contains(new NodeSpans.Rates(1.5, 100, 0.005, 0));
        assertThat(NodeSpans.between(founder, 10, 20)).contains(new NodeSpans.Rates(1.5, 80, 0.005, 0));
        assertThat(NodeSpans.between(late, 0, 10)).isEmpty();
        assertThat(NodeSpans.between(late, 10, 20)).contains(new NodeSpans.Rates(0.5, 0, 0, 0));
    }
}
