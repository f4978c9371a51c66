package braid.simulation.read;

import braid.simulation.SimReader;
import braid.simulation.Story;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Prints the wait of a crowd on three nodes that are a millisecond apart. */
class HopsTest extends Story {
    @Test
    void measure() {
        start(3, 6, 60, 6);
        network.setLatency(1_000, 1_200);
        SimReader[] crowd = Stream.generate(() -> team().open()).limit(96).toArray(SimReader[]::new);
        startLoad(i -> "key" + i);
        pass(5);
        stopLoad();
        awaitCaughtUp(crowd);
        long[] waits = new long[200 * 12];
        for (int i = 0; i < 200; i++) {
            int[] before = Stream.of(crowd).mapToInt(reader -> reader.changes.size()).toArray();
            long began = world.nowMicros();
            writer.write(orders, "key" + i, "value");
            for (int left = 12; left > 0; world.runFor(50)) {
                for (int each = 0; each < 12; each++) {
                    if (waits[12 * i + each] == 0 && crowd[8 * each + i % 8].changes.size() > before[8 * each + i % 8]) {
                        waits[12 * i + each] = world.nowMicros() - began;
                        left--;
                    }
                }
            }
            world.runFor(30_000);
        }
        Arrays.sort(waits);
        System.err.println("WAIT mean " + Arrays.stream(waits).average().orElseThrow() + " p50 " + waits[1200] + " p99 " + waits[2376]);
    }
}
