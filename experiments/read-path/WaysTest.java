package braid.simulation;

import braid.config.NodeConfig.Policy;
import braid.config.NodeConfig.Tuning;
import braid.model.View;
import braid.simulation.SimCluster.Plan;
import java.util.*;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prints the waits of the same changes on several ways from the merger to a reader, while random nodes stall. */
class WaysTest extends Story {
    @ParameterizedTest
    @CsvSource({"0", "5", "20"})
    void compare(int stalledPermille) {
        start(new Plan(24, 48, Policy.DEFAULT, RoutingTest.withTickOf(4_000, Tuning.DEFAULT)), 4_000, 16);
        network.setLatency(1_000, 1_200);
        List<SimReader> readers = new ArrayList<>();
        List<Map<Object, Long>> got = new ArrayList<>();
        Map<Object, Long> relay = new IdentityHashMap<>(), second = new IdentityHashMap<>(), direct = new IdentityHashMap<>();
        for (int stream = 0; stream < 16; stream++) {
            int home = changes.homes().get(stream);
            readers.add(reader(stream).via(leaderOf(home)).open());
            readers.add(reader(stream).via(followerOf((home + 12) % 48)).open());
            readers.add(reader(stream).via(followerOf((home + 24) % 48)).open());
            got.addAll(List.of(direct, relay, second));
        }
        pass(3);
        Map<Object, Long> due = new IdentityHashMap<>();
        int[] seen = new int[readers.size()];
        int steps = 200_000;
        for (int step = 0; step < steps + 3_000; step++) {
            if (step < steps && step % 10 == 0) {
                due.put(writer.write(orders, "key" + step, "value"), world.nowMicros());
            }
            for (SimNode node : cluster.nodes) { // Stalls of 5 to 35 ms.
                if (step < steps && !node.host.isPaused() && world.random().nextInt(200_000) < stalledPermille) {
                    node.host.pause();
                    world.schedule(world.random().nextLong(5_000, 35_000), node.host::resume);
                }
            }
            world.runFor(100);
            for (int i = 0; i < seen.length; i++) {
                for (; seen[i] < readers.get(i).changes.size(); seen[i]++) {
                    got.get(i).put(readers.get(i).changes.get(seen[i]), world.nowMicros());
                }
            }
        }
        Map<String, ToLongFunction<Object>> ways = new LinkedHashMap<>();
        ways.put("relay", relay::get);
        ways.put("two relays", write -> Math.min(relay.get(write), second.get(write)));
        ways.put("direct", direct::get);
        ways.put("direct and relay", write -> Math.min(relay.get(write), direct.get(write)));
        ways.forEach((name, way) -> {
            long[] waits = due.keySet().stream().mapToLong(write -> way.applyAsLong(write) - due.get(write)).sorted().toArray();
            System.out.printf("WAYS %d permille, %s: p50 %.1f, p99 %.1f%n", stalledPermille, name, waits[waits.length / 2] / 1e3, waits[waits.length * 99 / 100] / 1e3);
        });
    }
}
