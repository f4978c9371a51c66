package braid.simulation;

import braid.client.BraidClient;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Start;
import braid.config.NodeConfig.Policy;
import braid.testing.SimHost;
import braid.testing.World;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts messages, bytes and links under the load of workload.py, but with uniform keys and tiny values. */
class GrowthProbe {
    private static final Set<String> ONLY_AT_THE_START = Set.of("OpenLane", "LaneOpened", "ReadClosedStamp", "Stamped");

    @Test
    void count() {
        int nodes = Integer.getInteger("nodes");
        World world = new World(1);
        world.network().setLatency(900, 1_100);
        SimCluster cluster = new SimCluster(
                world, new SimCluster.Plan(nodes, 2 * nodes, Policy.DEFAULT, Simulation.tuning(256 << 10, 64, 256 << 10, 8 << 20)));
        world.await(cluster.operator.admin().awaitReady());
        cluster.createTable("orders", nodes * 1_100, "");
        int streams = Math.round(nodes * 500f / 912);
        cluster.createFeed("changes", List.of("orders"), List.of(), streams);
        world.runFor(35_000_000); // The links of the founding close.

        int workers = nodes / 12;
        for (int reader = 0; reader < 4 * workers; reader++) {
            int worker = reader % workers;
            List<Integer> own = IntStream.range(0, streams).filter(s -> s % workers == worker).boxed().toList();
            Reader opened = world.await(connect(cluster, cluster.newHost("reader"))
                    .openReader(ReadOptions.feed("changes").streams(own).from(Start.afterStamp(0))));
            opened.onReady(() -> {
                while (opened.poll() != null) {}
            });
        }
        world.runFor(35_000_000);
        long[] saved = new long[1];
        for (int writer = 0; writer < nodes * 4 / 3; writer++) {
            SimHost host = cluster.newHost("writer");
            BraidClient client = connect(cluster, host);
            host.loop().every(2_987, () -> IntStream.range(0, 7).forEach(i -> client.writer()
                    .put("orders", Integer.toHexString(world.random().nextInt()), "v")
                    .thenRun(() -> saved[0]++)));
        }
        world.runFor(2_000_000);

        Map<String, Integer> byKind = new TreeMap<>();
        Map<String, Integer> byNode = new TreeMap<>();
        world.network().intercept((from, to, envelope, forward) -> {
            String kind = envelope.message().getClass().getSimpleName();
            if (!ONLY_AT_THE_START.contains(kind)) {
                byKind.merge(kind, 1, Integer::sum);
                byNode.merge(from, 1, Integer::sum);
                byNode.merge(to, 1, Integer::sum);
            }
            forward.accept(envelope, 0);
        });
        saved[0] = 0;
        long bytes = world.network().bytesSent();
        world.runFor(1_000_000);
        IntSummaryStatistics messages = cluster.nodes.stream().mapToInt(node -> byNode.getOrDefault(node.name(), 0)).summaryStatistics();
        IntSummaryStatistics links = cluster.nodes.stream().mapToInt(node -> (int) node.counter("links_to_nodes")).summaryStatistics();
        byKind.replaceAll((kind, count) -> count / nodes);
        System.gc();
        System.out.printf(
                "PROBE nodes %d writes/s %d messages/s mean %.0f most %d links mean %.1f most %d bytes/write %d heap/node %d KB %s%n",
                nodes, saved[0], messages.getAverage(), messages.getMax(), links.getAverage(), links.getMax(),
                (world.network().bytesSent() - bytes) / saved[0],
                (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) / nodes / 1000, byKind);
    }

    private static BraidClient connect(SimCluster cluster, SimHost host) {
        int middle = cluster.nodes.size() / 2;
        return BraidClient.builder()
                .servers(cluster.nodes.subList(middle, middle + 3).stream().map(SimNode::address).toList())
                .loop(host.loop(), host.network())
                .build();
    }
}
