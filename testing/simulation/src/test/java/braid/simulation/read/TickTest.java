package braid.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import braid.protocol.ReadProtocol.Deliver;
import braid.simulation.SimReader;
import braid.simulation.Story;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The tick as a reader meets it: the number of pages that a busy stream makes in a second. */
class TickTest extends Story {
    @Test
    void theTickLengthensWhileACrowdReadsAndShortensWhenItHasGone() {
        start(3, 12, 1, 1);
        SimReader reader = team().fromLatest().open();
        assertThat(pagesASecond(reader, 2)).isBetween(480, 510);

        List<SimReader> crowd = IntStream.range(0, 210)
                .mapToObj(i -> team().via(node(i % 3)).fromLatest().open())
                .toList();
        List<Integer> crowded =
                Stream.generate(() -> pagesASecond(reader, 1)).limit(16).toList();
        assertThat(crowded).allSatisfy(pages -> assertThat(pages).isBetween(200, 350));
        // A full loop asks for extra room, which may be given back once. From then on the tick must hold.
        int step = 1;
        while (step < 6 && Math.abs(crowded.get(step) - crowded.get(1)) <= 0.03 * crowded.get(1)) {
            step++;
        }
        assertThat(crowded.subList(step + 1, 16))
                .allSatisfy(pages -> assertThat(pages).isCloseTo(crowded.get(7), withinPercentage(3)));

        crowd.forEach(team -> team.host.kill());
        assertThat(Stream.generate(() -> pagesASecond(reader, 1)).limit(10).toList())
                .anyMatch(pages -> pages >= 480);
    }

    /** Writes each millisecond for so many seconds, and counts the pages of the last. */
    private int pagesASecond(SimReader reader, int seconds) {
        AtomicInteger pages = new AtomicInteger();
        network.intercept((from, to, envelope, forward) -> {
            if (to.equals(reader.host.name()) && envelope.message() instanceof Deliver) {
                pages.incrementAndGet();
            }
            forward.accept(envelope, 0);
        });
        for (int second = 0; second < seconds; second++) {
            pages.set(0);
            for (int millis = 0; millis < 1_000; millis++) {
                writer.write(orders, "key", "value");
                world.runFor(1_000);
            }
        }
        return pages.get();
    }
}
